"""The status in Prometheus' text format. No label names a file or a task."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.exposition import CONTENT_TYPE_PLAIN_0_0_4
from prometheus_client.registry import Collector

from carousel.protocol.status import CampaignState, CoordinatorStatus, Status

CONTENT_TYPE = CONTENT_TYPE_PLAIN_0_0_4
MAX_ALARMS_OF_A_KIND = 100  # a site has thousands of cartridges

_TASK_STATES = ("committed", "open", "held", "unreadable", "deferred", "abandoned", "superseded")
# Each row: the metric, the field of the status that it shows, and its help.
_CAMPAIGN = (
    ("ready_tasks", "ready", "Open tasks that have all their inputs and wait for a slot"),
    ("running_tasks", "running", "Tasks that are running"),
    ("failures_total", "failures", "Failed attempts, whether or not they used a retry"),
    ("skipped_inputs", "skipped", "Inputs left out at submission"),
    ("delivered_outputs", "delivered", "Outputs delivered to the destination"),
    ("lost_outputs", "outputs_lost", "Committed outputs that are known to have no copy left"),
    ("out_of_reach_outputs", "outputs_out_of_reach", "Committed outputs that cannot be read now"),
    ("degraded_outputs", "outputs_degraded", "Committed outputs not known to have two copies"),
    ("unspread_outputs", "outputs_unspread", "Committed outputs with both copies in one rack"),
    ("input_bytes", "input_bytes", "Input, summed over tasks"),
    ("committed_input_bytes", "committed_input_bytes", "Input of committed tasks"),
    ("output_bytes", "output_bytes", "Committed output"),
    ("buffer_bytes", "buffer_bytes", "Buffer claimed; a shared file counts for each campaign"),
    ("mean_task_seconds", "mean_task_s", "Mean run time of a task"),
    ("submitted_timestamp_seconds", "submitted_at", "When it was submitted"),
    ("forecast_timestamp_seconds", "forecast_at", "When it is expected to finish"),
    ("deadline_timestamp_seconds", "deadline", "When it should finish"),
)
_BUFFER = (
    ("cap_bytes", "cap_bytes", "The cap"),
    ("usable_bytes", "usable_bytes", "The shares of live storage nodes, under any limit"),
    ("staged_bytes", "staged_bytes", "Files on disk"),
    ("arriving_bytes", "arriving_bytes", "Space set aside for reads"),
    ("shared_bytes", "shared_bytes", "Files that several campaigns claim"),
    ("files", "files", "Files in the buffer"),
    ("oldest_claim_seconds", "oldest_claim_s", "Age of the oldest staged file"),
    ("release_lag_seconds", "release_lag_s", "Age of the oldest delete that has no answer"),
)
_LIBRARY = (
    ("drives", "drives", "Its drives"),
    ("drives_up", "drives_up", "Those that can be given work"),
    ("to_read_bytes", "bytes_to_read", "What the sweep has yet to get from it"),
    ("read_bytes_total", "read_bytes", "Read under this leader"),
    ("mounts_total", "mounts", "Mounts under this leader"),
)
_TAPE = (
    ("connected", "connected", "1 while a tape service is connected"),
    ("to_read_bytes", "bytes_to_read", "Claimed, and not yet staged"),
    ("read_bytes_total", "read_bytes", "Bytes read since this leader's start"),
    ("read_files_total", "read_files", "Files read since this leader's start"),
    ("mounts_total", "mounts", "Mounts, and visits to tranches, since this leader's start"),
)
_POOL = (
    ("workers", "workers", "Connected workers"),
    ("slots", "slots", "Slots of connected workers"),
    ("busy_slots", "busy", "Slots that run a task"),
    ("wanted_slots", "wanted_slots", "Slots that tasks could use, now or once their files arrive"),
)
_GROUP = (
    ("share_ratio", "share", "The group's share of the site, if one is set"),
    ("campaigns", "campaigns", "Unfinished campaigns"),
    ("drives", "drives", "Drives that read for it"),
    ("attempts", "attempts", "Attempts that hold a slot, or wait for one on a worker"),
    ("buffer_bytes", "buffer_bytes", "Buffer claimed; a shared file counts for each campaign"),
    ("output_bytes", "kept_bytes", "Outputs kept on the storage nodes, for one copy"),
    ("output_limit_bytes", "may_keep_bytes", "How much it may keep there"),
)
_STORAGE = (
    ("share_bytes", "share_bytes", "The node's share of the cap"),
    ("buffer_bytes", "buffer_bytes", "Buffer in use"),
    ("output_bytes", "output_bytes", "Output area in use"),
    ("output_limit_bytes", "output_limit_bytes", "Size of the output area"),
)
_ARCHIVE = (
    ("files", "files", "Files in the inventory"),
    ("bytes", "archive_bytes", "Their size"),
    ("cartridges", "cartridges", "Their cartridges"),
)

Point = tuple[Sequence[str], float | None]


def render(status: Status | None, member: CoordinatorStatus | None = None) -> bytes:
    """Only the leader has a status. The other coordinators say just that they do not lead."""
    return generate_latest(_Snapshot(status, member))


class _Snapshot(Collector):
    def __init__(self, status: Status | None, member: CoordinatorStatus | None) -> None:
        self._status, self._member = status, member

    def collect(self) -> Iterator[Metric]:
        leading = self._status is not None
        yield _single("coordinator_leading", "1 on the leader, which has a majority", leading)
        if self._member is not None:
            yield _single("coordinator_sequence", "Log entries applied", self._member.sequence)
        if self._status is not None:
            yield from _campaigns(self._status)
            yield from _site(self._status)


def _campaigns(status: Status) -> Iterator[Metric]:
    campaigns, by_state = status.campaigns, ("campaign", "state")
    counts = (((s,), status.campaign_counts.get(s, 0)) for s in get_args(CampaignState))
    yield _family("campaigns", "All campaigns, by state", ("state",), counts)
    yield from _fields("campaign", _CAMPAIGN, campaigns, "campaign")
    tasks = (((c.name, state), getattr(c, state)) for c in campaigns for state in _TASK_STATES)
    yield _family("campaign_tasks", "Tasks by state", by_state, tasks)
    states = (((c.name, s), c.state == s) for c in campaigns for s in get_args(CampaignState))
    yield _family("campaign_state", "1 for the campaign's state", by_state, states)
    limits = (((c.name, c.why.limit), 1) for c in campaigns)
    yield _family("campaign_limited_by", "1 for what limits it now", ("campaign", "limit"), limits)


def _site(status: Status) -> Iterator[Metric]:
    yield from _fields("archive", _ARCHIVE, [status])
    yield from _fields("buffer", _BUFFER, [status.buffer])
    yield from _fields("group", _GROUP, [it for it in status.groups if it.name], "group")
    yield from _fields("tape", _TAPE, [status.tape])
    yield from _fields("library", _LIBRARY, status.tape.libraries, "library")
    working = (((it.name,), not it.problem) for it in status.tape.libraries)
    yield _family("library_up", "1 while files can be read there", ("library",), working)
    yield from _fields("pool", _POOL, status.pools, "pool")
    yield from _fields("storage", _STORAGE, status.storage, "node")
    nodes = (((node.name, node.state), 1) for node in status.storage)
    yield _family("storage_state", "1 for the node's state", ("node", "state"), nodes)
    hosts = (((pool.name,), len(pool.quarantined)) for pool in status.pools)
    yield _family("pool_quarantined_hosts", "Hosts that fail every task", ("pool",), hosts)
    drives = Counter((drive.state,) for drive in status.tape.drives)
    yield _family("tape_drives", "Drives by state", ("state",), drives.items())
    roles = Counter((member.role,) for member in status.coordinators)
    yield _family("coordinators", "Coordinators, as the leader sees them", ("role",), roles.items())
    yield _single("tape_held_cartridges", "Cartridges on hold", len(status.tape.held_cartridges))
    yield _single("alarms", "Alarms that `carousel status` shows", len(status.alarms))
    yield _family("alarm", "1 for each of those", ("kind", "subject", "severity"), _alarms(status))
    yield _single("epoch", "Rises with each new leader", status.epoch)


def _alarms(status: Status) -> Iterator[Point]:
    shown = Counter[str]()
    for kind, subject, severity in sorted({(*it.key, it.severity) for it in status.alarm_details}):
        shown[kind] += 1
        if shown[kind] <= MAX_ALARMS_OF_A_KIND:
            yield (kind, subject, severity), 1


def _fields(
    subject: str, rows: Iterable[tuple[str, str, str]], views: Sequence[object], *label: str
) -> Iterator[Metric]:
    """With a `label`, each view's `name` is its value."""
    for name, field, text in rows:
        points = (([getattr(v, "name", "")] * len(label), getattr(v, field)) for v in views)
        yield _family(f"{subject}_{name}", text, label, points)


def _single(name: str, text: str, value: float) -> Metric:
    return _family(name, text, (), [((), value)])


def _family(name: str, text: str, labels: Sequence[str], points: Iterable[Point]) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    family = kind(f"carousel_{name}", f"{text}.", labels=labels)
    for values, number in points:
        if number is not None:
            family.add_metric(values, number)
    return family
