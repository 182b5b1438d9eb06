"""Who may do what, who did what, and what they are told."""

from typing import Literal

from carousel.protocol.alarm_guides import Guide
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import HookEvent, PersonRole
from carousel.protocol.status import CampaignState, View

MAX_REASON_CHARACTERS = 500
REASON_HEADER = "Carousel-Reason"  # percent-encoded UTF-8
CALL_HEADER = "Carousel-Call"  # an id that a call's copies share, a dot, and this copy's number
LOGIN_PATH, CALLBACK_PATH, SESSION_PATH = "/login", "/login/callback", "/v1/session"


class Session(View, kw_only=True):
    """Who holds a named token, and the files that their folder needs."""

    name: str
    role: PersonRole
    group: str | None
    expires_at: float | None
    cluster_toml: str
    authority: str  # ca.pem


class Person(View, kw_only=True):
    """The holder of a named token."""

    name: str
    role: PersonRole
    issued_at: float
    revoked_at: float | None = None
    campaigns: list[str] = []  # that they own
    group: str | None = None
    expires_at: float | None = None  # of their latest sign-in


class Group(View, kw_only=True):
    name: str
    share: float | None = None  # of the site
    max_priority: int | None = None
    campaigns: int | None = None  # that its members may have under way
    output_bytes: int | None = None  # that it may keep in the output area
    yield_after_s: float | None = None  # how long its campaigns may hold others up
    members: list[str] = []  # the names of valid tokens


class Use(View, kw_only=True):
    """What some campaigns hold now, and what their committed tasks have used."""

    unfinished: int = 0  # campaigns
    attempts: int = 0  # that hold a slot, or wait for one on a worker
    kept_bytes: int = 0  # in the output area, for one copy
    tasks: int = 0
    slot_s: int = 0
    cpu_s: int = 0
    peak_memory_bytes: int = 0  # of the task that used most
    input_bytes: int = 0


class GroupUsage(View, kw_only=True):
    name: str | None  # None for the campaigns with no group
    share: float | None
    may_keep_bytes: int | None
    total: Use
    owners: dict[str, Use]  # "" for the operators


class Usage(View, kw_only=True):
    groups: list[GroupUsage]


class Decision(View, kw_only=True):
    """A request that changed the catalog."""

    at: float
    who: str  # a token's name, or "operator" for the cluster's own token
    what: str
    reason: str = ""
    campaign: str | None = None


class Notice(View, kw_only=True):
    """What a hook is given."""

    id: str  # the same if it is sent again
    event: Literal["alarm_raised", "alarm_cleared", "campaign_ended", "test"]
    at: float
    text: str
    alarm: Alarm | None = None
    campaign: str | None = None  # these three are for a campaign that has ended
    state: CampaignState | None = None
    complete: bool | None = None  # every task has its output
    maybe_repeat: bool = False  # an earlier try may have arrived
    cluster: str = ""  # its name. This and the next are added when the notice is sent
    help: Guide | None = None  # for the alarm's kind


class HookStatus(View, kw_only=True):
    name: str
    target: str  # a webhook's host, or a command's first word: the rest may be secret
    campaign: str | None
    on: list[HookEvent]
    waiting: int  # notices that it has yet to take
    trouble: str = ""


class TaskLog(View, kw_only=True):
    """The standard output and error of a task's latest attempt."""

    source: Literal["running", "failed", "kept", "none"]
    note: str  # whose log it is, or why there is none
    text: str = ""
