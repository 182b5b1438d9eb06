"""Has storage nodes read a campaign's manifests for a client, who then needs no credentials.

One series of numbers runs through the manifests of all places that a campaign and its redos have
delivered to. So one cursor serves for all, if it never passes a manifest that has yet to be read.

A cursor is such a number and a *seal* of the places that the catalog knew. So it is refused if a
restore forgets one of those, whose manifests nobody will correct.
"""

import zlib
from collections.abc import Callable, Iterable
from functools import partial
from itertools import accumulate
from operator import itemgetter

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.context import Context
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.delivery.owed import elsewhere, flagged
from carousel.errors import CarouselError, Conflict, Unavailable
from carousel.protocol.commands import Outcome
from carousel.protocol.delivery import REPLACES, Entry, ManifestPage, OrderDone, ReadManifests

TRIES = 3


class Reading:
    """One request. It is answered once its page has been handed over, or has failed."""

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        root: Campaign,
        writers: Iterable[ManifestWriter],
        request: int,
        cursor: str,
        take: Callable[[ManifestPage], None],
        mark_dirty: Callable[["Reading"], None],
    ) -> None:
        self._context, self._root, self._request = context, root, request
        (number, _, seal), seals = cursor.partition("-"), _seals(root)
        self._since = since = int(number)
        self._seal, self._take = seals[-1], take
        self.runner = OrderRunner(context, listeners, partial(mark_dirty, self), request)
        self._tries, self.ended = 0, False
        # A listing may miss a manifest that comes meanwhile, so only those there now count.
        self._lasts = lasts = {it: root.facts.manifests.get(it.place, 0) for it in writers}
        self._through = min([max(lasts.values()), *(it.writing - 1 for it in lasts if it.writing)])
        self._to_read = [it for it in lasts if since < min(lasts[it], self._through)]
        self._found: list[tuple[int, Entry]] = []  # each with the number of its manifest
        if unread := next((it for it in lasts if it.unread), None):
            self._answer(Unavailable(f"after the restore, {unread.url} has yet to be read"))
        elif behind := next(filter(_is_left_behind, root.family), None):
            self._answer(
                Conflict(
                    f"no manifest says that a redo has superseded outputs of {behind.name}, since "
                    "it has no destination now: give it one, or go by `outputs --manifest` alone"
                )
            )
        elif since and seal not in seals:
            self._answer(
                Conflict(
                    f"the cursor {cursor} is another campaign's, or comes from manifests that a "
                    "restore has forgotten: discard what you have read, and begin again with 0"
                )
            )

    def advance(self) -> None:
        if self.ended or not self.runner.free:
            return
        if self._to_read:
            self._ask(self._to_read[-1])
        else:
            found = sorted(self._found, key=itemgetter(0))
            found = [(number, entry) for number, entry in found if number <= self._through]
            cursor = f"{found[-1][0] if found else self._since}-{self._seal}"
            self._take(ManifestPage(cursor, [entry for _, entry in found]))
            self._answer(Outcome(changed=False, message=""))

    def _ask(self, writer: ManifestWriter) -> None:
        if self._tries == TRIES:
            self._fail(writer, self.runner.outage or "no storage node answers")
            return
        self._tries += 1
        where = writer.url, writer.mark, self._root.manifest_folder, self._since
        strict = REPLACES in writer.mark and any(map(_has_unlisted_at_routes, self._root.family))
        order = partial(ReadManifests, whole=True, past_replacement=not strict)
        self.runner.send(lambda token: order(token, *where), self._read)

    def _read(self, answer: OrderDone) -> None:
        self._tries, last = 0, self._lasts[writer := self._to_read.pop()]
        found = [it for it in zip(answer.numbers, answer.entries, strict=True) if it[0] <= last]
        if not found and last not in answer.lost:
            self._fail(writer, f"number {last} is missing")
        elif found and answer.through < last:
            self._through = min(self._through, answer.through)
        self._found += found

    def _fail(self, writer: ManifestWriter, cause: str) -> None:
        self._answer(
            Unavailable(
                f"the manifests at {writer.url} cannot be read ({cause}). If they are gone for "
                f"good, the cursor {self._lasts[writer]}-{self._seal} skips all up to their last"
            )
        )

    def _answer(self, answer: Outcome | CarouselError) -> None:
        self.ended = True
        self._context.ready.replies.append((self._request, answer))


def _is_left_behind(member: Campaign) -> bool:
    """Tell whether manifests call superseded outputs standing, with no place to correct that."""
    if member.destination or not (member.destinations and member.root.facts.manifests):
        return False
    listed = flagged(member, slice(None), TaskFlag.LISTED | TaskFlag.ONCE_DELIVERED)
    return bool(
        (
            listed & (member.state != COMMITTED) & ~flagged(member, slice(None), TaskFlag.RETRACTED)
        ).any()
    )


def _has_unlisted_at_routes(member: Campaign) -> bool:
    """Tell whether a route may have files that only a replaced folder's manifests listed."""
    routed = any(there.routes for there in member.destinations)
    return routed and bool((elsewhere(member, slice(None)) & (member.state == COMMITTED)).any())


def _seals(root: Campaign) -> list[str]:
    """Give a check of the family's places so far, as it was before each was added, and is now."""
    sums = accumulate(
        root.facts.manifests,
        lambda so_far, place: zlib.crc32(place.encode(), so_far),
        initial=zlib.crc32(root.manifest_folder.encode()),
    )
    return [f"{it:08x}" for it in sums]
