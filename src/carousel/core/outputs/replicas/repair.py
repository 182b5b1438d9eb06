"""Copies outputs between storage nodes, until each is in two failure domains, on staying nodes."""

import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import chain, zip_longest

import numpy as np

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.outputs.replicas import verdicts
from carousel.core.outputs.replicas.needs import (
    Bundle,
    Need,
    Needs,
    Tasks,
    Worth,
    bundles,
    keys_in,
    keys_of,
    stretches,
)
from carousel.core.peers.node import LiveNode
from carousel.protocol.storage import CollectOutputs, CopyOutputs, OutputsCopied

ORDERS_PER_NODE = 2
MAX_ORDER_OUTPUTS = 1_000
MAX_ORDER_BYTES = 256 << 20
SLOWEST_BYTES_PER_S = 1e6


def order_size(campaign: Campaign) -> int:
    return min(MAX_ORDER_OUTPUTS, max(1, int(MAX_ORDER_BYTES / campaign.mean_output_bytes)))


@dataclass(slots=True)
class _Order:
    peer: Peer
    target: LiveNode
    source: LiveNode
    source_peer: Peer | None
    source_was_up: bool
    due_at: float

    def is_awaited(self, now: float) -> bool:
        source_serves = self.source.presence.answers and self.source.up >= self.source_was_up
        return self.target.up and source_serves and now < self.due_at


