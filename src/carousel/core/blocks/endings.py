"""Finds what keeps a campaign open once its tasks have ended. It reads only the catalog."""

from carousel.core.blocks import kinds
from carousel.core.blocks.block import Block, Kind
from carousel.core.catalog import account, doubts, set_aside
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase
from carousel.protocol.alarms import Alarm


def has_run_out(campaign: Campaign) -> bool:
    """Return whether it is cancelled, or has no task left and forms none. It may still be open."""
    is_forming = campaign.step and campaign.facts.growing
    return campaign.facts.phase == Phase.CANCELLED or not (campaign.unfinished or is_forming)


def remaining(campaign: Campaign, now: float) -> Block | None:
    if not campaign.ended:
        return None
    if pending := half_redone(campaign, now):
        return pending[0]
    alarm = doubts.alarm(campaign)
    return from_alarm(kinds.DOUBTFUL, alarm) if alarm else None


def hold(campaign: Campaign) -> Block | None:
    """With a forgotten redo, acceptance has to wait for the manifests. So has the hold of a
    campaign that has nothing to run.
    """
    if not (root := campaign.held_by):
        return None
    if aside := campaign.set_aside_by:
        return from_alarm(kinds.SET_ASIDE, set_aside.alarm(aside))
    is_early = root.facts.redo_forgotten and any(it.manifests_unread for it in campaign.family)
    if is_early and has_run_out(campaign):
        return None
    return from_alarm(kinds.UNACCEPTED, account.unaccepted(root))


def half_redone(campaign: Campaign, now: float) -> list[Block]:
    """Return a block for each revision that was withdrawn, and whose redo has yet to be made."""
    return [
        kinds.HALF_REDONE(campaign.name, root=campaign.root.name, revision=revision)
        if now > since + account.REDO_PATIENCE_S
        else kinds.REDO_PENDING(
            campaign.name, what=f"revision {revision} was withdrawn, and its redo"
        )
        for revision, since in campaign.facts.half_redone.items()
    ]


def left_undone(root: Campaign) -> Block | None:
    """Return a block if a cancelled redo has left tasks of this campaign with no output."""
    if root.step or not (tasks := account.without_output(root)):
        return None
    revisions = {it.facts.declared.redone_revision for it in root.family[1:] if it.left_undone}
    numbers = [str(it) for it in sorted(filter(None, revisions))]
    return kinds.LEFT_UNDONE(root.name, tasks=tasks, by_task=None in revisions, revisions=numbers)


def from_alarm(kind: Kind, alarm: Alarm) -> Block:
    return kind(alarm.subject, message=alarm.message, cures=list(alarm.commands))
