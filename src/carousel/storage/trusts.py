"""What a storage node has been told about the TLS of tape systems."""

import contextlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

from carousel.common import files
from carousel.errors import BadInput, NotFound
from carousel.net.line import Tls
from carousel.storage.access import revocation
from carousel.transfer import wire

MAX_TRUSTS = 8


class Trusts:
    """The newest few, by their digests. Their private keys stay in memory."""

    def __init__(self) -> None:
        self._whole: dict[bytes, Tls] = {}
        self._parts: dict[bytes, dict[int, bytes]] = {}  # of those that are still arriving

    def get(self, digest: bytes) -> Tls:
        if digest not in self._whole:
            raise NotFound("the storage node has not been told whom to trust")
        return self._whole[digest]

    def put(self, part: wire.PutTrust) -> None:
        if part.digest in self._whole:
            return
        (parts := self._parts.setdefault(part.digest, {}))[part.number] = part.data
        if len(parts) == part.count:
            del self._parts[part.digest]
            whole = b"".join(parts[number] for number in sorted(parts))
            self._whole[part.digest] = _tls_of(wire.decode_trust(whole))
        _keep_newest(self._whole)
        _keep_newest(self._parts)


def _keep_newest(by_digest: dict[bytes, Any]) -> None:
    if len(by_digest) > MAX_TRUSTS:
        del by_digest[next(iter(by_digest))]


def _tls_of(trust: wire.Trust) -> Tls:
    with _as_file(trust.authorities) as authorities, _as_file(trust.identity) as identity:
        try:
            tls = Tls.client(authorities, identity)
        except OSError as error:
            raise BadInput(f"the tape system's certificates are of no use: {error}") from None
    if trust.revoked:
        tls.check_chain = partial(revocation.refuse, partial(revocation.is_among, trust.revoked))
    return tls


@contextlib.contextmanager
def _as_file(pem: bytes) -> Iterator[Path | None]:
    if not pem:
        yield None
        return
    with open(files.in_memory("pem"), "wb", buffering=0) as file:
        file.write(pem)
        yield Path(f"/proc/self/fd/{file.fileno()}")
