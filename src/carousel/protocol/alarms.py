"""What needs an operator. `carousel status`, the page and the metrics show the same alarms."""

import msgspec

from carousel.common.units import spelled_out
from carousel.protocol.alarm_guides import GUIDES, URGENCY, Severity

AlarmKind = str  # a key of GUIDES
AlarmKey = tuple[AlarmKind, str]
CAMPAIGN_KINDS = frozenset(kind for kind, guide in GUIDES.items() if guide.subject == "campaign")
NODE_KINDS = frozenset(kind for kind, guide in GUIDES.items() if guide.subject == "node")


class Alarm(msgspec.Struct, frozen=True):
    """It is the same alarm for as long as its kind and subject are, whatever its words."""

    kind: AlarmKind
    subject: str
    message: str  # names the thing, and makes sense alone
    commands: tuple[str, ...] = ()  # that would help, quoted for a shell
    host: str = ""  # of the node that is its subject
    severity: Severity = "warning"  # always that of its kind, if this release knows the kind

    def __post_init__(self) -> None:
        if guide := GUIDES.get(self.kind):
            msgspec.structs.force_setattr(self, "severity", guide.severity)

    @property
    def key(self) -> AlarmKey:
        return self.kind, self.subject

    @property
    def text(self) -> str:
        helps = " or ".join(f"`{command}`" for command in self.commands)
        return spelled_out(f"{self.message}. Try {helps}" if helps else self.message)

    @property
    def urgency(self) -> str:
        return f"{self.severity}: {URGENCY[self.severity]}; see `carousel explain {self.kind}`"


def unreached(follower: str, callers: str) -> Alarm:
    message = f"coordinator {follower} follows the leader, and cannot be reached by {callers}"
    return Alarm("node_out_of_reach", follower, message)
