"""Tokens that people get by signing in at the site's issuer. Each ends at a set time."""

import re

from carousel.core.catalog import records as r
from carousel.core.catalog.state import Catalog
from carousel.errors import Forbidden, TooLarge
from carousel.protocol.commands import Command, PersonRole

MAX_SESSIONS = 5_000  # that are valid
MAX_SESSIONS_OF_ONE = 5  # a further sign-in ends the oldest
ROLE_TOKENS = ("operator", "viewer", "worker", "node")
_NAME = re.compile(r"[A-Za-z0-9][\w.@+-]{0,99}", re.ASCII)


class SignIn(Command, frozen=True, kw_only=True):
    """Only the leader itself gives it, once it has checked the issuer's word."""

    name: str
    subject: str  # the issuer, and its lasting id for this person
    role: PersonRole
    group: str | None
    sha256: str
    expires_at: float


def sign_in(catalog: Catalog, now: float, it: SignIn) -> tuple[str, list[r.Record]]:
    """A name stays with the person who first had it, since campaigns belong to names."""
    people = catalog.site.people
    if not _NAME.fullmatch(it.name) or it.name.lower() in ROLE_TOKENS:
        raise Forbidden(
            f"{it.name!r} cannot be a person's name here. An operator can choose another "
            "`name_claim` in [login]"
        )
    if people.is_anothers(it.name, it.subject):
        raise Forbidden(
            f"the name {it.name} belongs to another account, or to a token that an operator made. "
            f"If that is you, an operator can give `carousel token revoke {it.name}`"
        )
    if it.group:
        catalog.site.groups.require(it.group)
    valid = people.valid()
    own = [key for key, token in valid.items() if token.subject == it.subject]
    is_same = all((valid[key].name, valid[key].role) == (it.name, it.role) for key in own)
    has_same_rights = is_same and people.groups.get(it.name, "") == (it.group or "")
    ended = own[: 1 - MAX_SESSIONS_OF_ONE] if has_same_rights else own
    if sum(bool(token.subject) for token in valid.values()) - len(ended) >= MAX_SESSIONS:
        raise TooLarge(f"{MAX_SESSIONS:,} sign-ins are valid, which is the limit: try again later")
    issued = r.TokenIssued(now, it.name, it.role, it.sha256, it.group, it.subject, it.expires_at)
    revoked = [r.TokenRevoked(now, key, keeps_name=True) for key in ended]
    return f"{it.name} has signed in", [*revoked, issued]


def expired(catalog: Catalog, now: float) -> list[str]:
    """Return the digests of the tokens whose time is over, and that have yet to be ended."""
    return [key for key, it in catalog.site.people.valid().items() if it.has_expired(now)]
