"""The one answer to "how do the campaigns stand?", for `status`, `why`, `wait`, hooks and the page.

A row's state and its `why` are read off the campaign's block, so they cannot disagree.
"""

from collections.abc import Iterable
from dataclasses import replace

import msgspec

from carousel.common.units import count
from carousel.core.blocks import endings, kinds, outputs, steps
from carousel.core.blocks.block import Block
from carousel.core.blocks.look import Look
from carousel.core.blocks.waits import Wait, Waits
from carousel.core.campaigns import outdated
from carousel.core.catalog import account, standing
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.deliveries import unmatched_routes
from carousel.core.catalog.records import Phase
from carousel.core.catalog.succession import dropped_out
from carousel.core.engine import Engine
from carousel.core.forecast import proposal
from carousel.core.forecast.forecaster import out_of_reach
from carousel.core.outputs.delivery.manager import DeliveryReport
from carousel.core.scheduler import Scheduler
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views.alarms import alarms
from carousel.core.views.census import state_by_phase
from carousel.core.views.stops import Stops
from carousel.protocol.status import CampaignStatus, Status, Why

_MILD = ("none", "drives", "slots", "buffer")  # limits that trouble with a destination goes before
MAX_PATTERNS_SHOWN = 5
_LEFT_OUT = (
    "it has left out {} in which no file matches `files`. If each should have one, redo those"
    " tasks, with that file in `required_outputs`"
)


def site_status(engine: Engine[Scheduler], ids: Iterable[int] | None = None) -> Status:
    """Return the site's figures and alarms, with the rows of these campaigns and their kin."""
    figures = engine.scheduler.figures
    rows = _Rows(engine, range(engine.scheduler.queues.known) if ids is None else ids)
    site = figures.site(rows.look, list(rows.by_id.values()))
    found = [
        *alarms(rows.look, rows.waits, site),
        *engine.outputs.deliveries.alarms(rows.by_id),
        *engine.outputs.alarms(deliveries=False),
        *engine.outdated.alarms(),
    ]
    site.add_alarms(map(rows.stops.explained, found))
    site.stops = rows.stops.of_site()
    return site


def campaign_rows(engine: Engine[Scheduler], ids: Iterable[int]) -> list[CampaignStatus]:
    """Return the rows of these campaigns and their kin, at a cost that goes by their number."""
    return list(_Rows(engine, ids).by_id.values())


def picture_for(engine: Engine[Scheduler], name: str) -> proposal.Picture:
    """Return the site as `plan` sees it, for a new campaign of this name."""
    figures = engine.scheduler.figures
    figures.count_buffer()
    return proposal.of_cluster(Look(engine.context, engine.scheduler), figures.forecaster, name)


def newcomers_obstacle(
    engine: Engine[Scheduler], parent: Campaign | None, owner: str | None
) -> str:
    """Return what a new campaign would wait for, if that is its parent or its owner's group."""
    look = Look(engine.context, engine.scheduler)
    if not parent:
        group = look.catalog.site.people.groups.get(owner or "", "")
        is_full = look.group_limit.is_full(group)
        return f"it would be queued behind the other campaigns of {group}" if is_full else ""
    for queue in steps.makers(look, parent):
        wait = Waits(look).of(queue)
        why, state = wait.why(), wait.state or state_by_phase(queue.campaign)
        is_stopped = why.blocked or wait.stalled or state != "running"
        if reason := why.message if is_stopped else out_of_reach(look, queue):
            return f"it would wait for {queue.campaign.name}, where {reason}"
    return ""


