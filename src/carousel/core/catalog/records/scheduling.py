"""Records about the scheduler's decisions and limits."""

from carousel.common.units import duration
from carousel.core.catalog.records.base import Record


class Limited(Record):
    drives: int | None
    buffer_bytes: int | None


class CapSet(Record):
    cap_bytes: int
    held_bytes: int  # the nodes' shares at that time, which shrink only as files are released


class PoolAdded(Record):
    name: str


class SplitChosen(Record):
    """The nodes' shares of the cap, on which accepted tasks rely. With none, they are the ideal."""

    shares: dict[str, int]


class OrdersProven(Record):
    """The fixed order of the tasks with several inputs is now that of these campaigns."""

    campaigns: list[int]
    # By campaign, the tasks that it may put after all others, packed; or empty for all its tasks.
    last: dict[int, bytes] = {}


class LaterSweep(Record):
    """Deferred tasks get one later sweep, and another each time that their owner defers some."""

    campaign: int
    spent: bool


class YieldAfter(Record):
    """An operator has decided for how long any campaign may hold others up; None for no limit."""

    seconds: float | None


class KeptFor(Record):
    """An operator has decided for which tasks, of any campaign, a request's files are kept."""

    started_only: bool


class HeldUp(Record):
    """These campaigns, and no others, have held others up for so long, by the leaders' count."""

    seconds: dict[int, float]


class Yielded(Record):
    """A campaign has held others up for as long as it may. The next record withdraws claims."""

    campaign: int
    after_s: float
    whole: bool  # it stands aside. Otherwise some of its held tasks are deferred

    def in_words(self) -> str:
        held = "held other campaigns up" + f" for {duration(self.after_s)}" * bool(self.after_s)
        if self.whole:
            return f"{held}, and stands aside with no claims until it can run again"
        return f"{held}, so held tasks gave up their claims until a later sweep"


class CampaignHeld(Record):
    """Held tasks keep all of a campaign's room, and it starts no task: see blocks/holds.py."""

    campaign: int
    beside: list[int] = []  # the campaigns that read its files too, and stood still as well
    room_bytes: int = 0  # of the buffer
    behind: int | None = None  # the held tasks are those of this step or parent


class CampaignReleased(Record):
    campaign: int


class SetAside(Record):
    """Leaders have failed over this root: see catalog/set_aside.py."""

    campaign: int
    cause: str
    floor: int  # the first id of the term that begins with this


class TakenUp(Record):
    campaign: int


AnySchedulingRecord = (
    Limited
    | CapSet
    | PoolAdded
    | SplitChosen
    | OrdersProven
    | LaterSweep
    | YieldAfter
    | KeptFor
    | HeldUp
    | Yielded
    | CampaignHeld
    | CampaignReleased
    | SetAside
    | TakenUp
)
