"""Delivers committed outputs to their campaigns' destinations, and drops them if asked to.

A path at a destination is written once: delivery only creates, and only `collect` removes. The
leader gives orders and records the answers, and the storage nodes move the bytes. What is owed is
derived from the catalog, so a new leader needs nothing from the old one.

Each campaign with a destination has a `DeliveryQueue`, for its files, and a `RetractionWorker`, for
what becomes of them later. Both write to the manifests through the `ManifestWriter` of the
campaign's family there.
A `DeliveryVerifier` looks for its files before anything is removed on the strength of their
delivery.
A `ReadBack` fetches dropped outputs for the `Holds` of a `collect`.
"""

import shlex
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from carousel.common.units import count, duration
from carousel.core.catalog import mentions
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.succession import unvouched
from carousel.core.context import Context, Heard
from carousel.core.outputs.delivery import replacement
from carousel.core.outputs.delivery.holds import Holds
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners
from carousel.core.outputs.delivery.owed import flagged
from carousel.core.outputs.delivery.queue import COLLECTED, DeliveryQueue
from carousel.core.outputs.delivery.read_back import ReadBack
from carousel.core.outputs.delivery.readings import Reading
from carousel.core.outputs.delivery.redirect import may_make_intermediates
from carousel.core.outputs.delivery.reserves import Reserves
from carousel.core.outputs.delivery.retractions import RetractionWorker
from carousel.core.outputs.delivery.two_copies import Ask, TwoCopies
from carousel.core.outputs.delivery.verifier import DeliveryVerifier
from carousel.core.outputs.replicas.needs import Need, Needs, Tasks
from carousel.core.outputs.room import UNDELIVERED_FRACTION, fills_its_part
from carousel.core.peers.node import LiveNode
from carousel.errors import BadInput
from carousel.protocol.alarms import Alarm
from carousel.protocol.delivery import ManifestPage, OrderDone, OutputsDelivered
from carousel.protocol.location import place_of

OWN_PATHS = "{campaign}/{task}/{output_id}/{file}"
REVIEW_EVERY_S = 1.0  # all backlogs are weighed so often, since other outputs come and go