class _Rows:
    def __init__(self, engine: Engine[Scheduler], ids: Iterable[int]) -> None:
        self._engine, self.look = engine, Look(engine.context, engine.scheduler)
        self._doubted, graph = engine.outputs.doubted(), Waits(self.look)
        queues = [self.look.queues[number] for number in account.with_kin(self.look.catalog, ids)]
        self.waits = {queue: graph.of(queue) for queue in queues}
        engine.scheduler.figures.count_buffer()
        self._unstarted = engine.scheduler.figures.unstarted(queues)
        self.by_id = {queue.id: self._own_row(queue) for queue in queues}
        for queue in queues:  # a parent comes before its steps
            self._complete(queue.campaign, self.by_id[queue.id])
        self.stops = Stops(self.look.catalog)
        for row in self.by_id.values():
            self.stops.explain(row)

    def _own_row(self, queue: TaskQueue) -> CampaignStatus:
        """Return the campaign's row without its redos."""
        campaign, replicas, figures = (
            queue.campaign,
            self._engine.outputs,
            self._engine.scheduler.figures,
        )
        delivery = replicas.deliveries.report(campaign)
        wait = self._with_all_that_remains(queue, delivery)
        why, state = wait.why(), wait.state or state_by_phase(campaign)
        is_cancelled, is_over = (
            campaign.facts.phase == Phase.CANCELLED,
            state in ("done", "cancelled"),
        )
        delivers = wait.block.kind not in (kinds.UNACCEPTED, kinds.SET_ASIDE) and (
            (state == "held" or why.limit == "parent") and self.look.context.is_delivering(campaign)
        )
        if not endings.has_run_out(campaign):
            why = _with_trouble(why, campaign, delivery, is_held=state == "held" and delivers)
        end = "" if is_over else figures.forecast(self.look, queue, wait) or why.message
        if delivery.alarms and not is_over:
            end = "its destination does not take outputs"
        times = None if isinstance(end, str) else [self.look.now + it for it in end[1:]]
        unstarted = self._unstarted[queue.id]
        return CampaignStatus(
            **account.own_figures(self.look.catalog, campaign, delivery.owed),
            state="cancelled" if is_cancelled else state,
            pending=state if is_cancelled and not is_over else None,
            why=why,
            stalled_s=self.look.stalls.still_s(queue) if wait.stalled else None,
            finished_at=campaign.facts.finished_at if is_over or is_cancelled else None,
            forecast_at=times[0] if times else None,
            forecast_range=(times[1], times[2]) if times else None,
            no_forecast=end if isinstance(end, str) else "",
            delivers=delivers,
            ready=queue.ready_tasks() + unstarted,
            running=len(queue.runs) - unstarted,
            buffer_bytes=figures.buffer_bytes(queue),
            tasks_per_s=0.0 if wait.stalled else figures.tasks_per_s(queue),
            uncollected=delivery.uncollected,
            outputs_lost=replicas.lost(queue.id),
            outputs_out_of_reach=replicas.out_of_reach(queue.id),
            outputs_degraded=replicas.degraded(queue.id, self._doubted),
            outputs_unspread=replicas.unspread(queue.id),
        )

    def _with_all_that_remains(self, queue: TaskQueue, delivery: DeliveryReport) -> Wait:
        """Return its wait, or else a block that only its own row shows."""
        campaign, wait, catalog = queue.campaign, self.waits[queue], self.look.catalog
        name, has_run_out = campaign.name, endings.has_run_out(campaign)
        owing = (catalog.campaign(it).root.supplies for it in catalog.site.follow_ups_owed)
        block = endings.hold(campaign)
        is_unsure = wait.state != "held" and standing.under_review(catalog, campaign)
        if not block and has_run_out and is_unsure:
            block = kinds.REDO_PENDING(name, what="which of its outputs stand")
        elif not block and has_run_out and delivery.left and not campaign.facts.on_trial:
            kind = kinds.DELIVERY_LATE if delivery.alarms else kinds.DELIVERING
            kind = kinds.DELIVERY_REFUSED if delivery.is_refused else kind
            block = kind(name, left=delivery.trouble or delivery.left, cures=delivery.cures)
        elif not block and wait.state == "held" and campaign in owing:
            block = kinds.REDO_PENDING(name, what="the redo of its shared files")
        elif campaign.root in self.look.context.backed_up and wait.block.kind.limit in _MILD:
            return (
                wait if has_run_out else replace(wait, block=outputs.undelivered(queue), causes={})
            )
        return Wait(block, block.state) if block else wait

    def _complete(self, campaign: Campaign, row: CampaignStatus) -> None:
        """Add what follows from the rows of its parent and its redos."""
        replicas = self._engine.outputs
        if step := campaign.step:
            account.add_parent(campaign, step, row, parent := self.by_id[step.parent.id])
            _follow_forecast(row, parent)
        elif campaign is campaign.root and len(campaign.family) > 1:
            members = [self.by_id[member.id] for member in campaign.family]
            going = [member for member in members if not member.ended]
            lead = min(going, key=_lateness, default=row)
            account.add_redos(
                row, members[1:], gives_up=row.state == "cancelled" and lead is not row
            )
            if going:
                _follow_redos(row, going, lead)
            else:
                row.finished_at = max(member.finished_at or 0 for member in members)
        # Nobody is told how a campaign has ended until its outputs are found, or are lost.
        row.seeking = bool(
            row.outputs_out_of_reach or (row.outputs_degraded and replicas.seeking())
        )
        if row.delivered and campaign is campaign.root:
            row.unmatched_routes = unmatched_routes(campaign)
        patterns = " or ".join(map(repr, row.unmatched_routes[:MAX_PATTERNS_SHOWN]))
        flaw = self._flaw(campaign, row) if row.ended else None
        if patterns and row.ended and not flaw and row.committed == row.tasks:
            row.why = kinds.ROUTES_UNMATCHED(row.name, patterns=patterns).why()
            return
        row.why = flaw.why() if flaw else row.why
        if row.left_out and row.tasks:
            row.why = _noting(row.why, _LEFT_OUT.format(count(row.left_out, "output")))
        if patterns:
            row.why = _noting(
                row.why, f"so far, no delivered file matches {patterns} in its routes"
            )

    def _flaw(self, campaign: Campaign, row: CampaignStatus) -> Block | None:
        """Return what is amiss with the outputs of a campaign that has ended."""
        if row.outputs_out_of_reach:
            awaited = self._engine.outputs.awaited()
            return kinds.OUT_OF_REACH(row.name, outputs=row.outputs_out_of_reach, awaited=awaited)
        if row.outdated:
            alarm = outdated.alarm(self.look.catalog, campaign, row.outdated)
            return endings.from_alarm(kinds.OUTDATED, alarm)
        if not campaign.step:
            return endings.left_undone(campaign) if row.redos else None
        parent = self.by_id[campaign.step.parent.id]
        if row.state != "done" or (row.tasks and not row.inputs_missing):
            return None
        if len(dropped_out(campaign)):
            return kinds.DROPPED_OUT(row.name, cause=steps.lack_of_inputs(campaign))
        kind = kinds.INPUTS_MISSING if row.inputs_missing else kinds.NOTHING_MATCHED
        kind = kinds.PARENT_CANCELLED if parent.reads and parent.state == "cancelled" else kind
        return kind(row.name, tasks=row.inputs_missing, parent=parent.name)


