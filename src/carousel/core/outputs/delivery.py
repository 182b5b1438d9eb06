"""Delivers committed outputs to their campaigns' destinations, and drops them if asked to.

The leader only gives orders and records the answers: the storage nodes move the bytes. What is
owed is derived from the catalog, so a new leader needs nothing from the old one.
"""

import shlex
from collections import defaultdict

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.outputs import verdicts
from carousel.core.outputs.needs import Need, Needs
from carousel.core.outputs.replacing import Turns, stale_at
from carousel.core.outputs.room import (
    UNDELIVERED_FRACTION,
    WITH_REFUSED_FRACTION,
    fills_its_part,
    mean_bytes,
)
from carousel.core.outputs.route import Route
from carousel.core.peers.node import LiveNode
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus, Why
from carousel.protocol.storage import OutputKey, OutputsDelivered
from carousel.units import count

_MILD = ("none", "drives", "slots", "buffer")  # limits that trouble with a destination goes before


class Deliveries:
    def __init__(self, context: Context, needs: Needs) -> None:
        self._context, self._needs = context, needs
        self._routes: dict[int, Route] = {}  # by campaign
        # With those of earlier destinations, while a node may still be at work for them.
        self._former: list[Route] = []
        self._stirred: dict[Route, None] = {}
        self._turns = Turns()
        self._owing: set[Route] = set()  # with `drop`, and perhaps with outputs to deliver
        for campaign in context.catalog.campaigns:
            self._open(campaign, guarding=False)

    def _open(self, campaign: Campaign, guarding: bool = True) -> None:
        self._former = [route for route in self._former if route.busy]
        if former := self._routes.pop(campaign.id, None):
            former.close()
            self._former.append(former)
        if destination := campaign.destination:
            for route in (*self._routes.values(), *self._former) if guarding else ():
                route.guard()
            self._routes[campaign.id] = Route(
                self._context,
                self._needs,
                campaign,
                destination,
                self._stir,
                self._overtaking,
                self._turns,
            )
            if former:
                former.hand_over(self._routes[campaign.id])

    def _stir(self, route: Route) -> None:
        self._stirred[route] = None

    def _overtaking(self, route: Route) -> bool:
        """Whether a node is still writing outputs that those of this route may supersede.
        One that is overdue is not waited for, but told to stop.
        """
        mine = route.campaign
        earlier = [
            other
            for other in (*self._routes.values(), *self._former)
            if other.campaign.id <= mine.id and other.campaign.root is mine.root
        ]
        for other in earlier:
            other.lapse_superseded()
        return any(other.carries_superseded for other in earlier)

    def applied(self, record: r.Record) -> None:
        routes, campaigns = self._routes, self._context.catalog.campaigns
        if isinstance(record, r.Committed):
            for result in record.results if routes else ():
                if route := routes.get(result.campaign):
                    route.committed(result)
        elif isinstance(record, r.Declared):
            self._open(campaigns[-1])
        elif isinstance(record, r.DestinationChanged):
            self._open(campaigns[record.campaign])
        elif isinstance(record, r.OutputsAccepted):
            for route in [route for route in routes.values() if route.withheld]:
                self._open(route.campaign)
        elif isinstance(record, r.FolderNamed):
            for route in (*routes.values(), *self._former):
                route.named(campaigns[record.campaign].root, record.place)
        elif isinstance(record, r.Growing):
            for route in routes.values():
                route.review_soon()
        elif routes:
            for campaign, tasks in r.tasks_of(record):
                if route := routes.get(campaign):
                    route.changed(record, tasks)

    def answered(self, node: LiveNode, answer: OutputsDelivered) -> None:
        for route in [*self._routes.values(), *self._former]:
            late = route.overdue_in(node, answer.token)
            route.answered(node, answer)
            if late:
                self.wrote_late(late)

    def wrote_late(self, keys: list[OutputKey]) -> None:
        """No redo has waited for these writes, so they may have brought its removed files back."""
        for found in verdicts.of_keys(self._context.catalog, keys):
            member, versions = found.campaign, found.campaign.root.versions
            rows = found.tasks[found.won() & (member.state[found.tasks] == r.TaskState.SUPERSEDED)]
            for heir, _, its in versions.locate(versions.keys(member, rows)) if len(rows) else ():
                if route := self._routes.get(heir.id):
                    route.remove_again(its)

    def sweep_soon(self) -> None:
        for route in self._routes.values():
            route.sweep_soon()

    def gone(self, node: LiveNode) -> None:
        for route in (*self._routes.values(), *self._former):
            route.gone(node)

    def advance(self) -> None:
        stirred, self._stirred = self._stirred, {}
        for route in stirred:
            route.advance()
            if route.destination.drop:
                self._owing.add(route)
        if self._owing:
            self._review_backlogs()
        if self._stirred:
            self._context.wake(self._context.now)

    def _review_backlogs(self) -> None:
        context, waiting = self._context, defaultdict[Campaign, float](float)
        refused = waiting.copy()
        self._owing = {
            route
            for route in self._owing
            if route.owed and self._routes.get(route.campaign.id) is route
        }
        for route in self._owing:
            gone = self._needs.count(route.campaign.id, Need.STRANDED, Need.LOST)
            root, each_bytes = route.campaign.root, mean_bytes(route.campaign)
            waiting[root] += max(route.owed - gone, 0) * each_bytes
            if route.refused and stale_at(route.campaign, route.destination):
                refused[root] += route.refused * each_bytes  # only its other tasks may free those
        backed_up = {
            root
            for root, its in waiting.items()
            if fills_its_part(context, its - refused[root], UNDELIVERED_FRACTION)
            or fills_its_part(context, its, WITH_REFUSED_FRACTION)
        }
        if backed_up != context.backed_up:
            context.backed_up = backed_up
            context.wake(context.now)

    def retry(self, campaign: Campaign) -> int:
        """Try the refused outputs again now, and count them."""
        return sum(self._routes[c.id].retry() for c in campaign.family if c.id in self._routes)

    def seek_again(self, campaign: Campaign) -> int:
        """Look for its lost outputs at the destination once more, and count them."""
        return sum(self._routes[c.id].seek_again() for c in campaign.family if c.id in self._routes)

    def is_seeking(self, campaign: Campaign) -> bool:
        """Say whether its destination has yet to be read for outputs that the nodes lack."""
        return campaign.id in self._routes and self._routes[campaign.id].unsought() > 0

    def end_alarms(self, campaign: Campaign) -> bool:
        """Those of files that were spared. False if there is none."""
        routes = [self._routes[c.id] for c in campaign.family if c.id in self._routes]
        return sum(route.forget_spared() for route in routes) > 0

    def owed(self, campaign: Campaign) -> int:
        route = self._routes.get(campaign.id)
        return route.owed if route else 0

    def alarms(self) -> list[Alarm]:
        routes = self._routes.values()
        spared = [_spared(route) for route in routes if route.spared_for]
        return [alarm for route in routes for alarm in _alarms(route)] + spared

    def describe(self, status: CampaignStatus) -> None:
        """A campaign has not ended while its destination lacks an output that is not lost."""
        route = self._routes.get(self._context.catalog.campaign_ids[status.name])
        if route is None:
            return
        status.undelivered, alarms = route.owed, _alarms(route)
        gone, refused_and_gone = route.without_a_copy(Need.LOST)
        stranded, refused_and_stranded = route.without_a_copy(Need.STRANDED)
        sendable = route.owed - gone + (gone and route.unsought())
        trouble = "; ".join(alarm.message for alarm in alarms)
        cures = list(dict.fromkeys(command for alarm in alarms for command in alarm.commands))
        if status.ended and sendable:
            held = route.refused - refused_and_gone - refused_and_stranded >= sendable
            held &= not route.paths_freed
            left = f"{count(sendable, 'output')} still to deliver to {route.destination.url}"
            if stranded:
                left += f", {stranded:,} of them only on storage nodes that are written off"
            why = Why(
                limit="delivery" if alarms else "none",
                message=trouble or left + route.waits_for(),
                commands=cures,
                blocked=held,
            )
            status.keep_open("held" if held else "delivering", why)
        elif route.campaign.root in self._context.backed_up and status.why.limit in _MILD:
            message = (
                f"its outputs fill their part of the output area until {route.destination.url} "
                "has them" + f"; {trouble}" * bool(alarms)
            )
            status.why = Why(limit="outputs", message=message, commands=cures)
        elif alarms and status.why.limit == "outputs" and route.destination.drop:
            status.why.message += f"; {trouble}"
            status.why.commands = cures + status.why.commands
        elif alarms and status.why.limit in _MILD:
            status.why = Why(limit="delivery", message=trouble, commands=cures)
        if alarms and not status.ended:
            status.forecast_at, status.no_forecast = None, "its destination does not take outputs"


