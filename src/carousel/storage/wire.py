"""The data plane: small transfers share one WebSocket, and each large one is an HTTP request."""

from typing import Annotated

import msgspec

from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.storage import OutputKey

SMALL_BYTES = 64 * 1024  # up to this, a copy or an output travels inside a batch
FRAME_BYTES = 1024 * 1024  # a batch is sent once it holds this much
MAX_FRAME_BYTES = 4 * FRAME_BYTES
ITEM_BYTES = 256  # what a request or a reply weighs in a batch, beside its data
CHUNK_BYTES = 4 * 1024 * 1024  # a stream is hashed and written in pieces of about this size

# The version in these paths covers every format in this module.
BATCH_PATH = "/v1/transfers"
COPY_PATH = "/v1/copies/{copy}"
OUTPUT_PATH = "/v1/outputs/{campaign}/{task}/{attempt}"
ADLER32_HEADER = "Carousel-Adler32"


Number = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]


class CopyQuery(msgspec.Struct):
    """A stream's path and query. Only an upload has more than the path."""

    copy: Number
    file: Number = 0
    size: Number = 0
    adler32: int = NO_CHECKSUM


class OutputQuery(msgspec.Struct):
    campaign: Number
    task: Number
    attempt: Number
    size: Number = 0
    sha256: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")] = ""


class _Request(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Safe to repeat."""


class PutCopy(_Request):
    copy: Number
    file: Number
    size: Number
    adler32: int
    data: bytes


class OfferCopy(_Request):
    """Would this copy be admitted now? Asked before a stream, which cannot be sent twice."""

    copy: Number
    size: Number


class GetCopy(_Request):
    copy: Number


class PutOutput(_Request):
    key: OutputKey
    sha256: bytes
    data: bytes


class OfferOutput(_Request):
    """Is there room for a large output? Asked first, so that a refusal wastes no upload."""

    size: Number


class GetOutput(_Request):
    key: OutputKey


Request = PutCopy | OfferCopy | GetCopy | PutOutput | OfferOutput | GetOutput


class Reply(msgspec.Struct, array_like=True, gc=False):
    data: bytes = b""
    adler32: int = 0
    incarnation: int = 0
    sha256: bytes = b""
    size: int = 0  # of an output; a large one comes without its data
    error: str = ""  # a code from errors.py
    message: str = ""


# Each request has a number, which its reply repeats.
encode = msgspec.msgpack.Encoder().encode
decode_requests = msgspec.msgpack.Decoder(list[tuple[int, Request]]).decode
decode_replies = msgspec.msgpack.Decoder(list[tuple[int, Reply]]).decode


def output_path(key: OutputKey) -> str:
    return OUTPUT_PATH.format(campaign=key.campaign, task=key.task, attempt=key.attempt)