def _with_trouble(why: Why, campaign: Campaign, delivery: DeliveryReport, *, is_held: bool) -> Why:
    """Return the reason of a campaign that has tasks left, with any trouble at its destination."""
    if is_held:
        return _noting(why, delivery.trouble or delivery.left, why.commands + delivery.cures)
    if not delivery.alarms:
        return why
    if why.limit == "outputs" and campaign.destination and campaign.destination.drop:
        return _noting(why, delivery.trouble, delivery.cures + why.commands)
    failing = kinds.DELIVERY_FAILS(campaign.name, left=delivery.trouble, cures=delivery.cures)
    return failing.why() if why.limit in _MILD else why


def _noting(why: Why, note: str, commands: list[str] | None = None) -> Why:
    message = f"{why.message}; {note}"
    return msgspec.structs.replace(why, message=message, commands=commands or why.commands)


def _follow_forecast(row: CampaignStatus, parent: CampaignStatus) -> None:
    """A step that is still forming cannot end before its parent."""
    if not row.forming or row.forecast_at is None:
        return
    if parent.forecast_at is None:
        _drop_forecast(row, f"the end of {parent.name} is not known")
    else:
        _end_after(row, parent, row.mean_task_s or 0)


def _end_after(row: CampaignStatus, other: CampaignStatus, later_s: float = 0) -> None:
    own, theirs = ((it.forecast_at or 0, *(it.forecast_range or (0, 0))) for it in (row, other))
    at, earliest, latest = (max(one, two + later_s) for one, two in zip(own, theirs, strict=True))
    row.forecast_at, row.forecast_range = at, (earliest, latest)


def _drop_forecast(row: CampaignStatus, reason: str) -> None:
    row.forecast_at, row.forecast_range, row.no_forecast = None, None, reason


def _follow_redos(row: CampaignStatus, going: list[CampaignStatus], lead: CampaignStatus) -> None:
    """A campaign is as far as its unfinished members, and is `held` only once all of them are."""
    row.finished_at = None
    if unknown := next((it for it in (lead, *going) if it.forecast_at is None), None):
        whose = "" if unknown is row else f"in its redo {unknown.name}, "
        _drop_forecast(row, whose + unknown.no_forecast)
    else:
        for member in going:
            _end_after(row, member)
    if lead is not row:
        row.state, row.pending, row.stalled_s = lead.pending or lead.state, None, lead.stalled_s
        message = f"in its redo {lead.name}, {lead.why.message}"
        row.why = msgspec.structs.replace(lead.why, message=message)


def _lateness(member: CampaignStatus) -> tuple[bool, ...]:
    state = member.pending or member.state
    return state == "idle", state == "held", member.why.limit == "approval", bool(member.pending)
