"""Running processes take up renewed tokens and certificates from their files."""

import logging
import math
import ssl
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Generic, Self, TypeVar, cast

from carousel.common import files, units
from carousel.config import ROLES, Role, Site
from carousel.errors import CarouselError, Forbidden
from carousel.net import descriptors, security

log = logging.getLogger(__name__)

T = TypeVar("T")

WARNINGS_PATH = "/v1/credentials/warnings"  # at a storage node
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
                    if descriptors.are_lacking(error):  # the files are read at the next look
                        self._stamps = before
        return self._value

    def _look(self) -> list[object]:
        return list(map(files.stamp, self._paths))


def token(site: Site, role: security.Credential) -> Callable[[], str]:
    held = security.held_for(role)
    last: security.Tokens | None = None

    def load() -> security.Tokens:
        nonlocal last
        found = security.tokens(site, held)
        last = found.after(last) if last else found
        return last

    current = Current((security.token_path(site, held), security.earlier_path(site, held)), load)
    return lambda: security.shown_as(role, current())


def certificate(site: Site, name: str, load: Callable[[], T]) -> Current[T]:
    """`load` makes something of the node's certificate and key."""
    files = security.node_files(site, name)
    return Current([files.certificate, files.key], load)


class RenewedSsl(ssl.SSLContext):
    """Stands for whichever context is current, since none can be made to forget an authority."""

    _current: Callable[[], ssl.SSLContext]

    @classmethod
    def of(cls, current: Callable[[], ssl.SSLContext]) -> Self:
        context = cls(ssl.PROTOCOL_TLS_CLIENT)
        context._current = current
        return context

    def wrap_bio(self, *args: Any, **options: Any) -> ssl.SSLObject:
        return self._current().wrap_bio(*args, **options)


def client_ssl(site: Site, mark: str | None) -> ssl.SSLContext | bool:
    """`mark` is offered as an ALPN name."""
    if not site.cluster.tls:
        return True

    def load() -> ssl.SSLContext:
        context = cast(ssl.SSLContext, security.client_ssl(site))
        if mark:
            context.set_alpn_protocols(["http/1.1", mark])
        return context

    authority = security.authority_files(site, security.AUTHORITY).certificate
    return RenewedSsl.of(Current([authority], load))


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

    def refusal(self, token: str) -> Forbidden:
        """Return the error for a token that has no role."""
        if known := self._known().get(security.digest(token)):
            end = units.moment(known[1])
            return Forbidden(f"the token was replaced, and expired at {end}: get a new bundle")
        return Forbidden("the token is missing, or is not one of this cluster's")

    def overlaps(self) -> dict[Role, float]:
        """Return the Unix time at which each role's earlier token ends, if one is still good."""
        known, now = sorted(self._known().values(), reverse=True), time.time()
        return {role: until for role, until in known if now < until < math.inf}

    def digests(self, role: Role) -> list[str]:
        known, now = self._known(), time.time()
        return [digest for digest, (its, until) in known.items() if its == role and now < until]
