"""Delivers committed outputs to their campaigns' destinations, and drops them if asked to.

A path at a destination is written once: delivery only creates, and only `collect` removes. The
leader gives orders and records the answers, and the storage nodes move the bytes. What is owed is
derived from the catalog, so a new leader needs nothing from the old one.

Each campaign with a destination has a `Courier`, for its files, and a `Clerk`, for what becomes of
them later. Both write to the manifests through the `Outlet` of the campaign's family there.
A `Lookout` looks for its files before anything is removed on the strength of their delivery.
A `ReadBack` fetches dropped outputs for the `Holds` of a `collect`.
"""

import shlex
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from carousel.core.catalog import mentions
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.succession import unvouched
from carousel.core.context import Context, Heard
from carousel.core.outputs import replacement
from carousel.core.outputs.clerk import Clerk
from carousel.core.outputs.courier import COLLECTED, Courier
from carousel.core.outputs.holds import Holds
from carousel.core.outputs.lookout import Lookout
from carousel.core.outputs.needs import Need, Needs, Tasks
from carousel.core.outputs.order_runner import Listeners
from carousel.core.outputs.outlet import Outlet
from carousel.core.outputs.owed import flagged
from carousel.core.outputs.read_back import ReadBack
from carousel.core.outputs.readings import Reading
from carousel.core.outputs.redirect import may_make_intermediates
from carousel.core.outputs.reserves import Reserves
from carousel.core.outputs.room import UNDELIVERED_FRACTION, fills_its_part
from carousel.core.outputs.two_copies import Ask, TwoCopies
from carousel.core.peers.node import LiveNode
from carousel.errors import BadInput
from carousel.protocol.alarms import Alarm
from carousel.protocol.delivery import ManifestPage, OrderDone, OutputsDelivered
from carousel.protocol.location import place_of
from carousel.units import count, duration

OWN_PATHS = "{campaign}/{task}/{output_id}/{file}"
REVIEW_EVERY_S = 1.0  # all backlogs are weighed so often, since other outputs come and go

_Part = Courier | Clerk | Lookout | Outlet | Reading


class DeliveryReport(NamedTuple):
    owed: int = 0  # outputs
    uncollected: int = 0
    left: str = ""  # what has yet to happen at the destination
    is_refused: bool = False  # all of that is up to the owner
    alarms: Sequence[Alarm] = ()

    @property
    def trouble(self) -> str:
        return "; ".join(alarm.message for alarm in self.alarms)

    @property
    def cures(self) -> list[str]:
        return list(dict.fromkeys(command for alarm in self.alarms for command in alarm.commands))


