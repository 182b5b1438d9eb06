"""Copies that the catalog counts, and that nobody has seen on their node's present disk.

A node whose disk is lost or swapped begins a new incarnation, and reports any file that it misses.
So it is vouched for while it answers, and its incarnation has been asked for every output that it
should have. The catalog has that incarnation, so a new leader doubts just what the last one did.
"""

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.outputs.replicas.needs import PAGE_TASKS, Worth, kept, pages, worth_of
from carousel.core.peers.node import LiveNode

# What a holder adds to an output's score. Two good copies, not both vouched for, score at least 4.
_NO_COPY, _VOUCHED, _DOUBTED = -4, 1, 3
_LEAST_IN_DOUBT = _VOUCHED + _DOUBTED


class UnverifiedReplicas:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._scores: list[int] = []  # by node id, as the counts were made
        self._counts: dict[tuple[int, int], int] = {}  # by campaign and page

    def checked(self, node: LiveNode) -> bool:
        return node.facts.vouched == self._disk(node)

    def vouch(self, node: LiveNode) -> None:
        """All that the node lacks has been struck out."""
        self._context.record(r.OutputsVouched(self._context.now, node.facts.id, *self._disk(node)))

    def nodes(self) -> set[int]:
        """One that is out of reach may be coming back with an empty disk. A silent one is so even
        if it counts as up, because the leader misses most.
        """
        good = (node for node in self._context.nodes if node.facts.standing == "good")
        return {n.facts.id for n in good if n.away or not (n.presence.answers and self.checked(n))}

    def unseen(self) -> list[int]:
        """The nodes that count, and have not been checked since a restore. The backup may name one
        whose copies have long been moved.
        """
        site = self._context.catalog.site
        good = (node for node in site.nodes if node.standing == "good")
        return [n.id for n in good if (n.vouched[1] if n.vouched else 0) != site.restored_floor]

    def count(self, campaign: Campaign, doubted: set[int]) -> int:
        """The outputs that have two copies only if these nodes still have theirs."""
        if not doubted:
            self._counts.clear()
            return 0
        grace_s = self._context.durations.storage_grace_s
        scores = [
            (_DOUBTED if node.id in doubted else _VOUCHED)
            if worth_of(node, grace_s) >= Worth.LEAVING
            else _NO_COPY
            for node in self._context.catalog.site.nodes
        ]
        if scores != self._scores:
            self._scores, self._counts = scores, {}
        by_node, total = np.array([*scores, _NO_COPY], np.int8), 0
        for page in pages(campaign):
            key = campaign.id, page.start // PAGE_TASKS
            if key not in self._counts and campaign.state[page].max() < r.TaskState.COMMITTED:
                self._counts[key] = 0
            elif key not in self._counts:
                both = by_node.take(campaign.holders[page])
                in_doubt = (both[:, 0] + both[:, 1] >= _LEAST_IN_DOUBT) & kept(campaign, page)
                self._counts[key] = int(np.count_nonzero(in_doubt))
            total += self._counts[key]
        return total

    def applied(self, record: r.Record) -> None:
        if not self._counts:
            return
        if isinstance(record, r.NodeJoined):  # it may be new, and have no score
            self._counts.clear()
        elif isinstance(record, r.OutputsMoved | r.OutputsDeleted | r.SuccessorsReleased):
            for page in np.unique(r.unpack(record.tasks) // PAGE_TASKS).tolist():
                self._counts.pop((record.campaign, page), None)
        elif isinstance(record, r.Committed):  # they touch every page, so none is counted again
            ids, scores = self._context.catalog.node_ids, self._scores
            for result in record.results:
                key = result.campaign, result.task // PAGE_TASKS
                if key in self._counts and result.receipts:
                    first, second = result.receipts
                    score = scores[ids[first.node]] + scores[ids[second.node]]
                    self._counts[key] += score >= _LEAST_IN_DOUBT

    def _disk(self, node: LiveNode) -> tuple[int, int]:
        return node.facts.incarnation, self._context.catalog.site.restored_floor
