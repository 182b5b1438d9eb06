"""Running processes take up renewed tokens and certificates from their files."""

import asyncio
import logging
import math
import ssl
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Generic, NoReturn, TypeVar, cast

from carousel.config import ROLES, Role, Site
from carousel.errors import CarouselError
from carousel.net import security

log = logging.getLogger(__name__)

T = TypeVar("T")

LOOK_S = 1  # between two looks at the files


class Current(Generic[T]):
    """Gives what `load` makes of some files, anew once they have changed.

    Only the first load may raise. Later, files that are missing or half copied change nothing.
    """

    def __init__(self, paths: Iterable[Path], load: Callable[[], T]) -> None:
        self._paths, self._load = list(paths), load
        self._looked_at, self._stamps = time.monotonic(), self._look()
        self._value = load()

    def __call__(self, *, now: bool = False) -> T:
        """With `now`, look at the files however lately that was done."""
        if now or time.monotonic() > self._looked_at + LOOK_S:
            self._looked_at, before, self._stamps = time.monotonic(), self._stamps, self._look()
            if self._stamps != before:
                try:
                    self._value = self._load()
                    log.info("took up a renewed secret", extra={"file": self._paths[0]})
                except (CarouselError, OSError) as error:
                    log.warning("keeping the secret that was read before", extra={"cause": error})
        return self._value

    def _look(self) -> list[tuple[int, int] | None]:
        return list(map(_stamp, self._paths))


def _stamp(path: Path) -> tuple[int, int] | None:
    try:
        facts = path.stat()
    except OSError:
        return None
    return facts.st_ino, facts.st_ctime_ns


def token(site: Site, role: security.Credential) -> Current[str]:
    path = security.token_path(site, cast(security.Credential, role.removeprefix("fetch:")))
    return Current([path], partial(security.token, site, role))


def certificate(site: Site, name: str, load: Callable[[], T]) -> Current[T]:
    """`load` makes something of the node's certificate and key."""
    files = security.node_files(site, name)
    return Current([files.certificate, files.key], load)


async def keep_etcd_identity(site: Site, name: str, context: ssl.SSLContext) -> NoReturn:
    """Load each renewed certificate into the context. The member reads its own by itself."""
    files = security.etcd_files(site, name)

    def load() -> None:
        security.etcd_ssl(site, name)  # a pair that does not match would spoil the context
        context.load_cert_chain(files.certificate, files.key)

    current = Current([files.certificate, files.key], load)
    while True:
        await asyncio.sleep(LOOK_S)
        current(now=True)


class Roles:
    """The tokens that a server accepts. It holds only their digests, so it cannot pose as one."""

    def __init__(self, site: Site) -> None:
        def load() -> dict[str, tuple[Role, float]]:
            return {
                digest: (role, until)
                for role in ROLES
                for digest, until in security.accepted(site, role).items()
            }

        self._known = Current([security.digest_path(site, role) for role in ROLES], load)

    def of(self, token: str) -> Role | None:
        digest = security.digest(token)
        is_new = digest not in self._known() and not token.startswith(security.PERSONAL_PREFIX)
        known = self._known(now=is_new).get(digest)
        role, until = known or (None, -math.inf)
        return role if time.time() < until else None

    def digests(self, role: Role) -> list[str]:
        known, now = self._known(), time.time()
        return [digest for digest, (its, until) in known.items() if its == role and now < until]
