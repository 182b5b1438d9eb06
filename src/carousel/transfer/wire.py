"""The data plane. Small requests share a WebSocket, and each large transfer has a connection.

Such a connection begins with STREAM_MARK, then TLS if the cluster uses it. A stream is an Opening
and a Reply. If that is no error, the bytes follow, and after an upload another Reply. After a
stream that ended well, the connection may carry the next.
"""

import hashlib
from typing import Annotated

import msgspec

from carousel.errors import CarouselError
from carousel.protocol.storage import OutputKey

SMALL_BYTES = 64 * 1024  # up to this, a copy or an output travels inside a batch
FRAME_BYTES = 1024 * 1024  # a batch is sent once it holds this much
MAX_FRAME_BYTES = 4 * FRAME_BYTES
ITEM_BYTES = 256  # what a request or a reply weighs in a batch, beside its data
MAX_LAP_BYTES = 8 << 20
MAX_BATCH_FILES, MAX_BATCH_BYTES = 32, 4 << 20  # in a stream for many; the bytes are of outputs

BATCH_PATH = "/v1/transfers"
CLOSE_IF_IDLE = -1  # the number of a reply to no request: the node needs the channel's room
STREAM_MARK = b"\0"  # neither HTTP nor TLS begins with it

Number = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class _Request(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Each request is safe to repeat."""


class PutCopy(_Request):
    """One that is small enough for a batch."""

    copy: Number
    file: Number
    size: Number
    adler32: int
    data: bytes
    edition: Number = 0


class PullCopy(_Request):
    """Fetch it from the tape system. The reply comes once it is staged, or has failed."""

    copy: Number
    file: Number
    size: Number
    adler32: int
    url: str
    headers: dict[str, str]
    trust: bytes  # the digest of a Trust that the node has been sent
    token_hosts: list[str] = []  # patterns: where else a redirect may take the token
    has_ranges: bool = False  # the source serves several ranges of a file at once
    edition: Number = 0


class DropPull(_Request):
    """Says that nobody waits for this copy's pull any more. It has no reply."""

    copy: Number


class PutTrust(_Request):
    """One part of an encoded Trust. A site's revocation lists can be larger than a frame."""

    digest: bytes
    number: Number
    count: Number
    data: bytes


class Trust(msgspec.Struct, array_like=True):
    """For TLS with the tape system: whom to believe, and what to show."""

    digest: bytes
    authorities: bytes  # in PEM
    identity: bytes  # any certificate with its key, in PEM
    revoked: bytes  # from `revocation.Lists.keys`

    def parts(self) -> list[PutTrust]:
        starts = range(0, len(whole := encode(self)), FRAME_BYTES)
        return [
            PutTrust(self.digest, number, len(starts), whole[at : at + FRAME_BYTES])
            for number, at in enumerate(starts)
        ]


def trust(authorities: bytes, identity: bytes = b"", revoked: bytes = b"") -> Trust:
    digest = hashlib.sha256(b"\0".join([authorities, identity, revoked])).digest()
    return Trust(digest, authorities, identity, revoked)


class GetCopy(_Request):
    copy: Number
    offset: Number = 0  # a stream gives only this range, cut at the copy's end
    size: Number | None = None


class FindCopy(_Request):
    """Asks where a copy lies on the node's disk. The reply has its `path`, size and adler32."""

    copy: Number


class PutOutput(_Request):
    """A small output comes as `data`. A large one's bytes follow the first reply of a stream."""

    key: OutputKey
    size: Number
    sha256: bytes
    data: bytes = b""


class GetCopies(_Request):
    """Each is answered in turn, by a refusal or by a reply and its bytes. See batch_streams.py."""

    copies: Annotated[list[Number], msgspec.Meta(min_length=1, max_length=MAX_BATCH_FILES)]


class PutOutputs(_Request):
    """Their bytes follow the first reply, one output after another. The second is a receipt."""

    outputs: Annotated[list[PutOutput], msgspec.Meta(min_length=1, max_length=MAX_BATCH_FILES)]


class HoldRoom(_Request):
    """Set room aside for an output that is about to come, for a minute. No size gives it back."""

    key: OutputKey
    size: Number | None


class GetOutput(_Request):
    key: OutputKey
    sha256: bytes = b""  # a worker must know it
    offset: Number = 0  # a stream gives only this range, cut at the output's end
    size: Number | None = None


class CheckCopy(_Request):
    """Read it through, and remove it if it is bad."""

    copy: Number


class CheckOutput(_Request):
    """Read it through, and report it if it is bad. The reply is a receipt."""

    key: OutputKey
    sha256: bytes


class Probe(_Request):
    """See probe.py."""

    data: bytes


class IsBusy(_Request):
    """See meter.py. The reply's `busy` says."""


class Lap(_Request):
    """See race.py. After the reply, so many bytes go to the node, and as many come back."""

    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_LAP_BYTES)]


class Ping(_Request):
    """Answered as soon as it is read, and so after all earlier requests have been."""


Request = (
    PutCopy | PullCopy | DropPull | PutTrust | GetCopy | PutOutput | HoldRoom | GetOutput | Probe
    | IsBusy | Ping
)  # fmt: skip
StreamRequest = (
    GetCopy | FindCopy | PutOutput | HoldRoom | GetOutput | CheckCopy | CheckOutput | Lap
    | GetCopies | PutOutputs
)  # fmt: skip


class Opening(msgspec.Struct, array_like=True):
    protocol: int
    token: str
    request: msgspec.Raw  # a StreamRequest, read only once the version is known to be ours
    may_open: bool = False  # the node may choose the open data channel


class Reply(msgspec.Struct, array_like=True, gc=False):
    data: bytes = b""
    adler32: int = 0
    incarnation: int = 0
    sha256: bytes = b""
    size: int = 0  # in a batch, a large output comes without its data
    error: str = ""  # a code from errors.py
    message: str = ""
    busy: bool = False  # on a stream: a sign of life, and the real reply is still to come
    broke: tuple[str, int, bool, float] | None = None  # of a pull: what `SourceBroke` takes
    path: bytes = b""
    open_key: bytes = b""  # the bytes that follow go by the open data channel, under this key


def refusal(error: CarouselError) -> Reply:
    return Reply(error=error.code, message=str(error))


# In a batch, each request has a number, which its reply repeats.
encode = msgspec.msgpack.encode
decode_requests = msgspec.msgpack.Decoder(list[tuple[int, Request]]).decode
decode_replies = msgspec.msgpack.Decoder(list[tuple[int, Reply]]).decode
decode_trust = msgspec.msgpack.Decoder(Trust).decode
decode_stream_request = msgspec.msgpack.Decoder(StreamRequest).decode


class SourceBroke(Exception):
    """A download failed. Not a CarouselError, so that it is never put down to a storage node."""

    def __init__(
        self, detail: str, status: int = 0, admitted: bool = False, retry_after_s: float = 0
    ) -> None:
        super().__init__(detail)
        self.status = status  # the source's, if it answered
        self.admitted = admitted  # the node had begun the copy, whose id is now spent
        self.retry_after_s = retry_after_s
