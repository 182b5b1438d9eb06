"""Has any storage node remove the next paths of a removal that has been decided."""

from collections.abc import Callable

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import RemovalDecided
from carousel.core.context import Context
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.delivery.routines import Resume, Routine
from carousel.protocol.delivery import OrderDone, RemoveFiles

ORDER_PATHS = 1_000


class Remover:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        writer_at: Callable[[Campaign, str], ManifestWriter],
        turn: int,
    ) -> None:
        self._context, self._writer_at = context, writer_at
        self.runner = OrderRunner(context, listeners, self._mark_dirty, turn, self._failed)
        self._waiting: list[Resume] = []
        self._replaced = ""  # as in the answer to the latest order

    def remove(self, campaign: Campaign, removal: RemovalDecided) -> Routine[int]:
        """Give one order, and return how many of the first paths have gone. A failure gives 0."""
        there, answers = removal.destination, list[OrderDone]()
        writer = self._writer_at(campaign.root, there.url)
        mounts = self._context.catalog.site.mounts
        what = there.url, writer.mark, removal.paths[:ORDER_PATHS], writer.routes(there), mounts
        on_tape, self._replaced = there.until == "on_tape", ""
        self.runner.send(lambda token: RemoveFiles(token, *what, on_tape), answers.append)
        while not self.runner.free:
            yield self._waiting.append
        if self._replaced and campaign.place == writer.place:
            writer.get_ready(campaign)
            writer.learn_mark(self._replaced)
        return answers[0].removed if answers else 0

    def _mark_dirty(self) -> None:
        while self._waiting:
            self._waiting.pop()(None)

    def _failed(self, replaced: str) -> None:
        self._replaced = replaced
