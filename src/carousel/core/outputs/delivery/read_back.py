"""Has a storage node read outputs where they were delivered, and store those that no node has."""

from collections.abc import Callable
from functools import partial
from itertools import compress

import numpy as np

from carousel.core.catalog.campaign import NO_NODE, Campaign
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.outputs.delivery import delivery_items
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners
from carousel.core.outputs.delivery.verifier import DeliveryVerifier
from carousel.core.outputs.replicas.needs import Need, Needs, kept
from carousel.protocol.delivery import OrderDone, ReadBackOutputs


class ReadBack(DeliveryVerifier):
    """An output counts as seen once a node has read it through. If it had no copy, that node is
    then its holder. An output that is being recalled from tape is put off.
    """

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        campaign: Campaign,
        writer: ManifestWriter,
        mark_dirty: Callable[[DeliveryVerifier], None],
        needs: Needs,
    ) -> None:
        super().__init__(context, listeners, campaign, writer, mark_dirty)
        self._needs = needs

    def _order(self, commits: list[Commit]) -> None:
        there, sums = self._places[-1], [it.sha256 for it in commits]
        sought = delivery_items.as_delivered(
            self._context.catalog, self._campaign, commits, there.path
        )
        campaign, tasks = self._campaign, np.array([it.task for it in commits])
        has_copy = self._needs.of_pairs(campaign.holders[tasks]) < Need.STRANDED
        checked = campaign.attempt[tasks[has_copy & kept(campaign, tasks)]].tolist()
        self.runner.send(
            lambda token: ReadBackOutputs(
                token, there.url, self._mark, sought, sums, *self._how, checked
            ),
            partial(self._stored, commits, checked),
            1 + max(sum(file.size for file in it.files) for it in commits),
        )

    def _stored(self, commits: list[Commit], checked: list[int], answer: OrderDone) -> None:
        tried, campaign = [it.task for it in commits[: len(answer.found)]], self._campaign
        stored = np.array(list(compress(tried, answer.found)), np.int64)
        bare = stored[self._needs.of_pairs(campaign.holders[stored]) >= Need.STRANDED]
        bare = bare[~np.isin(campaign.attempt[bare], checked)]
        holders = np.full((len(bare), 2), [self.runner.answered_by, NO_NODE], np.int16)
        self._needs.set_holders(campaign, bare, holders)
        self._put_off += [it.task for it in commits if it.attempt in answer.recalling]
        self._unseen.difference_update(stored.tolist())
        self._untried = sorted(set(self._untried).difference(tried))
