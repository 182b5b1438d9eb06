"""Keeps a removal that is held up on its way from taking a later file at that path.

S3's condition cannot: equal bytes have equal tags, and some stores ignore it. So a removal is
signed for a short time only, and a small object beside the files, its *lease*, says until when.
While that stands, nobody else writes or removes there. It goes as soon as the store has answered.
"""

import contextlib
import hashlib
import secrets
from collections import deque
from collections.abc import Callable
from typing import NamedTuple, Protocol, runtime_checkable

from carousel.errors import Unavailable
from carousel.storage.export.place import Draft, PathClosed
from carousel.storage.export.store import ANY, Store, Unsupported

LIFE_S = 60
GRACE_S = 5  # for the store to carry out a request that it has accepted
# This process's latest leases for which no request is on its way, though they may still stand.
_IDLE: deque[bytes] = deque(maxlen=1_000)


class SignedDelete(NamedTuple):
    send: Callable[[], bool]  # once, with no second try; it answers as `Store.delete` does
    expires_at: float  # by the store's clock


@runtime_checkable
class SigningStore(Store, Protocol):
    def now(self) -> float:
        """Its own time, when it last answered."""

    def sign_delete(self, path: str, over: str, life_s: float) -> SignedDelete: ...


class Leases:
    def __init__(self, store: SigningStore, read: Callable[[str], bytes | None]) -> None:
        self._store, self._read = store, read

    def check_free(self, path: str) -> None:
        """A removal that begins after this finds that its order has lapsed."""
        self._check_over(path, self._read(_name(path)))

    def remove(self, draft: Draft, tag: str, check_wanted: Callable[[], None]) -> bool:
        """With no clear answer the lease stays, since the request may yet land."""
        store, path, name = self._store, draft.path, _name(draft.path)
        exact, plain, release = (
            store.sign_delete(*target, LIFE_S) for target in ((path, tag), (path, ANY), (name, ANY))
        )
        until = max(exact.expires_at, plain.expires_at, release.expires_at) + GRACE_S
        earlier = store.tag(name)
        if earlier is not None:
            self.check_free(path)
        lease = b"%s %s %f" % (_holder(draft), secrets.token_hex(8).encode(), until)
        try:
            if store.put(name, lease, earlier) is None:
                raise _waiting(path)
            unchanged = store.tag(path) == tag
            check_wanted()
        except BaseException:
            _IDLE.append(lease)
            raise
        try:
            gone = unchanged and _send(exact, plain)
        except PathClosed:
            with contextlib.suppress(Unavailable):
                _release(lease, release)
            raise
        _release(lease, release)
        return gone

    def discard(self, draft: Draft) -> None:
        lease = self._read(name := _name(draft.path))
        if lease and lease.startswith(_holder(draft) + b" "):
            release = self._store.sign_delete(name, ANY, LIFE_S)
            self._check_over(draft.path, lease)
            release.send()

    def _check_over(self, path: str, lease: bytes | None) -> None:
        with contextlib.suppress(ValueError):  # a page of the store's, say
            if (
                lease
                and lease not in _IDLE
                and self._store.now() <= float(lease.rpartition(b" ")[2])
            ):
                raise _waiting(path)


def _send(exact: SignedDelete, plain: SignedDelete) -> bool:
    try:
        return exact.send()
    except Unsupported:  # many a store takes conditions on writes alone
        return plain.send()


def _release(lease: bytes, release: SignedDelete) -> None:
    _IDLE.append(lease)
    release.send()


def _waiting(path: str) -> PathClosed:
    return PathClosed(f"a removal of {path} may still be on its way, for about {LIFE_S} s")


def _name(path: str) -> str:
    return f".carousel-{hashlib.sha256(path.encode()).hexdigest()}.removing"


def _holder(draft: Draft) -> bytes:
    return f"{draft.attempt} {draft.node}".encode()
