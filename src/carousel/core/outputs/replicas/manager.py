"""Keeps two good copies of each committed output, and clears away outputs that can never win."""

from collections.abc import Callable, Sequence
from itertools import islice

import numpy as np

from carousel.common import units
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.catalog.state import Unclaimed
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.outputs.delivery.manager import Deliveries
from carousel.core.outputs.replicas import verdicts
from carousel.core.outputs.replicas.losses import Losses
from carousel.core.outputs.replicas.needs import Need, Needs, Tasks, kept, keys_of, pages
from carousel.core.outputs.replicas.reconcile import Reconciler
from carousel.core.outputs.replicas.repair import Repair
from carousel.core.outputs.replicas.spares import Spares, lacks_room
from carousel.core.outputs.replicas.unverified import UnverifiedReplicas
from carousel.core.peers import domains
from carousel.core.peers.node import LiveNode
from carousel.core.peers.shortage import shortage
from carousel.protocol import storage as m
from carousel.protocol.alarms import Alarm
from carousel.protocol.base import Message
from carousel.protocol.delivery import OrderDone, OutputsDelivered
from carousel.protocol.worker import Result

MAX_LOST_EARLY = 100_000  # past it, the routine pass finds them
MAX_COLLECTED_BY_NAME = 50_000  # more are found by listing the nodes, a page at a time
DEGRADED_CAMPAIGNS_SHOWN = 3
_VOIDING = (r.Phase.CANCELLED, r.Phase.SUSPENDED)
_ANY_NEED = (Need.MOVE, Need.SPREAD, Need.COPY, Need.STRANDED, Need.MISSING)


