"""Works out the figures of some campaigns, and remembers what was wrong with the others.

An answer covers the campaigns that were asked for. While few are unfinished, it examines them all
besides. In a crowd they are examined in turns, so an alarm may take a minute to come or go.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from functools import partial
from itertools import chain, islice

from msgspec.structs import replace

from carousel.common.units import count
from carousel.coordinator.failing_rows import FailingRows
from carousel.core.engine import Engine
from carousel.core.scheduler import Scheduler
from carousel.core.status import campaign_rows, site_status
from carousel.core.views.alarms import unlisted_stalls
from carousel.core.views.census import Census
from carousel.errors import NotFound
from carousel.protocol.alarms import Alarm, AlarmKey
from carousel.protocol.status import CampaignQuery, CampaignStatus, GroupStatus, Status

TURN_CAMPAIGNS = 200
MOST_TURN_PARTS, WORKERS_PER_PART = 5, 1_000
MAX_ALARMS_OF_A_KIND = 100
# These are read off a campaign's row, or its deliveries.
_OF_A_ROW = (
    "campaign_stalled", "outputs_cramped", "outputs_doubtful", "redo_unfinished",
    "restore_unaccepted", "delivery_refused", "delivery_failing", "delivery_not_archived",
    "campaign_set_aside",
)  # fmt: skip


class Survey:
    """For one term."""

    def __init__(self, engine: Engine[Scheduler]) -> None:
        self._engine, self._catalog = engine, engine.context.catalog
        self.census = Census(self._catalog, engine.outputs.deliveries.is_behind)
        self._failures = FailingRows(engine.context)
        # These four are by campaign, as of its last examination.
        self._alarms: dict[int, list[Alarm]] = {}
        self.unlisted: dict[int, Alarm] = {}  # only its own hooks hear of it
        self._blockers: dict[int, list[str]] = {}  # of one that has stalled behind others
        self._troubled: dict[int, tuple[int, bool]] = {}  # the urgency of one that needs attention
        self._latest: Status | None = None

    @property
    def crowded(self) -> bool:
        return len(self.census.unfinished) > TURN_CAMPAIGNS

    @property
    def at(self) -> float:
        """When the site was last looked at as a whole."""
        return self._latest.at if self._latest else -math.inf

    def select(self, query: CampaignQuery) -> tuple[list[int], int]:
        """Return the ids on the query's page, and how many campaigns match it."""
        self.census.catch_up()
        if query.names:
            return list(map(self._id_of, query.names)), len(query.names)
        return self.census.select(query, self._by_urgency())

    def _by_urgency(self) -> list[int]:
        """Return the campaigns that need attention, led by any that holds others up."""
        known, troubled = self._catalog.campaign_ids, self._troubled
        in_the_way = sorted(known[name] for name in self._in_the_way() if name in known)
        for number in troubled.keys() - self.census.unfinished:
            if troubled[number][0]:  # only an alarm outlasts a campaign's end
                del troubled[number]
        others = sorted(troubled, key=lambda number: (troubled[number], number))
        return [*in_the_way, *sorted(self._engine.outputs.in_trouble()), *others]

    def _in_the_way(self) -> set[str]:
        return {name for its in self._blockers.values() for name in its}

    def _id_of(self, name: str) -> int:
        known = self._catalog.campaign_ids
        if name not in known:
            hint = "".join(f"; is it {other}?" for other in self._catalog.names_like(name))
            raise NotFound(f"there is no campaign named {name!r}{hint}")
        return known[name]

    @property
    def parts(self) -> int:
        """Into how many a turn is cut, to keep waits short. Each passes over all workers."""
        return max(MOST_TURN_PARTS - self._engine.scheduler.workforce.count // WORKERS_PER_PART, 1)

    def next_part(self) -> list[int]:
        """Return those that were examined longest ago, and a few that had an alarm then."""
        most = TURN_CAMPAIGNS / self.parts
        alarmed = islice(self._alarms, math.ceil(most / 4))
        return [*alarmed, *islice(self.census.unfinished, math.ceil(most))]

    def status(self, wanted: Collection[int]) -> Status:
        """Return the site's figures and alarms, with the rows of these campaigns and maybe more."""
        self.census.catch_up()
        engine, others = self._engine, () if self.crowded else self.census.unfinished
        # One that has ended keeps its alarms until it has been examined again.
        alarmed = chain(self._alarms, self.unlisted)
        ended = islice((n for n in alarmed if n not in self.census.unfinished), TURN_CAMPAIGNS)
        status, stand_ins = self._failures.around(
            partial(site_status, engine), [*wanted, *others, *ended]
        )
        status.campaigns = [*status.campaigns, *stand_ins]
        status.add_alarms(self._failures.alarms())
        ids = {self._catalog.campaign_ids[row.name] for row in status.campaigns}
        self._remember(status, ids)
        earlier = (its for number, its in self._alarms.items() if number not in ids)
        status.add_alarms(chain.from_iterable(earlier))
        status.campaign_counts = {state: n for state, n in self.census.counts.items() if n}
        status.groups = self._with_lingering(status.groups)
        self._latest = replace(status, alarm_details=status.alarm_details.copy())
        return status

    def _with_lingering(self, groups: list[GroupStatus]) -> list[GroupStatus]:
        """Count the campaigns too that have no task left and have not ended, as in a delivery."""
        catalog = self._catalog
        roots = {
            catalog.campaigns[n].root.id for n in self.census.unfinished.keys() - catalog.unfinished
        }
        more = Counter(
            catalog.group_of(root) or None
            for root in (catalog.campaigns[number] for number in roots)
            if not any(it.id in catalog.unfinished for it in root.family)
        )
        if more[None] and all(it.name for it in groups):
            groups = [GroupStatus(name=None, share=None), *groups]
        return [replace(it, campaigns=it.campaigns + more[it.name]) for it in groups]

    def rows(self, wanted: Collection[int]) -> list[CampaignStatus]:
        """Return these campaigns' rows alone. Their `attention` goes by the latest `status`."""
        engine, latest = self._engine, self._latest or self.status(())
        rows, stand_ins = self._failures.around(partial(campaign_rows, engine), wanted)
        rows += stand_ins
        names = {row.name for row in rows}
        alarms = [alarm for alarm in latest.alarm_details if alarm.subject in names]
        status = replace(latest, at=engine.context.now, campaigns=rows)
        status.alarms, status.alarm_details = [], alarms
        return self.page(status, wanted).campaigns

    def page(
        self, status: Status, wanted: Iterable[int], followed: Collection[AlarmKey] = ()
    ) -> Status:
        """Return the status with only these rows, in this order, and a bounded list of alarms,
        which has each of the `followed` that stands.
        """
        status.mark_attention(self._in_the_way())
        by_name, campaigns = {row.name: row for row in status.campaigns}, self._catalog.campaigns
        alarms = _bounded(status.alarm_details, followed)
        return replace(
            status,
            campaigns=[by_name[campaigns[number].name] for number in wanted],
            alarms=[alarm.text for alarm in alarms],
            alarm_details=alarms,
        )

    def _remember(self, status: Status, ids: Collection[int]) -> None:
        self.census.examined(status.campaigns)
        for number in ids:
            self._alarms.pop(number, None)
            self.unlisted.pop(number, None)
            self._blockers.pop(number, None)
            self._troubled.pop(number, None)
        known = self._catalog.campaign_ids
        self.unlisted |= {known[alarm.subject]: alarm for alarm in unlisted_stalls(status)}
        for alarm in status.alarm_details:
            if alarm.kind in _OF_A_ROW and (number := known.get(alarm.subject, -1)) in ids:
                self._alarms.setdefault(number, []).append(alarm)
        for row in status.campaigns:
            if row.attention == "alarm" or (row.attention == "warning" and not row.ended):
                self._troubled[known[row.name]] = row.urgency(status.at)
            if row.why.limit == "campaign" and row.stalled_s is not None:
                self._blockers[known[row.name]] = row.why.blockers


def _bounded(alarms: list[Alarm], followed: Collection[AlarmKey] = ()) -> list[Alarm]:
    """Of a kind with too many, keep the same few each time, and count the rest in one."""
    counts = Counter(alarm.kind for alarm in alarms)
    kept = [alarm for alarm in alarms if counts[alarm.kind] <= MAX_ALARMS_OF_A_KIND]
    for kind, number in counts.items():
        if number > MAX_ALARMS_OF_A_KIND:
            its = [alarm for alarm in alarms if alarm.kind == kind]
            its.sort(key=lambda alarm: (alarm.key not in followed, alarm.subject))
            listed = max(MAX_ALARMS_OF_A_KIND, sum(alarm.key in followed for alarm in its))
            kept += its[:listed]
            if more := number - listed:
                message = f"{count(more, 'further alarm')} of the kind {kind} cannot be listed"
                kept.append(Alarm(kind, "(others)", message))
    return kept
