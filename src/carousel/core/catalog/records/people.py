"""Records about tokens, owners, groups, hooks, and who asked for what."""

from typing import Literal

from carousel.core.catalog.records.base import Record
from carousel.protocol.commands import PersonRole, SetHook
from carousel.protocol.people import Notice
from carousel.protocol.status import StopKind


class TokenIssued(Record):
    name: str
    role: PersonRole
    sha256: str
    group: str | None = None
    subject: str = ""  # for a sign-in: the issuer, and its id for the person
    expires_at: float | None = None


class TokenRevoked(Record):
    sha256: str
    keeps_name: bool = False  # no operator has asked for it, so nobody else may take the name


class OwnerChanged(Record):
    campaign: int
    owner: str | None


class Signed(Record):
    """Somebody asked for the records before this that have the same `at`."""

    who: str
    what: str
    reason: str
    campaign: str | None
    continued: bool  # a later step of a request that is on record already
    call: str = ""  # the id that the request's copies share, if it had one
    answer: bytes = b""  # for those copies: the fields of its outcome, in MessagePack
    stops: list[tuple[StopKind, str]] = []  # that it begins, each with its subject
    lifts: list[tuple[StopKind, str]] = []  # and that it ends
    verb: str = ""  # such as pause
    subject: str = ""  # the name of what it changes


class CallRepeated(Record):
    """A caller has sent a call again. Its copies before this one can no longer change anything."""

    call: str
    copy_number: int


HookMaker = Literal["operator", "owner", "unknown"]


class HookSet(Record):
    spec: SetHook
    ended: list[str]  # campaigns of whose end it need not be told
    maker: HookMaker = "unknown"
    owner: str | None = None  # who made it, if that was an owner


class HookRemoved(Record):
    hook: str


class NoticesQueued(Record):
    hook: str
    notices: list[Notice]
    reopened: list[str] = []  # campaigns that had ended, and whose next end is news again


class NoticeSent(Record):
    """The first in the hook's queue has arrived."""

    hook: str


class GroupSet(Record):
    """A group has been made, or given other settings."""

    name: str
    share: float | None = None  # of the drives, the buffer and the slots
    max_priority: int | None = None
    campaigns: int | None = None  # that its members may have under way
    output_bytes: int | None = None  # that it may keep in the output area
    yield_after_s: float | None = None  # as in `YieldAfter`, which it overrides


class GroupRemoved(Record):
    name: str


AnyPeopleRecord = (
    TokenIssued
    | TokenRevoked
    | OwnerChanged
    | Signed
    | CallRepeated
    | HookSet
    | HookRemoved
    | NoticesQueued
    | NoticeSent
    | GroupSet
    | GroupRemoved
)
