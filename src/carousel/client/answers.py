"""What the client works out for itself, beyond the bodies of the HTTP API."""

import msgspec

from carousel.protocol.api import Submitted
from carousel.protocol.status import CampaignStatus, Ending


class Acceptance(msgspec.Struct, kw_only=True):
    name: str
    submitted: Submitted


class Books(msgspec.Struct, kw_only=True):
    """Tasks by what became of them. `declared` is the sum of the fields down to `skipped`.

    A task that was redone counts once: as `superseded` only if its redo was cancelled.
    """

    declared: int
    committed: int
    superseded: int
    abandoned: int
    unreadable: int
    held: int
    deferred: int
    cancelled: int
    open: int
    skipped: int  # inputs that the inventory lacked
    lost: int  # of the committed: no good copy is left
    output_bytes: int
    out_of_reach: int = 0  # of the committed: unreadable now, and not known to be lost
    redone: int = 0  # tasks that count as they stand in a redo
    undelivered: int = 0  # of the committed: still owed to the destination
    deleted: int = 0  # of the committed: their owner has deleted their outputs


class Linked(msgspec.Struct, kw_only=True):
    files: int = 0
    removed: int = 0  # links to files that no longer stand
    undelivered: int = 0  # outputs, which have no links yet
    remote: int = 0  # files with no link, since their routes lead to no folder
    failed: int = 0  # files that got no link, and outputs that no manifest lists
    withheld: int = 0  # of those: outputs that are outdated or doubtful
    problems: list[str] = []  # of the first few


class Fetched(msgspec.Struct, kw_only=True):
    files: int = 0
    bytes: int = 0
    already_there: int = 0  # of the files: found with the right checksum, and left alone
    failed: int = 0  # outputs
    dropped: int = 0  # of those: only the campaign's destination has them now
    deleted: int = 0  # of those: deleted from the nodes, and not delivered
    withheld: int = 0  # of those: outdated or doubtful
    problems: list[str] = []  # the first few of the others
    superseded: int = 0  # files in the folder that are those of superseded outputs
    superseded_paths: list[str] = []  # the first few
    unreplaced: int = 0  # those whose successor is not among the fetched. They are never removed
    removed: int = 0  # such files that `overwrite` took away


class Downloaded(msgspec.Struct, kw_only=True):
    """How far a `get` has come."""

    files: int = 0  # these two count all that were asked for
    bytes: int = 0
    done: int = 0
    done_bytes: int = 0
    already_there: int = 0  # of the done: found with the right checksum, and not recalled
    failed: int = 0
    problems: list[str] = []  # one for each that failed
    retired: list[
        str
    ] = []  # files that match too, but are retired. One asked for by name has failed
    requests: list[str] = []  # the campaigns that it has submitted: one, unless it was cut off
    request: CampaignStatus | None = None  # the latest news of the last
    left_s: float | None = None  # the expected wait, if one is known


def ending(campaign: CampaignStatus) -> Ending | None:
    """None while the campaign can still get further without its owner."""
    return campaign.ending


def books(campaign: CampaignStatus) -> Books:
    unfinished = {
        state: getattr(campaign, state) for state in ("unreadable", "held", "deferred", "open")
    }
    unfinished["open"] += campaign.waiting
    cancelled = campaign.state == "cancelled"
    return Books(
        declared=campaign.tasks + campaign.waiting + campaign.skipped,
        committed=campaign.committed,
        superseded=campaign.superseded,
        abandoned=campaign.abandoned,
        cancelled=sum(unfinished.values()) * cancelled,
        skipped=campaign.skipped,
        lost=campaign.outputs_lost,
        out_of_reach=campaign.outputs_out_of_reach,
        output_bytes=campaign.output_bytes,
        undelivered=campaign.undelivered,
        redone=campaign.redone,
        deleted=campaign.outputs_deleted,
        **{state: count * (not cancelled) for state, count in unfinished.items()},
    )


class Indexed(msgspec.Struct):
    """What was added to the index of bundles' members."""

    bundles: int = 0
    members: int = 0
    left_out: int = 0  # members whose names lead out of their bundle, or are no plain text
    failed: int = 0  # bundles that cannot be indexed
    problems: list[str] = []  # of the first few