class Deliveries:
    def __init__(self, context: Context, needs: Needs, ask: Ask) -> None:
        self._context, self._needs = context, needs
        self._couriers: dict[int, Courier] = {}  # these three by campaign
        self._clerks: dict[int, Clerk] = {}
        self._lookouts: dict[int, Lookout] = {}
        self._read_backs: dict[int, ReadBack] = {}  # likewise, from the first that is needed
        self._outlets: dict[tuple[int, str], Outlet] = {}  # by root and place
        self._readings: list[Reading] = []
        self._listeners: Listeners = {}
        self._stirred: dict[_Part, None] = {}
        self._owing: set[Campaign] = set()  # roots with `drop` whose outputs wait to be delivered
        self._review_at = context.now
        self._sealed: dict[Campaign, None] = {}  # their parts go once those have nothing in hand
        catalog, context.look_for_files = context.catalog, self._look_for_files
        context.is_delivering, context.is_refused = self._is_delivering, self._is_refused
        catalog.sealing.listen(Deliveries, self._sealed.setdefault)
        used = [c for c in catalog.unsealed() if c.facts.folder_mark]
        self._unknown_mounts = {c.place for c in used if not c.root.facts.mount_known}
        self._unknown_mounts -= {c.place for c in used if c.root.facts.mount_known}
        self._unknown_mounts -= {place for place, _ in catalog.sealing.folders}
        copies = partial(TwoCopies, context, needs, ask, self._read_back)
        self.holds = Holds(context, self._listeners, copies, self._outlet)
        for campaign in catalog.unsealed():
            self._open(campaign)
        replacement.resume(context)
        self._reserves = Reserves(context, self._listeners)

    def _reopen(self, campaign: Campaign) -> None:
        """It may have been sealed, and then has no parts."""
        if campaign.destination and campaign.id not in self._couriers:
            self._open(campaign)

    def _let_go(self, campaign: Campaign) -> bool:
        """Do without a sealed campaign's parts, as a new leader would, unless they are at work."""
        places = {(campaign.id, place_of(there.url)) for there in campaign.destinations}
        outlets = [self._outlets[key] for key in places if key in self._outlets]
        clerk = self._clerks.get(campaign.id)
        busy = clerk and not (clerk.idle and self._lookouts[campaign.id].idle)
        if busy or not all(it.idle for it in outlets):
            return False
        if clerk:
            self._couriers.pop(campaign.id).close()
            self._clerks.pop(campaign.id).close()
            del self._lookouts[campaign.id]
        for key in places:
            self._outlets.pop(key, None)
        return True

    def _open(self, campaign: Campaign) -> None:
        context, listeners, number = self._context, self._listeners, campaign.id
        if former := self._couriers.pop(number, None):
            former.close()
            self._clerks.pop(number).close()
            self._lookouts.pop(number).close()
            self._stir(former)
        if read_back := self._read_backs.pop(number, None):
            read_back.close()
        if destination := campaign.destination:
            outlet = self._outlet(campaign.root, destination.url)
            courier = Courier(context, listeners, self._needs, campaign, outlet, self._stir)
            clerk = Clerk(context, listeners, campaign, outlet, self.holds, self._stir)
            self._couriers[number], self._clerks[number] = courier, clerk
            self._lookouts[number] = Lookout(context, listeners, campaign, outlet, self._stir)
            outlet.users += [courier.stir, clerk.look_again]
            self._stir(outlet)

    def _outlet(self, root: Campaign, url: str) -> Outlet:
        if (key := (root.id, place_of(url))) not in self._outlets:
            where = root, url, self._unknown_mounts
            self._outlets[key] = Outlet(self._context, self._listeners, *where, self._stir)
        return self._outlets[key]

    def _stir(self, part: _Part) -> None:
        self._stirred[part] = None

    def _look_for_files(
        self, campaign: Campaign, tasks: Tasks, then: Heard, anywhere: bool = False
    ) -> None:
        self._reopen(campaign)
        self._sealed[campaign] = None
        self._lookouts[campaign.id].look(tasks, then, anywhere)
        self._context.wake(self._context.now)

    def _read_back(self, campaign: Campaign, tasks: Tasks, then: Heard) -> None:
        if campaign.id not in self._read_backs:
            outlet = self._couriers[campaign.id].outlet
            self._read_backs[campaign.id] = ReadBack(
                self._context, self._listeners, campaign, outlet, self._stir, self._needs
            )
        self._read_backs[campaign.id].look(tasks, then, anywhere=True)
        self._context.wake(self._context.now)

    def applied(self, record: r.Record) -> None:
        couriers, campaigns = self._couriers, self._context.catalog.campaigns
        if isinstance(number := getattr(record, "campaign", None), int):
            self._reopen(campaigns[number])
        if isinstance(record, r.Committed):
            for result in record.results if couriers else ():
                if courier := couriers.get(result.campaign):
                    courier.committed(result, record.at)
        elif isinstance(record, r.Declared):
            self._open(new := campaigns[-1])
            self._reopen(new.step.parent if new.step else new.root)
        elif isinstance(record, r.DestinationChanged | r.FolderReplaced):
            self._open(campaigns[record.campaign])
        elif isinstance(record, r.OutputsAccepted | r.ManifestsRead | r.RedoForgotten | r.Approved):
            for member in _with_all_made_from(campaigns[record.campaign]):
                if member.id in couriers:
                    couriers[member.id].review_hold()
                    self._stir(couriers[member.id].outlet)
                    self._clerks[member.id].look_again()
        elif isinstance(record, r.Manifested | r.PathsRemoved):
            for member in campaigns[record.campaign].family:
                if member.id in couriers:
                    self._stir(self._clerks[member.id])
        elif couriers:
            for campaign, tasks in mentions.tasks_of(record):
                if courier := couriers.get(campaign):
                    courier.changed(record, tasks)
                    self._clerks[campaign].changed(record)

    def answered(self, answer: OutputsDelivered | OrderDone) -> None:
        if listener := self._listeners.get(answer.token):
            listener(answer)

    def sweep_soon(self) -> None:
        for courier in self._couriers.values():
            courier.sweep_soon()

    def gone(self, node: LiveNode) -> None:
        for courier in self._couriers.values():
            courier.senders.gone(node.facts.id)
        for number, clerk in list(self._clerks.items()):
            clerk.runner.gone(node)
            self._lookouts[number].runner.gone(node)
        parts: list[Outlet | Reading | ReadBack] = [*self._outlets.values(), *self._readings]
        for part in (*parts, *self._read_backs.values()):
            part.runner.gone(node)
        self.holds.gone(node)

    def read(
        self, request: int, root: Campaign, since: str, take: Callable[[ManifestPage], None]
    ) -> None:
        """Hand over a page of the family's manifests, and then answer the request."""
        urls = [there.url for member in root.family for there in member.destinations]
        if not urls:
            refusal = BadInput(f"{root.name} has no destination, and so no manifests there")
            self._context.ready.replies.append((request, refusal))
            return
        outlets, self._sealed[root] = [self._outlet(root, url) for url in urls], None
        reading = Reading(
            self._context, self._listeners, root, outlets, request, since, take, self._stir
        )
        self._readings = [*(it for it in self._readings if not it.ended), reading]
        self._stir(reading)

    def advance(self) -> None:
        context, (stirred, self._stirred) = self._context, (self._stirred, {})
        for part in stirred:
            part.advance()
        roots = {it.campaign.root for it in stirred if isinstance(it, Courier)}
        if self._owing and context.now >= self._review_at:
            self._review_at, roots = context.now + REVIEW_EVERY_S, roots | self._owing
        for root in roots:
            self._review_backlog(root)
        for campaign in list(self._sealed):
            if not (campaign.sealed and self._outlets) or self._let_go(campaign):
                del self._sealed[campaign]
        if context.backed_up:
            context.wake(self._review_at)
        if self._stirred:
            context.wake(context.now)

    def _review_backlog(self, root: Campaign) -> None:
        context, waiting_bytes = self._context, 0.0
        for courier in self._of_family(root):
            if courier.destination.drop and courier.owed:
                gone = self._needs.count(courier.campaign.id, Need.STRANDED, Need.MISSING)
                waiting_bytes += max(courier.owed - gone, 0) * courier.campaign.mean_output_bytes
        (self._owing.add if waiting_bytes else self._owing.discard)(root)
        full = waiting_bytes > 0 and fills_its_part(context, waiting_bytes, UNDELIVERED_FRACTION)
        if full != (root in context.backed_up):
            context.backed_up = context.backed_up ^ {root}
            context.wake(context.now)
            for courier in self._of_family(root):
                self._stir(courier.outlet)

    def _of_family(self, campaign: Campaign) -> list[Courier]:
        return [self._couriers[c.id] for c in campaign.family if c.id in self._couriers]

    def retry(self, campaign: Campaign) -> int:
        """Try the refused outputs again now, and count them."""
        return sum(courier.retry() for courier in self._of_family(campaign))

    def seek_again(self, campaign: Campaign) -> int:
        """Look for its lost outputs at the destination once more, and count them."""
        return sum(courier.seek_again() for courier in self._of_family(campaign))

    def is_seeking(self, campaign: Campaign) -> bool:
        """Tell whether the destination may yet show outputs of which no node has a copy."""
        courier = self._couriers.get(campaign.id)
        return courier is not None and (unvouched(campaign) or courier.unsought() > 0)

    def owed(self, campaign: Campaign) -> int:
        courier = self._couriers.get(campaign.id)
        return courier.owed if courier else 0

    def _is_delivering(self, campaign: Campaign) -> bool:
        if not self.owed(campaign):
            return False
        left, held = self._left(self._couriers[campaign.id])
        return bool(left) and not held

    def _is_refused(self, campaign: Campaign) -> bool:
        return self.owed(campaign) > 0 and self._left(self._couriers[campaign.id])[1]

    def is_behind(self, campaign: Campaign) -> bool:
        """Tell whether something has yet to happen at the campaign's destination."""
        courier = self._couriers.get(campaign.id)
        return courier is not None and bool(self._left(courier)[0])

    def alarms(self, campaigns: Iterable[int] | None = None) -> list[Alarm]:
        """Return the alarms of these campaigns, or of all."""
        couriers = map(self._couriers.get, self._couriers if campaigns is None else campaigns)
        return [alarm for courier in couriers if courier for alarm in self._alarms(courier)]

    def removal_alarms(self) -> Iterator[Alarm]:
        """Yield the alarms of removals at former places. A campaign has one alarm of a kind."""
        for alarm in self.holds.alarms():
            own = self.alarms([self._context.catalog.campaign_ids[alarm.subject]])
            if all(it.kind != alarm.kind for it in own):
                yield alarm

    def report(self, campaign: Campaign) -> DeliveryReport:
        uncollected = 0
        if decided := campaign.being_removed():  # its clerk counts those that are still doomed
            uncollected = int((~flagged(campaign, np.unique(decided), TaskFlag.DOOMED)).sum())
        if (courier := self._couriers.get(campaign.id)) is None:
            return DeliveryReport(uncollected=uncollected)
        if campaign.facts.collects:
            uncollected += self._clerks[campaign.id].left(TaskFlag.DOOMED)
        return DeliveryReport(
            courier.owed, uncollected, *self._left(courier), self._alarms(courier)
        )

    def _left(self, courier: Courier) -> tuple[str, bool]:
        """Say what has yet to happen at the destination, and whether that is up to the owner."""
        context, campaign, url = self._context, courier.campaign, courier.destination.url
        if campaign.manifests_unread:
            return f"after the restore, its manifests at {url} have yet to be read", False
        if campaign.on_trial and courier.owed:
            outputs = count(courier.owed, "output")
            return f"{outputs} will go to {url} after `carousel approve {campaign.root.name}`", True
        gone, refused_and_gone = courier.without_a_copy(Need.MISSING)
        stranded, refused_and_stranded = courier.without_a_copy(Need.STRANDED)
        if not (sendable := courier.owed - gone + (gone and courier.unsought())):
            untold = self._clerks[campaign.id].left()
            left = f"{count(untold, 'output')} still to list as superseded at {url}, or to collect"
            if not untold and (unseen := self.holds.unseen(campaign)):
                return f"{count(unseen, 'output')} still to see at {url} after a `collect`", False
            return left * bool(untold), False
        urls = " and ".join(courier.destination.urls)
        left = f"{count(sendable, 'output')} still to deliver to {urls}"
        if archiving := courier.archiving.count():
            left += f", of which {archiving:,} wait there for the site to put them on tape"
        if stranded:
            left += f", {stranded:,} of them only on storage nodes that are written off"
        if (sent_at := courier.senders.first_sent_at()) is not None:
            left += f"; the oldest order went out {duration(context.now - sent_at)} ago"
        elif away := ", ".join(node.facts.name for node in context.nodes if node.away):
            left += f"; storage nodes that are away: {away}"
        return left, courier.refused - refused_and_gone - refused_and_stranded >= sendable

    def _alarms(self, courier: Courier) -> list[Alarm]:
        name, url = courier.campaign.name, courier.destination.url
        amend, alarms = f"carousel amend {shlex.quote(name)}", []
        give_up = () if may_make_intermediates(courier.campaign) else (f"{amend} --no-destination",)
        refused = courier.refused
        if refused and (
            refused := refused - courier.without_a_copy(Need.STRANDED, Need.MISSING)[1]
        ):
            task, cause = courier.refusal
            message = (
                f"{count(refused, 'output')} of {name} cannot be delivered to {url}, and "
                f"will stay on the nodes. For task {task}, {cause}"
            )
            if cause == COLLECTED:
                cures = [f"carousel redo {name} --name NEW --task {shlex.quote(task)}"]
            else:
                message += ". Move it away, or give each output paths of its own"
                cures = [f"carousel retry {name}", f"{amend} --destination-path '{OWN_PATHS}'"]
                del cures[1 + (courier.destination.path != OWN_PATHS) :]
            alarms.append(Alarm("delivery_refused", name, message, (*cures, *give_up)))
        ways_out = f"{amend} --destination URL", *give_up
        if outage := self._outage(courier):
            message = f"deliveries of {name} to {url} fail, and are being tried again ({outage})"
            alarms.append(Alarm("delivery_failing", name, message, ways_out))
        elif outage := (
            self._lookouts[courier.campaign.id].outage or self.holds.look_outage(courier.campaign)
        ):
            message = (
                f"the nodes keep what {name} has delivered, until its files are seen ({outage})"
            )
            alarms.append(Alarm("delivery_failing", name, message, ways_out))
        if overdue := courier.archiving.overdue():
            message = (
                f"{' or '.join(courier.destination.tape_urls)} has had the output of task "
                f"{courier.campaign.tasks.names[overdue[0]]} of {name} for {duration(overdue[1])}, "
                "and has not put it on tape. Ask the site whether it archives that folder"
            )
            alarms.append(Alarm("delivery_not_archived", name, message))
        return alarms

    def _outage(self, courier: Courier) -> str:
        """An outage counts only while some work of the campaign waits for its end."""
        clerk, shared = self._clerks[courier.campaign.id], courier.outlet.runner.outage
        if courier.owed and (own := courier.senders.outage() or courier.ledger_trouble or shared):
            return own
        if shared and courier.campaign.manifests_unread:
            return shared
        outage = clerk.outage or shared
        return outage if outage and clerk.left() else ""


def _with_all_made_from(root: Campaign) -> Iterator[Campaign]:
    yield from root.family
    for step in filter(None, (*root.readers, root.supplies)):
        yield from _with_all_made_from(step)
