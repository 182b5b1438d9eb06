"""Gives back the room of third copies, once a node that has one of the three is short of it.

The copy on the fullest node goes, unless the other two would then share a failure domain. It goes
only after those have been read through.
"""

from collections import deque
from dataclasses import dataclass, field

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.outputs.replicas.needs import Need, Needs, Tasks, kept, keys_of
from carousel.core.outputs.replicas.repair import SLOWEST_BYTES_PER_S, Repair, order_size
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import CheckOutputs, CollectOutputs, OutputKey, OutputsChecked

MAX_WAITING = 1_000  # batches. The next listing finds the rest


def lacks_room(node: LiveNode) -> bool:
    return node.output_full or node.output_short_of_room


@dataclass(slots=True)
class _Batch:
    campaign: Campaign
    tasks: Tasks
    holders: Tasks  # this and the next, by task, as they were when it began
    attempts: Tasks
    staying: Tasks  # two node ids for each task
    going: Tasks  # and one
    peers: dict[int, Peer | None]  # by node id
    due_at: float
    asked: dict[int, int] = field(default_factory=dict)  # node ids by token, until they answer
    bad: set[int] = field(default_factory=set)  # attempts of which one of the copies is


class Spares:
    def __init__(self, context: Context, needs: Needs, repair: Repair) -> None:
        self._context, self._needs, self._repair = context, needs, repair
        self._waiting: deque[tuple[LiveNode, Campaign, Tasks]] = deque()
        self._batch: _Batch | None = None  # one at a time, so none counts on what another removes

    def may_be_on(self, node: LiveNode) -> bool:
        """Whether to list the node. Once is enough, while the last listing is being worked on."""
        return not self._waiting and node.accepting

    def seen(self, node: LiveNode, campaign: Campaign, winners: Tasks) -> None:
        """The node has listed these."""
        tasks, size = self._surplus(node, campaign, winners), order_size(campaign)
        for start in range(0, len(tasks), size)[: MAX_WAITING - len(self._waiting)]:
            self._waiting.append((node, campaign, tasks[start : start + size]))

    def answered(self, answer: OutputsChecked) -> None:
        if (batch := self._batch) and batch.asked.pop(answer.token, None) is not None:
            batch.bad.update(answer.missing)

    def lost(self, keys: list[OutputKey]) -> None:
        if self._batch:
            self._batch.bad.update(key.attempt for key in keys)

    def advance(self) -> None:
        context = self._context
        if batch := self._batch:
            nodes = [(context.nodes[number], peer) for number, peer in batch.peers.items()]
            if context.now < batch.due_at and all(n.accepting and n.peer == p for n, p in nodes):
                if batch.asked:
                    context.wake(batch.due_at)
                    return
                self._finish(batch)
            self._batch = None
        while self._waiting and not self._batch:
            self._begin(*self._waiting.popleft())

    def _surplus(self, node: LiveNode, campaign: Campaign, tasks: Tasks) -> Tasks:
        """Those that are spares, where all three nodes are well, and one is short of room."""
        nodes = self._context.nodes
        short = [each.facts.id for each in nodes if lacks_room(each)]
        well = [each.facts.id for each in nodes if each.accepting and each.peer is not None]
        if not short or node.facts.id not in well:
            return tasks[:0]
        holders = campaign.holders[tasks]
        wanted = np.isin(holders, short).any(axis=1) | lacks_room(node)
        spare = (np.isin(holders, well) & (holders != node.facts.id)).all(axis=1)
        safe = kept(campaign, tasks) & (self._needs.of(campaign, tasks) == Need.NONE)
        surplus: Tasks = tasks[wanted & spare & safe]
        return surplus

    def _begin(self, node: LiveNode, campaign: Campaign, tasks: Tasks) -> None:
        context, size_bytes = self._context, campaign.mean_output_bytes
        if not len(tasks := self._surplus(node, campaign, tasks)):
            return
        holders = campaign.holders[tasks]
        free = [each.output_limit_bytes - float(each.output_bytes) for each in context.nodes]
        ranked = []
        for pair in holders.tolist():
            ranked.append(self._rank([node.facts.id, *pair], free))
            free[ranked[-1][0]] += size_bytes
        trios = np.array(ranked, holders.dtype)
        peers = {number: context.nodes[number].peer for number in np.unique(trios).tolist()}
        due_at = context.now + context.durations.repair_order_s
        due_at += size_bytes * len(tasks) / SLOWEST_BYTES_PER_S
        self._batch = batch = _Batch(
            campaign,
            tasks,
            holders,
            campaign.attempt[tasks],
            trios[:, 1:],
            trios[:, 0],
            peers,
            due_at,
        )
        for number, peer in peers.items():
            if peer is not None and len(its := tasks[(batch.staying == number).any(axis=1)]):
                batch.asked[token := context.new_id()] = number
                context.send(peer, CheckOutputs(token, keys_of(campaign, its), deep=True))
        context.wake(due_at)

    def _rank(self, trio: list[int], free: list[float]) -> list[int]:
        """Order three nodes so that the one whose copy is to go comes first."""
        domains = [self._context.nodes[node].domain for node in trio]
        twinned = {node for node, its in zip(trio, domains, strict=True) if domains.count(its) > 1}
        return sorted(trio, key=lambda node: (node not in twinned, free[node]))

    def _finish(self, batch: _Batch) -> None:
        """An order to collect leaves only when the change of holders is durable."""
        context, campaign, tasks = self._context, batch.campaign, batch.tasks
        busy = [number for number in batch.peers if self._repair.expects(context.nodes[number])]
        sure = (campaign.holders[tasks] == batch.holders).all(axis=1) & kept(campaign, tasks)
        sure &= campaign.attempt[tasks] == batch.attempts
        sure &= self._needs.of_pairs(batch.staying) == Need.NONE  # the domains may have changed
        sure &= ~np.isin(batch.attempts, list(batch.bad)) & ~np.isin(batch.going, busy)
        moved = sure & (batch.holders == batch.going[:, None]).any(axis=1)
        self._needs.set_holders(campaign, tasks[moved], batch.staying[moved])
        for number, peer in batch.peers.items():
            if peer is not None and len(its := tasks[sure & (batch.going == number)]):
                context.send(peer, CollectOutputs(keys_of(campaign, its)))