class ReplicaManager:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._needs = Needs(context)
        self._repair = Repair(context, self._needs)
        self._doubts = UnverifiedReplicas(context)
        self._spares = Spares(context, self._needs, self._repair)
        self._reconciler = Reconciler(
            context, self._needs, self._repair, self._doubts, self._spares
        )
        self.deliveries = Deliveries(context, self._needs, self.ask)
        self._losses = Losses(context, self._needs, self._repair, self._reconciler, self.deliveries)
        # A node that is no holder may have a spare of a dropped output. By campaign: when to look
        # for those at the latest, since it may never come to drop them all.
        self._dropping: dict[int, float] = {}
        self._losses_seen = 0
        self._greeted: set[str] = set()  # nodes that have connected to this leader
        self._returned: set[str] = set()  # nodes that came back while outputs were stranded
        self._routine_at = context.now + context.durations.routine_check_s
        self._tidy_at = context.now  # the earliest next look for garbage on full nodes
        self._targets: list[tuple[bool, bool, bool, bool]] = []
        self._questions: dict[int, tuple[Peer, Callable[[Message | None], None]]] = {}  # by token
        # Lost between its receipt and its commit: by attempt, then by node id.
        self._lost_early: dict[int, dict[int, m.OutputKey]] = {}
        self._due: list[tuple[int, m.OutputKey]] = []  # those that have now committed

    def receive(self, peer: Peer, message: Message) -> None:
        node = self._context.node_at[peer]
        if question := self._questions.pop(getattr(message, "token", 0), None):
            question[1](message)
        elif isinstance(message, m.StorageHello):
            self.deliveries.holds.greet(node, message.holds)
            self._reconciler.start(peer, check=self._needs_check(node, message))
            self._needs.review_nodes()
            self._repair.nudge()
            self.deliveries.sweep_soon()
        elif isinstance(message, m.OutputListing | m.OutputsChecked):
            self._reconciler.answered(peer, message)
            if isinstance(message, m.OutputsChecked):
                self._spares.answered(message)
        elif isinstance(message, m.OutputsCopied):
            self._repair.copied(node, message)
        elif isinstance(message, OutputsDelivered | OrderDone):
            self.deliveries.answered(message)
        elif isinstance(message, m.OutputsLost):
            self._spares.lost(message.keys)
            self._needs.note_unreadable(node.facts.id, message.keys, message.unreadable)
            self.strike(node.facts.id, message.keys)
            for found in verdicts.of_keys(self._context.catalog, message.keys):
                self._repair.discard(node, found.campaign, found.winners(), self.doubted())
        elif isinstance(message, m.RowsLost):
            self._reconciler.start(peer, check=True)
        elif isinstance(message, m.OutputsFound):
            self._needs.note_unreadable(node.facts.id, message.keys, [])
            if any(key.campaign == m.NAMELESS for key in message.keys):
                self._reconciler.search_again(peer)
            for found in verdicts.of_keys(self._context.catalog, message.keys):
                self._repair.adopt(node, found.campaign, found.winners())

    def _needs_check(self, node: LiveNode, hello: m.StorageHello) -> bool:
        """Return whether to ask a node that has just connected for every output.

        What it told an earlier connection may have been lost. After a failover all nodes connect,
        and asking each takes a pass over all tasks. So a node is then spared if it has been checked
        since its start, and has had no loss to tell.
        """
        is_first = hello.name not in self._greeted
        self._greeted.add(hello.name)
        if not (is_first and hello.has_all_outputs and self._doubts.checked(node)):
            return True
        # Or else frequent failovers would put the routine check off for good.
        due_at = node.facts.vouched_at + self._context.durations.routine_check_s
        self._routine_at = min(self._routine_at, due_at)
        return False

    def ask(
        self, node: LiveNode, token: int, question: Message, then: Callable[[Message | None], None]
    ) -> None:
        """For the audit and for holds. `then` gets the answer, or None if the node is away."""
        if node.peer is None:
            then(None)
        else:
            self._questions[token] = node.peer, then
            self._context.send(node.peer, question)

    def forget(self, token: int) -> None:
        self._questions.pop(token, None)

    def strike(self, node: int, keys: Sequence[m.OutputKey]) -> None:
        """A node has said that it has no good copy of these."""
        for found in verdicts.of_keys(self._context.catalog, keys):
            self._needs.strike(found.campaign, found.winners(), node)
            for key in found.keys(found.may_win()):
                self._lost_early.setdefault(key.attempt, {})[node] = key
        while len(self._lost_early) > MAX_LOST_EARLY:
            del self._lost_early[next(iter(self._lost_early))]

    def gone(self, peer: Peer) -> None:
        if peer in self._context.node_at:
            self._reconciler.gone(peer)
            self._repair.gone(peer)
            self._needs.forget_unreadable(self._context.node_at[peer].facts.id)
            self.deliveries.gone(self._context.node_at[peer])
            for token in [token for token, asked in self._questions.items() if asked[0] == peer]:
                self._questions.pop(token)[1](None)

    def dismissed(self, results: list[Result]) -> None:
        """Collect refused results now, rather than at their nodes' next listing."""
        context, catalog = self._context, self._context.catalog
        for peer, node in context.node_at.items():
            keys = [
                m.OutputKey(result.campaign, result.task, result.attempt)
                for result in results
                if any(receipt.node == node.facts.name for receipt in result.receipts)
            ]
            for found in verdicts.of_keys(catalog, keys) if keys else ():
                garbage = found.keys(found.garbage(catalog.site.restored_floor, context.next_id))
                if garbage:
                    context.send(peer, m.CollectOutputs(garbage))

    def applied(self, record: r.Record, unclaimed: Unclaimed) -> None:
        campaigns = self._context.catalog.campaigns
        self._doubts.applied(record)
        self.deliveries.applied(record)
        if isinstance(record, r.Committed):
            for result in record.results if self._lost_early else ():
                self._due += self._lost_early.pop(result.attempt, {}).items()
            for number in {result.campaign for result in record.results}:
                if campaigns[number].facts.finished_at is not None:
                    self._list_own(number)
        elif isinstance(record, r.OutputsMoved | r.OutputsGone | r.DropsUndone) or (
            isinstance(record, r.OutputsUnflagged) and record.flags & r.TaskFlag.DROPPED
        ):
            self._needs.update(campaigns[record.campaign], r.unpack(record.tasks))
        elif isinstance(record, r.OutputsDeleted | r.SuccessorsReleased) or (
            isinstance(record, r.OutputsFlagged) and record.flags & r.TaskFlag.DROPPED
        ):
            self._drop(campaigns[record.campaign], r.unpack(record.tasks))
        elif isinstance(record, r.TasksChanged) and record.state == r.TaskState.SUPERSEDED:
            self._needs.lessen(campaigns[record.campaign], r.unpack(record.tasks))
        elif isinstance(record, r.NodeJoined | r.WrittenOff | r.NodeDraining):
            self._nodes_changed(record)
        elif isinstance(record, r.NodeTidied):
            self._list_all()
        elif isinstance(record, r.Absent):
            self._needs.review_nodes()
        elif isinstance(record, r.PhaseChanged) and record.phase in _VOIDING:
            self._list_own(record.campaign)

    def advance(self) -> None:
        context, needs = self._context, self._needs
        nodes = context.node_at.values()
        targets = [(n.up, n.presence.answers, n.accepting, n.output_full) for n in nodes]
        if targets != self._targets:
            self._targets = targets
            self._repair.nudge()
            needs.review_nodes()
        while self._due:
            node, key = self._due.pop()
            self.strike(node, [key])
        for number, due_at in list(self._dropping.items()):
            if context.now >= due_at or self._has_dropped_all(number):
                del self._dropping[number]
                self._list_own(number)
            else:
                context.wake(due_at)
        if needs.scan():
            context.wake(context.now)
        elif needs.losses != self._losses_seen:  # some node may have a spare copy
            self._losses_seen = needs.losses
            self.deliveries.sweep_soon()  # so may a destination
            self._list_all()
            self._losses.search()
        self._losses.advance()
        if context.now >= self._routine_at:
            self._routine_at = context.now + context.durations.routine_check_s
            self._list_all(check=True)
        if any(map(lacks_room, nodes)):
            self._tidy_full_nodes()
        self._repair.advance()
        self._spares.advance()
        self.deliveries.advance()

    def scan(self) -> bool:
        """Do a little of what the next question would have to do at once. False if none is left."""
        return self._needs.scan()

    def unchecked(self) -> set[str]:
        """The connected nodes that have yet to be asked for every output that they should have."""
        return self._reconciler.unchecked()

    def doubted(self) -> set[int]:
        """The nodes whose copies the catalog counts, though their disks may have been lost."""
        return self._doubts.nodes()

    def lost(self, campaign: int) -> int:
        """Count the valid outputs that are known to have no copy left, here or at a destination."""
        return self._losses.lost(self._context.catalog.campaigns[campaign])

    def out_of_reach(self, campaign: int) -> int:
        """Count the undelivered outputs that cannot be read now, and are not known to be lost."""
        self._catch_up()
        return self._losses.out_of_reach(self._context.catalog.campaigns[campaign])

    def awaited(self) -> str:
        """Say what would show whether the outputs that are out of reach still exist."""
        return self._losses.awaited()

    def seeking(self) -> bool:
        """Say whether a node whose copies count again has yet to be asked if it still has them."""
        if self._returned:
            self._returned &= self._reconciler.unchecked()
        return bool(self._returned)

    def degraded(self, campaign: int, doubted: set[int] | None = None) -> int:
        """The other outputs that are not known to have two copies. It is never too low."""
        doubted = self.doubted() if doubted is None else doubted
        it = self._context.catalog.campaigns[campaign]
        short = self._doubts.count(it, doubted) + self._count(campaign, Need.COPY)
        return short + self._losses.delivered(it, Need.STRANDED)  # no alarm tells of those

    def unspread(self, campaign: int) -> int:
        """Count the outputs whose two copies are in one failure domain."""
        return self._count(campaign, Need.SPREAD)

    def in_trouble(self) -> set[int]:
        """The campaigns that `status` should list, however old: those with an alarm about their
        outputs, and a few that have degraded ones, so that it never shows all as safe too soon.
        """
        short = (c.id for c in self._needy() if self._needs.count(c.id, Need.COPY))
        alarmed = {c.id for c in self._needs.unread() if self._losses.alarms(c)}
        return alarmed.union(islice(short, DEGRADED_CAMPAIGNS_SHOWN))

    def holds_outputs(self, node: int) -> bool:
        """For a draining or written-off node: does any output still count on it? Those that a
        restore has forgotten do, since a later backup may turn up.
        """
        site = self._context.catalog.site
        untidied = site.nodes[node].tidied_floor != site.restored_floor
        if untidied and self._context.forgotten.get(node) != 0:  # or it has yet to be listed
            return True
        return self._may_need_spares(self._context.nodes[node]) or any(
            (campaign.holders[self._needs.needy(campaign, page, *_ANY_NEED)] == node).any()
            for campaign in self._needy()
            if self._count(campaign.id, *_ANY_NEED)
            for page in pages(campaign)
        )

    def alarms(self, *, deliveries: bool = True) -> list[Alarm]:
        context, alarms = self._context, self.deliveries.alarms() if deliveries else []
        alarms += self.deliveries.removal_alarms()
        self._catch_up()
        for campaign in self._needs.unread():
            alarms += self._losses.alarms(campaign)
        waiting = self._needs.total(Need.COPY, Need.MOVE)
        for node in context.node_at.values():
            if node.facts.draining and (count := context.forgotten.get(node.facts.id, 0)):
                name = node.facts.name
                message = (
                    f"{name} stays draining for {units.count(count, 'output')} that a restore has "
                    "forgotten. Restore a later backup if there is one, or give them up"
                )
                cure = f"carousel node tidy {name}"
                alarms.append(Alarm("outputs_forgotten", name, message, (cure,)))
        message = f"{waiting:,} outputs wait for a second copy, and "
        roomy = domains.are_enough(node for node in context.nodes if node.writable)
        if waiting and not roomy:
            message += f"{shortage(context)}: bring a node back, or add one"
            alarms.append(Alarm("outputs_degraded", "", message))
        elif waiting and self._repair.failures:
            alarms.append(Alarm("outputs_degraded", "", message + self._repair.trouble))
        if unspread := self._needs.total(Need.SPREAD):
            level, _ = domains.draw(context.catalog.site.nodes)
            message = (
                f"the loss of one {level} could take both copies of "
                f"{units.count(unspread, 'output')}. They "
            )
            message += "are being moved apart" if roomy else f"cannot move: {shortage(context)}"
            if roomy and self._repair.failures:
                message += f", but {self._repair.trouble}"
            alarms.append(Alarm("outputs_unspread", "", message))
        return alarms

    def _may_need_spares(self, node: LiveNode) -> bool:
        """Whether a copy that the catalog does not name may yet turn out to be a last one."""
        catalog = self._context.catalog
        if unseen := self._doubts.unseen():
            each = (
                it.holders[page][kept(it, page)] for it in catalog.unsealed() for page in pages(it)
            )
            sealed, _ = catalog.sealing.output_bytes.items()
            if np.isin(sealed, unseen).any() or any(np.isin(it, unseen).any() for it in each):
                return True
        self._catch_up()
        return self._needs.total(Need.STRANDED, Need.MISSING) > 0 and (
            self._needs.losses != self._losses_seen
            or self._reconciler.is_listing(node)
            or node.salvaging
            or self._repair.expects(node)
        )

    def _count(self, campaign: int, *needs: Need) -> int:
        self._catch_up()
        return self._needs.count(campaign, *needs)

    def _needy(self) -> list[Campaign]:
        self._catch_up()
        return self._needs.campaigns()

    def _catch_up(self) -> None:
        """Finish the scan, so that no figure is too low because it is behind."""
        while self._needs.scan():
            pass

    def _nodes_changed(self, record: r.NodeJoined | r.WrittenOff | r.NodeDraining) -> None:
        if isinstance(record, r.NodeJoined) and self._needs.total(Need.STRANDED):
            self._returned.add(record.name)
        self._needs.review_nodes()
        self._repair.nudge()
        if isinstance(record, r.NodeJoined):
            return
        if (peer := self._context.nodes[record.node].peer) is not None:
            self._reconciler.start(peer, check=False)  # its spares may be worth more now

    def _list_all(self, check: bool = False) -> None:
        for peer in self._context.node_at:
            self._reconciler.start(peer, check)

    def _list_own(self, campaign: int) -> None:
        for peer in self._context.node_at:
            self._reconciler.start_for(peer, campaign)

    def _tidy_full_nodes(self) -> None:
        context = self._context
        if context.now >= self._tidy_at:
            self._tidy_at = context.now + context.durations.garbage_check_s
            for peer, node in context.node_at.items():
                if lacks_room(node) or self._spares.may_be_on(node):
                    self._reconciler.start(peer, check=False)
        context.wake(self._tidy_at)

    def _has_dropped_all(self, number: int) -> bool:
        campaign = self._context.catalog.campaigns[number]
        return not (campaign.unfinished or self.deliveries.owed(campaign))

    def _drop(self, campaign: Campaign, tasks: Tasks) -> None:
        """Remove the copies of those of these outputs that the nodes no longer keep. A holder that
        is away loses its copies when it is next listed.
        """
        if not len(tasks := tasks[~kept(campaign, tasks)]):
            return
        self._dropping[campaign.id] = self._context.now + self._context.durations.spare_check_s
        self._needs.lessen(campaign, tasks)
        if len(tasks) > MAX_COLLECTED_BY_NAME:
            self._list_own(campaign.id)
            return
        holders = campaign.holders[tasks]
        for node in np.unique(holders[holders != NO_NODE]).tolist():
            if (peer := self._context.nodes[node].peer) is not None:
                held = tasks[(holders == node).any(axis=1)]
                self._context.send(peer, m.CollectOutputs(keys_of(campaign, held)))