def _spared(route: Route) -> Alarm:
    name, sharers = route.campaign.name, sorted(route.spared_for.items())
    others = ", ".join(other for other, by_mark in sharers if by_mark)
    beside = ", ".join(other for other, by_mark in sharers if not by_mark)
    beside = f", as {beside} may have" * bool(beside)
    message = (
        f"{name} leaves superseded files at {route.destination.url}, since other outputs have the "
        f"same. The folder of {others} has its mark, and so counts as the same folder. If it is "
        "only a copy, you may remove those files, but keep any that another campaign delivered "
        f"there too{beside}: it may have no other. `retry` ends this alarm"
    )
    return Alarm("redo_unfinished", name, message, (f"carousel retry {name}",))


def _alarms(route: Route) -> list[Alarm]:
    name, url = route.campaign.name, route.destination.url
    amend, alarms = f"carousel amend {shlex.quote(name)}", []
    refused = route.refused and route.refused - route.without_a_copy(Need.STRANDED, Need.LOST)[1]
    if refused and route.refusal:
        task, refusal = route.refusal
        message = (
            f"{count(refused, 'output')} of {name} cannot be delivered to {url}, and "
            f"will stay on the nodes. For task {task}, {refusal.cause}"
        )
        if refusal.superseded:
            cures = [f"{amend} --replace-superseded"]
        else:
            message += ". Move it away, or give each task paths of its own"
            cures = [f"carousel retry {name}"]
        in_place = refusal.superseded and route.campaign.step
        path = "{campaign}/{task}/{attempt}/{file}" if in_place else "{campaign}/{task}/{file}"
        cures += [f"{amend} --destination-path '{path}'"] * (path != route.destination.path)
        alarms.append(
            Alarm("delivery_refused", name, message, (*cures, f"{amend} --no-destination"))
        )
    if outage := route.outage():
        message = f"deliveries of {name} to {url} fail, and are being tried again ({outage})"
        ways_out = f"{amend} --destination URL", f"{amend} --no-destination"
        alarms.append(Alarm("delivery_failing", name, message, ways_out))
    return alarms
