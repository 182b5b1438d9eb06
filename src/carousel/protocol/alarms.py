"""What needs an operator. `carousel status`, the page and the metrics show the same alarms.

Those that a hook was told of are stored, so a kind is never renamed or removed.
"""

from typing import Literal

import msgspec

# The subject is a campaign.
CampaignAlarmKind = Literal[
    "campaign_stalled",
    "campaign_failing",
    "campaign_too_large",
    "campaign_yielded",
    "tasks_overdue",
    "tasks_outlast_workers",
    "tasks_restarting",
    "redo_unfinished",
    "files_not_taken_in",
    "outputs_cramped",
    "outputs_doubtful",
    "outputs_lost",
    "outputs_not_found",
    "outputs_outdated",
    "outputs_spared",
    "outputs_stranded",
    "delivery_failing",
    "delivery_refused",
    "delivery_not_archived",
]
AlarmKind = Literal[
    CampaignAlarmKind,
    # The subject is a cartridge.
    "cartridge_unreadable",
    # The subject is a node.
    "storage_awaited",
    "storage_away",
    "disk_too_small",
    "drain_stuck",
    "node_runs_twice",
    "witness_needed",
    "bulk_file_damaged",
    "outputs_forgotten",
    "coordinator_missing",
    "certificate_expiring",  # or the file of an authority
    "leader_out_of_reach",
    "node_out_of_reach",
    # The subject is a hook.
    "hook_failing",
    # These concern the whole site. The subject, if there is one, tells several causes apart.
    "buffer_too_small",
    "outputs_degraded",
    "outputs_unspread",
    "witnesses_unspread",
    "tape_down",
    "tape_trouble",
    "release_lag",
    "token_expiring",
    "leader_work_failing",
]
AlarmKey = tuple[AlarmKind, str]


class Alarm(msgspec.Struct, frozen=True):
    """It is the same alarm for as long as its kind and subject are, whatever its words."""

    kind: AlarmKind
    subject: str
    message: str  # names the thing, and makes sense alone
    commands: tuple[str, ...] = ()  # that would help, quoted for a shell

    @property
    def key(self) -> AlarmKey:
        return self.kind, self.subject

    @property
    def text(self) -> str:
        helps = " or ".join(f"`{command}`" for command in self.commands)
        return f"{self.message}. Try {helps}" if helps else self.message


def unreached(follower: str, callers: str) -> Alarm:
    message = f"coordinator {follower} follows the leader, and cannot be reached by {callers}"
    return Alarm("node_out_of_reach", follower, message)