_Part = DeliveryQueue | RetractionWorker | DeliveryVerifier | ManifestWriter | Reading
_HOLDS = (
    r.OutputsAccepted | r.ManifestsRead | r.RedoForgotten | r.Approved | r.ReviewEnded | r.TakenUp
)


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
        self._delivery_queues: dict[int, DeliveryQueue] = {}  # these three by campaign
        self._retractors: dict[int, RetractionWorker] = {}
        self._verifiers: dict[int, DeliveryVerifier] = {}
        self._read_backs: dict[int, ReadBack] = {}  # likewise, from the first that is needed
        self._writers: dict[tuple[int, str], ManifestWriter] = {}  # by root and place
        self._readings: list[Reading] = []
        self._listeners: Listeners = {}
        self._dirty: dict[_Part, None] = {}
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
        self.holds = Holds(context, self._listeners, copies, self._writer)
        for campaign in catalog.unsealed():
            self._open(campaign)
        replacement.resume(context)
        self._reserves = Reserves(context, self._listeners)

    def _reopen(self, campaign: Campaign) -> None:
        """It may have been sealed, and then has no parts."""
        if campaign.destination and campaign.id not in self._delivery_queues:
            self._open(campaign)

    def _let_go(self, campaign: Campaign) -> bool:
        """Do without a sealed campaign's parts, as a new leader would, unless they are at work."""
        places = {(campaign.id, place_of(there.url)) for there in campaign.destinations}
        writers = [self._writers[key] for key in places if key in self._writers]
        retractor = self._retractors.get(campaign.id)
        busy = retractor and not (retractor.idle and self._verifiers[campaign.id].idle)
        if busy or not all(it.idle for it in writers):
            return False
        if retractor:
            self._delivery_queues.pop(campaign.id).close()
            self._retractors.pop(campaign.id).close()
            del self._verifiers[campaign.id]
        for key in places:
            self._writers.pop(key, None)
        return True

    def _open(self, campaign: Campaign) -> None:
        context, listeners, number = self._context, self._listeners, campaign.id
        if former := self._delivery_queues.pop(number, None):
            former.close()
            self._retractors.pop(number).close()
            self._verifiers.pop(number).close()
            self._mark_dirty(former)
        if read_back := self._read_backs.pop(number, None):
            read_back.close()
        if destination := campaign.destination:
            writer = self._writer(campaign.root, destination.url)
            delivery_queue = DeliveryQueue(
                context, listeners, self._needs, campaign, writer, self._mark_dirty
            )
            retractor = RetractionWorker(
                context, listeners, campaign, writer, self.holds, self._mark_dirty
            )
            self._delivery_queues[number], self._retractors[number] = delivery_queue, retractor
            self._verifiers[number] = DeliveryVerifier(
                context, listeners, campaign, writer, self._mark_dirty
            )
            writer.users += [delivery_queue.mark_dirty, retractor.look_again]
            self._mark_dirty(writer)

    def _writer(self, root: Campaign, url: str) -> ManifestWriter:
        if (key := (root.id, place_of(url))) not in self._writers:
            where = root, url, self._unknown_mounts
            self._writers[key] = ManifestWriter(
                self._context, self._listeners, *where, self._mark_dirty
            )
        return self._writers[key]

    def _mark_dirty(self, part: _Part) -> None:
        self._dirty[part] = None

    def _look_for_files(
        self, campaign: Campaign, tasks: Tasks, then: Heard, anywhere: bool = False
    ) -> None:
        self._reopen(campaign)
        self._sealed[campaign] = None
        self._verifiers[campaign.id].look(tasks, then, anywhere)
        self._context.wake(self._context.now)

    def _read_back(self, campaign: Campaign, tasks: Tasks, then: Heard) -> None:
        if campaign.id not in self._read_backs:
            writer = self._delivery_queues[campaign.id].writer
            self._read_backs[campaign.id] = ReadBack(
                self._context, self._listeners, campaign, writer, self._mark_dirty, self._needs
            )
        self._read_backs[campaign.id].look(tasks, then, anywhere=True)
        self._context.wake(self._context.now)

    def applied(self, record: r.Record) -> None:
        delivery_queues, campaigns = self._delivery_queues, self._context.catalog.campaigns
        if isinstance(number := getattr(record, "campaign", None), int):
            self._reopen(campaigns[number])
        if isinstance(record, r.Committed):
            for result in record.results if delivery_queues else ():
                if delivery_queue := delivery_queues.get(result.campaign):
                    delivery_queue.committed(result, record.at)
        elif isinstance(record, r.Declared):
            self._open(new := campaigns[-1])
            self._reopen(new.step.parent if new.step else new.root)
        elif isinstance(record, r.DestinationChanged | r.FolderReplaced):
            self._open(campaigns[record.campaign])
        elif isinstance(record, r.OutputsReviewed):
            if record.campaign in delivery_queues:
                delivery_queues[record.campaign].flaws_changed()
        elif isinstance(record, _HOLDS):
            for member in with_all_made_from(campaigns[record.campaign]):
                if member.id in delivery_queues:
                    delivery_queues[member.id].review_hold()
                    self._mark_dirty(delivery_queues[member.id].writer)
                    self._retractors[member.id].look_again()
        elif isinstance(record, r.Manifested | r.PathsRemoved):
            for member in campaigns[record.campaign].family:
                if member.id in delivery_queues:
                    self._mark_dirty(self._retractors[member.id])
        elif delivery_queues:
            for campaign, tasks in mentions.tasks_of(record):
                if delivery_queue := delivery_queues.get(campaign):
                    delivery_queue.changed(record, tasks)
                    self._retractors[campaign].changed(record)

    def answered(self, answer: OutputsDelivered | OrderDone) -> None:
        if listener := self._listeners.get(answer.token):
            listener(answer)

    def sweep_soon(self) -> None:
        for delivery_queue in self._delivery_queues.values():
            delivery_queue.sweep_soon()

    def gone(self, node: LiveNode) -> None:
        for delivery_queue in self._delivery_queues.values():
            delivery_queue.senders.gone(node.facts.id)
        for number, retractor in list(self._retractors.items()):
            retractor.runner.gone(node)
            self._verifiers[number].runner.gone(node)
        parts: list[ManifestWriter | Reading | ReadBack] = [
            *self._writers.values(),
            *self._readings,
        ]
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
        writers, self._sealed[root] = [self._writer(root, url) for url in urls], None
        reading = Reading(
            self._context, self._listeners, root, writers, request, since, take, self._mark_dirty
        )
        self._readings = [*(it for it in self._readings if not it.ended), reading]
        self._mark_dirty(reading)

    def advance(self) -> None:
        context, (dirty, self._dirty) = self._context, (self._dirty, {})
        for part in dirty:
            part.advance()
        roots = {it.campaign.root for it in dirty if isinstance(it, DeliveryQueue)}
        if self._owing and context.now >= self._review_at:
            self._review_at, roots = context.now + REVIEW_EVERY_S, roots | self._owing
        for root in roots:
            self._review_backlog(root)
        for campaign in list(self._sealed):
            if not (campaign.sealed and self._writers) or self._let_go(campaign):
                del self._sealed[campaign]
        if context.backed_up:
            context.wake(self._review_at)
        if self._dirty:
            context.wake(context.now)

    def _review_backlog(self, root: Campaign) -> None:
        context, waiting_bytes = self._context, 0.0
        for delivery_queue in self._of_family(root):
            if delivery_queue.destination.drop and delivery_queue.owed:
                gone = self._needs.count(delivery_queue.campaign.id, Need.STRANDED, Need.MISSING)
                waiting_bytes += (
                    max(delivery_queue.owed - gone, 0) * delivery_queue.campaign.mean_output_bytes
                )
        (self._owing.add if waiting_bytes else self._owing.discard)(root)
        full = waiting_bytes > 0 and fills_its_part(context, waiting_bytes, UNDELIVERED_FRACTION)
        if full != (root in context.backed_up):
            context.backed_up = context.backed_up ^ {root}
            context.wake(context.now)
            for delivery_queue in self._of_family(root):
                self._mark_dirty(delivery_queue.writer)

    def _of_family(self, campaign: Campaign) -> list[DeliveryQueue]:
        return [
            self._delivery_queues[c.id] for c in campaign.family if c.id in self._delivery_queues
        ]

    def retry(self, campaign: Campaign) -> int:
        """Try the refused outputs again now, and count them."""
        return sum(delivery_queue.retry() for delivery_queue in self._of_family(campaign))

    def seek_again(self, campaign: Campaign) -> int:
        """Look for its lost outputs at the destination once more, and count them."""
        return sum(delivery_queue.seek_again() for delivery_queue in self._of_family(campaign))

    def is_seeking(self, campaign: Campaign) -> bool:
        """Tell whether the destination may yet show outputs of which no node has a copy."""
        delivery_queue = self._delivery_queues.get(campaign.id)
        return delivery_queue is not None and (unvouched(campaign) or delivery_queue.unsought() > 0)

    def owed(self, campaign: Campaign) -> int:
        delivery_queue = self._delivery_queues.get(campaign.id)
        return delivery_queue.owed if delivery_queue else 0

    def _is_delivering(self, campaign: Campaign) -> bool:
        if not self.owed(campaign):
            return False
        left, held = self._left(self._delivery_queues[campaign.id])
        return bool(left) and not held

    def _is_refused(self, campaign: Campaign) -> bool:
        return self.owed(campaign) > 0 and self._left(self._delivery_queues[campaign.id])[1]

    def is_behind(self, campaign: Campaign) -> bool:
        """Tell whether something has yet to happen at the campaign's destination."""
        delivery_queue = self._delivery_queues.get(campaign.id)
        return delivery_queue is not None and bool(self._left(delivery_queue)[0])

    def alarms(self, campaigns: Iterable[int] | None = None) -> list[Alarm]:
        """Return the alarms of these campaigns, or of all."""
        delivery_queues = map(
            self._delivery_queues.get, self._delivery_queues if campaigns is None else campaigns
        )
        return [
            alarm
            for delivery_queue in delivery_queues
            if delivery_queue
            for alarm in self._alarms(delivery_queue)
        ]

    def removal_alarms(self) -> Iterator[Alarm]:
        """Yield the alarms of removals at former places. A campaign has one alarm of a kind."""
        for alarm in self.holds.alarms():
            own = self.alarms([self._context.catalog.campaign_ids[alarm.subject]])
            if all(it.kind != alarm.kind for it in own):
                yield alarm

    def report(self, campaign: Campaign) -> DeliveryReport:
        uncollected = 0
        # Its retraction worker counts those that are still doomed.
        if decided := campaign.being_removed():
            uncollected = int((~flagged(campaign, np.unique(decided), TaskFlag.DOOMED)).sum())
        if (delivery_queue := self._delivery_queues.get(campaign.id)) is None:
            return DeliveryReport(uncollected=uncollected)
        if campaign.facts.collects:
            uncollected += self._retractors[campaign.id].left(TaskFlag.DOOMED)
        return DeliveryReport(
            delivery_queue.owed,
            uncollected,
            *self._left(delivery_queue),
            self._alarms(delivery_queue),
        )

    def _left(self, delivery_queue: DeliveryQueue) -> tuple[str, bool]:
        """Say what has yet to happen at the destination, and whether that is up to the owner."""
        context, campaign, url = (
            self._context,
            delivery_queue.campaign,
            delivery_queue.destination.url,
        )
        if campaign.manifests_unread:
            return f"after the restore, its manifests at {url} have yet to be read", False
        if campaign.on_trial and delivery_queue.owed:
            outputs = count(delivery_queue.owed, "output")
            return f"{outputs} will go to {url} after `carousel approve {campaign.root.name}`", True
        gone, refused_and_gone = delivery_queue.without_a_copy(Need.MISSING)
        stranded, refused_and_stranded = delivery_queue.without_a_copy(Need.STRANDED)
        due = delivery_queue.owed - delivery_queue.flawed
        if not (sendable := due - gone + (gone and delivery_queue.unsought())):
            untold = self._retractors[campaign.id].left()
            left = f"{count(untold, 'output')} still to list as superseded at {url}, or to collect"
            if not untold and (unseen := self.holds.unseen(campaign)):
                return f"{count(unseen, 'output')} still to see at {url} after a `collect`", False
            return left * bool(untold), False
        urls = " and ".join(delivery_queue.destination.urls)
        left = f"{count(sendable, 'output')} still to deliver to {urls}"
        if archiving := delivery_queue.archiving.count():
            left += f", of which {archiving:,} wait there for the site to put them on tape"
        if stranded:
            left += f", {stranded:,} of them only on storage nodes that are written off"
        if (sent_at := delivery_queue.senders.first_sent_at()) is not None:
            left += f"; the oldest order went out {duration(context.now - sent_at)} ago"
        elif away := ", ".join(node.facts.name for node in context.nodes if node.away):
            left += f"; storage nodes that are away: {away}"
        return left, delivery_queue.refused - refused_and_gone - refused_and_stranded >= sendable

    def _alarms(self, delivery_queue: DeliveryQueue) -> list[Alarm]:
        name, url = delivery_queue.campaign.name, delivery_queue.destination.url
        amend, alarms = f"carousel amend {shlex.quote(name)}", []
        give_up = (
            ()
            if may_make_intermediates(delivery_queue.campaign)
            else (f"{amend} --no-destination",)
        )
        refused = delivery_queue.refused
        if refused and (
            refused := refused - delivery_queue.without_a_copy(Need.STRANDED, Need.MISSING)[1]
        ):
            task, cause = delivery_queue.refusal
            message = (
                f"{count(refused, 'output')} of {name} cannot be delivered to {url}, and "
                f"will stay on the nodes. For task {task}, {cause}"
            )
            if cause == COLLECTED:
                cures = [f"carousel redo {name} --name NEW --task {shlex.quote(task)}"]
            else:
                message += ". Move it away, or give each output paths of its own"
                cures = [f"carousel retry {name}", f"{amend} --destination-path '{OWN_PATHS}'"]
                del cures[1 + (delivery_queue.destination.path != OWN_PATHS) :]
            alarms.append(Alarm("delivery_refused", name, message, (*cures, *give_up)))
        ways_out = f"{amend} --destination URL", *give_up
        if outage := self._outage(delivery_queue):
            message = f"deliveries of {name} to {url} fail, and are being tried again ({outage})"
            alarms.append(Alarm("delivery_failing", name, message, ways_out))
        elif outage := (
            self._verifiers[delivery_queue.campaign.id].outage
            or self.holds.look_outage(delivery_queue.campaign)
        ):
            message = (
                f"the nodes keep what {name} has delivered, until its files are seen ({outage})"
            )
            alarms.append(Alarm("delivery_failing", name, message, ways_out))
        if overdue := delivery_queue.archiving.overdue():
            message = (
                f"{' or '.join(delivery_queue.destination.tape_urls)} has had the output of task "
                f"{delivery_queue.campaign.tasks.names[overdue[0]]} of {name} "
                f"for {duration(overdue[1])}, "
                "and has not put it on tape. Ask the site whether it archives that folder"
            )
            alarms.append(Alarm("delivery_not_archived", name, message))
        return alarms

    def _outage(self, delivery_queue: DeliveryQueue) -> str:
        """An outage counts only while some work of the campaign waits for its end."""
        retractor, shared = (
            self._retractors[delivery_queue.campaign.id],
            delivery_queue.writer.runner.outage,
        )
        if delivery_queue.owed and (
            own := delivery_queue.senders.outage() or delivery_queue.ledger_trouble or shared
        ):
            return own
        if shared and delivery_queue.campaign.manifests_unread:
            return shared
        outage = retractor.outage or shared
        return outage if outage and retractor.left() else ""