class Repair:
    """Works in rounds over all that is needy, so that no output is in two orders at once.

    An order lapses when one of its nodes falls sick, or its time is up. Nothing waits for it then,
    but its answer still counts. No good copy is removed here: one that is replaced is a spare.
    """

    def __init__(self, context: Context, needs: Needs) -> None:
        self._context, self._needs = context, needs
        self._random = random.Random(context.settings.seed)
        self._orders: dict[int, _Order] = {}  # by token
        self._lapsed: dict[int, _Order] = {}  # likewise
        self._round: Iterator[Bundle | None] | None = None
        self._changes_seen = 0
        self._again_at = float("inf")
        self.failures = 0  # in the last round and this one
        self._failures_before = 0
        self.trouble = ""  # the latest failure, for operators
        # By target and source: the token of their last order, if it failed.
        self._failed: dict[tuple[LiveNode, LiveNode], int] = {}

    def nudge(self) -> None:
        """A node has come, gone or changed, which may let a repair go ahead."""
        self._changes_seen = -1

    def gone(self, peer: Peer) -> None:
        self._orders = {token: o for token, o in self._orders.items() if o.peer != peer}
        self._lapsed = {token: o for token, o in self._lapsed.items() if o.peer != peer}
        self.nudge()

    def adopt(self, node: LiveNode, campaign: Campaign, tasks: Tasks) -> None:
        """Have a node check those that are spares and are needed, and count the good ones."""
        spares = self._spares(node, campaign, tasks)
        needs, domain = self._needs.of(campaign, spares), self._needs.domain
        apart = node.accepting & (domain[campaign.holders[spares, 0]] != domain[node.facts.id])
        if len(wanted := spares[(needs >= Need.COPY) | (needs == Need.SPREAD) & apart]):
            self._order(node, node, [(campaign, wanted)])

    def discard(self, node: LiveNode, campaign: Campaign, tasks: Tasks, doubted: set[int]) -> None:
        """Free the room of a node's bad copies, where two others are known. It reports the rest
        again. So it does if it has an order, whose answer may be about to bring them back.
        """
        if node.peer is None or self.expects(node):
            return
        spares = self._spares(node, campaign, tasks)
        known = ~np.isin(campaign.holders[spares], list(doubted)).any(axis=1)
        if len(safe := spares[known & (self._needs.of(campaign, spares) == Need.NONE)]):
            self._context.send(node.peer, CollectOutputs(keys_of(campaign, safe)))

    def expects(self, node: LiveNode) -> bool:
        """Whether the node has an order, by whose answer its copies may come to be counted."""
        return any(o.target is node for o in chain(self._orders.values(), self._lapsed.values()))

    def has_orders_before(self, token: int) -> bool:
        return any(its < token for its in chain(self._orders, self._lapsed))

    def advance(self) -> None:
        context = self._context
        self._let_lapse()
        if self._round is None:
            if self._orders:
                return
            if self._changes_seen == self._needs.changes and context.now < self._again_at:
                context.wake(self._again_at)
                return
            self._changes_seen, self._again_at = self._needs.changes, float("inf")
            if not self._needs.total(Need.COPY, Need.SPREAD, Need.MOVE):
                self._failed.clear()
            self._round = self._batches()
            self.failures, self._failures_before = (self.failures - self._failures_before,) * 2
        while len(self._orders) < ORDERS_PER_NODE * max(1, len(context.node_at)):
            try:
                batch = next(self._round)
            except StopIteration:
                self._round = None
                self.advance()
                return
            if batch is None:  # the end of a page, which is enough for one step
                context.wake(context.now)
                return
            self._place(batch)

    def copied(self, node: LiveNode, answer: OutputsCopied) -> None:
        context, catalog = self._context, self._context.catalog
        awaited = self._orders.pop(answer.token, None)
        order = awaited or self._lapsed.pop(answer.token, None)
        if order is None:
            return
        for found in verdicts.of_keys(catalog, answer.stored):
            self._count_in(node, order.source, found.campaign, found.winners())
            dropped = found.keys(found.garbage(catalog.site.restored_floor, context.next_id))
            if dropped:
                context.send(order.peer, CollectOutputs(dropped))
        # A source that has reconnected since is being checked afresh.
        if awaited and order.source.peer == order.source_peer:
            for found in verdicts.of_keys(catalog, answer.absent):
                self._needs.strike(found.campaign, found.winners(), order.source.facts.id)
        if answer.failed:
            self._note_failure(answer.token, order, len(answer.failed), answer.cause)
        else:
            self._failed.pop((order.target, order.source), None)
        self._retry_later()

    def _note_failure(self, token: int, order: _Order, outputs: int, cause: str) -> None:
        self.failures += outputs
        self._failed[order.target, order.source] = token
        route = f"copying from {order.source.facts.name} to {order.target.facts.name} has failed"
        self.trouble = f"{route}: {cause}" if cause else route

    def _spares(self, node: LiveNode, campaign: Campaign, tasks: Tasks) -> Tasks:
        spares: Tasks = tasks[(campaign.holders[tasks] != node.facts.id).all(axis=1)]
        return spares

    def _let_lapse(self) -> None:
        now = self._context.now
        for token, order in list(self._orders.items()):
            if order.is_awaited(now):
                self._context.wake(order.due_at)
            else:
                self._lapsed[token] = self._orders.pop(token)
                if now >= order.due_at:
                    self._note_failure(token, order, 1, "it took too long")
                self._retry_later()

    def _retry_later(self) -> None:
        pause_s = self._context.durations.repair_retry_s
        self._again_at = min(self._again_at, self._context.now + pause_s)

    def _batches(self) -> Iterator[Bundle | None]:
        """Yield a round's work. Moves can take days, so they give way when a copy is newly lost."""
        shortfalls = self._needs.shortfalls
        yield from self._batches_for(Need.COPY)
        for batch in chain(self._batches_for(Need.SPREAD), self._batches_for(Need.MOVE)):
            if self._needs.shortfalls != shortfalls:
                return
            yield batch

    def _batches_for(self, need: Need) -> Iterator[Bundle | None]:
        """The outputs of each have the same two holders, and the pairs of holders take turns."""
        needs, campaigns = self._needs, self._needs.campaigns() if self._needs.total(need) else []
        for stretch in stretches(c for c in campaigns if needs.count(c.id, need)):
            by_pair: defaultdict[int, Bundle] = defaultdict(list)
            for campaign, page in stretch:
                tasks = needs.needy(campaign, page, need)
                pairs = np.sort(campaign.holders[tasks], axis=1).view(np.int32).ravel()
                order = np.argsort(pairs, kind="stable")
                for rows in np.split(order, np.flatnonzero(np.diff(pairs[order])) + 1):
                    if len(rows):
                        by_pair[int(pairs[rows[0]])].append((campaign, tasks[rows]))
            turns = zip_longest(*(bundles(parts, order_size) for parts in by_pair.values()))
            yield from filter(None, chain.from_iterable(turns))
            yield None

    def _place(self, bundle: Bundle) -> None:
        needs = self._needs
        bundle = [(c, its[needs.of(c, its) != Need.NONE]) for c, its in bundle]
        if not (bundle := [part for part in bundle if len(part[1])]):
            return
        campaign, tasks = bundle[0]
        holders, here = campaign.holders[tasks[0]].tolist(), self._context.node_at.values()
        bundle = [(c, its[np.isin(c.holders[its], holders).all(axis=1)]) for c, its in bundle]
        sources = [node for node in here if node.facts.id in holders and node.presence.answers]
        short = needs.of(campaign, tasks[:1])[0] == Need.COPY
        if not short and sum(node.up or node.facts.draining for node in sources) < len(holders):
            return  # a holder that is away may have lost its copy, so the other is still needed
        if not sources:
            return
        # Reading from the holder that stays proves its copy, before the other is done without.
        self._random.shuffle(sources)
        source = min(sources, key=lambda node: (not node.up, node.facts.draining))
        if targets := self._targets(holders, source, short):
            self._order(self._random.choice(targets), source, bundle)

    def _targets(self, holders: list[int], source: LiveNode, short: bool) -> list[LiveNode]:
        """Return the best nodes for a new copy. It goes outside the domain of a holder that stays,
        unless the output is `short` of a copy: then a neighbour will do for now, or a reserve.
        Nodes that have failed to copy from the source come after all others, and take turns.
        """
        context, worth = self._context, self._needs.worth
        taken = {context.nodes[node].domain for node in holders if worth[node] == Worth.SAFE}
        others = [node for node in context.node_at.values() if node.facts.id not in holders]
        apart = [node for node in others if node.domain not in taken]
        choices = [[node for node in apart if node.writable]]
        if short:
            choices.append([node for node in others if node.writable])
            choices += [[node for node in nodes if node.accepting] for nodes in (apart, others)]
        ranks: dict[LiveNode, tuple[int, int]] = {}
        for place, nodes in enumerate(choices):
            for node in nodes:
                ranks.setdefault(node, (self._failed.get((node, source), 0), place))
        best = min(ranks.values(), default=None)
        return [node for node, rank in ranks.items() if rank == best]

    def _order(self, target: LiveNode, source: LiveNode, bundle: Bundle) -> None:
        context = self._context
        if target.peer is not None:
            token = context.new_id()
            size_bytes = sum(campaign.mean_output_bytes * len(tasks) for campaign, tasks in bundle)
            due_at = context.now + context.durations.repair_order_s
            due_at += size_bytes / SLOWEST_BYTES_PER_S
            self._orders[token] = _Order(
                target.peer, target, source, source.peer, source.up, due_at
            )
            context.send(target.peer, CopyOutputs(keys_in(bundle), source.facts.name, token))
            context.wake(due_at)

    def _count_in(self, node: LiveNode, source: LiveNode, campaign: Campaign, tasks: Tasks) -> None:
        """The new copy takes the place of the worse holder, if it is worth more or spreads the
        output. Of two alike, one in another domain stays, or else the one that was just read.
        """
        needs, new = self._needs, node.facts.id
        worth, domain, old = needs.worth, needs.domain, campaign.holders[tasks]
        ranks = 4 * worth[old] + 2 * (domain[old] != domain[new]) + (old == source.facts.id)
        holders = old.copy()
        holders[np.arange(len(tasks)), ranks.argmin(axis=1)] = new
        before, after = needs.of_pairs(old), needs.of_pairs(holders)
        least = worth[old].min(axis=1)
        gains = (least < worth[new]) & (after <= before) | (least == worth[new]) & (after < before)
        gains &= (old != new).all(axis=1)
        needs.set_holders(campaign, tasks[gains], holders[gains])
