"""Works out the figures of some campaigns, and remembers what was wrong with the others.

An answer covers the campaigns that were asked for. While few are unfinished, it examines them all
besides. In a crowd they are examined in turns, so an alarm may take a minute to come or go.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from itertools import chain, islice

from msgspec.structs import replace

from carousel.core.campaigns import outdated
from carousel.core.catalog import account
from carousel.core.engine import Engine
from carousel.core.scheduler import Scheduler
from carousel.core.views.alarms import unlisted_stalls
from carousel.core.views.census import Census
from carousel.errors import NotFound
from carousel.protocol.alarms import Alarm, AlarmKey
from carousel.protocol.status import CampaignQuery, CampaignStatus, GroupStatus, Status, Why
from carousel.units import count

TURN_CAMPAIGNS = 200
MOST_TURN_PARTS, WORKERS_PER_PART = 5, 1_000
MAX_ALARMS_OF_A_KIND = 100
# These are read off a campaign's row, or its deliveries.
_OF_A_ROW = (
    "campaign_stalled", "outputs_cramped", "outputs_doubtful", "outputs_spared", "redo_unfinished",
    "delivery_refused", "delivery_failing", "delivery_not_archived",
)  # fmt: skip


class Survey:
    """For one term."""

    def __init__(self, engine: Engine[Scheduler]) -> None:
        self._engine, self._catalog = engine, engine.context.catalog
        self.census = Census(self._catalog, engine.outputs.deliveries.is_behind)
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
        ids = account.with_kin(self._catalog, [*wanted, *others, *ended])
        status = engine.scheduler.figures.status(ids)
        self._complete(status)
        status.add_alarms(engine.outputs.deliveries.alarms(ids))
        self._remember(status, ids)
        earlier = (its for number, its in self._alarms.items() if number not in ids)
        alarms = [*status.alarm_details, *(a for its in earlier for a in its)]
        status.alarms, status.alarm_details = [], []
        status.add_alarms([*alarms, *engine.outputs.alarms(deliveries=False)])
        status.add_alarms(engine.outdated.alarms())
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
        engine, ids = self._engine, account.with_kin(self._catalog, wanted)
        latest = self._latest or self.status(())
        rows = engine.scheduler.figures.campaigns(ids)
        names = {row.name for row in rows}
        alarms = [alarm for alarm in latest.alarm_details if alarm.subject in names]
        status = replace(latest, at=engine.context.now, campaigns=rows)
        status.alarms, status.alarm_details = [], alarms
        self._complete(status)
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

    def _complete(self, status: Status) -> None:
        """Add what the scheduler does not know to its rows, and turn them into accounts."""
        outputs, catalog = self._engine.outputs, self._catalog
        doubted = outputs.doubted()
        for row in status.campaigns:
            campaign = catalog.campaign(row.name)
            outputs.deliveries.describe(row)
            row.owner, row.group = catalog.owner_of(campaign), catalog.group_of(campaign) or None
            row.outputs_lost = outputs.lost(campaign.id)
            row.outputs_out_of_reach = outputs.out_of_reach(campaign.id)
            row.outputs_degraded = outputs.degraded(campaign.id, doubted)
            row.outputs_unspread = outputs.unspread(campaign.id)
            row.outdated = self._engine.outdated.count(campaign)
        account.fold(catalog, status)
        for row in status.campaigns:  # a lost output is degraded while its holder is asked again
            row.seeking = outputs.seeking() and row.outputs_degraded > 0
            if row.outputs_out_of_reach:
                _await_outputs(row, outputs.awaited())
            elif row.outdated and row.ended:
                alarm = outdated.alarm(row.name, row.outdated)
                row.why = Why(limit="owner", message=alarm.message, commands=[*alarm.commands])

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


def _await_outputs(row: CampaignStatus, awaited: str) -> None:
    """Nobody is told how the campaign has ended until its outputs are found, or are lost."""
    row.seeking = True
    if row.ended:
        message = f"{count(row.outputs_out_of_reach, 'output')} cannot be read now. {awaited}"
        row.why = Why(limit="outputs", message=message)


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
