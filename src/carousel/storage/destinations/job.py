"""The part of an order that is done at one place: the destination, or one of its routes."""

import contextlib
import dataclasses
import hashlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from carousel.common import streams
from carousel.errors import CarouselError, Conflict, Unavailable
from carousel.protocol import delivery as m
from carousel.protocol import paths
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.worker import OutputFile
from carousel.storage.destinations.bucket import Bucket
from carousel.storage.destinations.folder import Folder
from carousel.storage.destinations.grid import GridFolder
from carousel.storage.destinations.place import PathClosed, Place, Unguarded, Write
from carousel.storage.destinations.tape_folder import TapeFolder


@dataclass(frozen=True, slots=True)
class Job:
    """Its calls block."""

    target: m.Target
    place: Place
    wanted: Callable[[], bool]
    sums: dict[bytes, int]  # the node's, for a TapeFolder
    drops: bool = False  # as in DeliverOutputs

    @property
    def _tape(self) -> TapeFolder | None:
        """Give the place, if outputs arrive only once it has them on tape."""
        if not self.target.on_tape:
            return None
        if not isinstance(self.place, GridFolder):
            raise Unavailable("only a WebDAV destination can say what is on tape")
        return TapeFolder(self.place, self.sums, self.drops)

    def check(self) -> None:
        self.place.check(self.target.mark)

    def begin_deliveries(self, of_nothing: bool) -> None:
        self.check()
        if of_nothing and isinstance(self.place, Folder):
            self.place.offer_reserve()
        elif isinstance(self.place, Folder | Bucket):
            self.place.keep_reserve()

    def check_wanted(self) -> None:
        if not self.wanted():
            raise Unavailable("the order has lapsed")

    def send(self, writes: list[Write], final: bool) -> list[int]:
        """Have the files at their paths, and give their Adler-32s. If this is not `final`, another
        place has yet to archive the output, and files that are there are not read each time.
        """
        if tape := self._tape:
            return tape.add(writes)
        if final:
            return list(map(self._send_file, writes))
        for write in writes:
            self.place.add(write)
        return []

    def _send_file(self, write: Write) -> int:
        sums: list[int] = []

        def summed(piece_bytes: int) -> Iterator[bytes]:
            checksum = streams.Adler32()
            for piece in write.pieces(piece_bytes):
                checksum.update(piece)
                yield piece
            sums.append(checksum.value)

        path = write.draft.path
        refusal: CarouselError = Conflict(f"{path} is there already, with other content")
        try:
            if self.place.add(dataclasses.replace(write, pieces=summed)):
                return sums[-1]
        except Unguarded as error:  # it may be there since before the path was contested
            refusal = error
        if self.place.sha256(path) != write.sha256:
            raise refusal
        return write.adler32()

    def add_empty_folders(self, wanted: list[str]) -> None:
        if isinstance(self.place, Folder):
            self.check()
            for path in wanted:
                self.check_wanted()
                with contextlib.suppress(Conflict, UnicodeEncodeError):  # the manifests list it
                    paths.check_path(path)
                    self.place.add_empty_folder(path)
            self.check()

    def seek(self, delivery_item: m.DeliveryItem) -> m.Arrival | None:
        """No node has this output, but it may have been delivered without the catalog knowing."""
        for _ in range(2):  # the second time, the destination has just shown that it works
            for template in delivery_item.templates:
                if (tape := self._tape) and "{output_id}" in template:
                    sums = tape.find(paths.paths_of(delivery_item, template), delivery_item.files)
                else:
                    sums = [] if not tape and has_all(self.place, delivery_item, template) else None
                if sums is not None:
                    self.check()
                    return m.Arrival(delivery_item.key.attempt, template, sums)
            self.prove()
        return None

    def offline_sum(self, path: str, size: int, past_errors: bool) -> int:
        """Give the site's Adler-32 of a file that only a recall could read, or else NO_CHECKSUM."""
        with contextlib.suppress(Conflict, *[OSError, PathClosed] * past_errors):
            if tape := self._tape:
                return tape.offline_sum(path, size)
        return NO_CHECKSUM

    def has(self, path: str, file: OutputFile, past_errors: bool) -> bool:
        """Tell whether the path has this file's bytes now. Raise NotOnTapeYet during its recall."""
        if not self._shows(self._tape or self.place, path, file.size, past_errors):
            return False
        if not file.size:
            return True
        if (tape := self._tape) and not all(tape.bring_online([path])):
            return False
        self.read_into(path, (digest := hashlib.sha256()).update, past_errors)
        return digest.digest() == file.sha256

    def _shows(self, place: Place | TapeFolder, path: str, size: int, past_errors: bool) -> bool:
        self.check_wanted()
        with contextlib.suppress(Conflict, *[OSError, PathClosed] * past_errors):
            return place.shows(path, size)
        return False

    def can_read(self, files: list[tuple[str, int]], past_errors: bool) -> list[bool]:
        """Tell which of these paths have a file of the given size, on disk. Raise NotOnTapeYet
        while the site recalls any of them.
        """
        tape, wanted = self._tape, [path for path, _ in files]
        online = tape.bring_online(wanted) if tape else [True] * len(files)
        pairs = zip(online, files, strict=True)
        return [its and self._shows(self.place, *file, past_errors) for its, file in pairs]

    def read_into(self, path: str, sink: streams.Sink, past_errors: bool) -> None:
        """Pass on a file's bytes. After an error that is passed over, some are missing."""

        def pass_on(piece: bytes | memoryview) -> None:
            self.check_wanted()
            sink(piece)

        try:
            self.place.read_into(path, pass_on)
        except (OSError, Conflict, Unavailable) as error:
            if not past_errors:  # the caller would take an OSError for its own disk's
                raise Unavailable(f"{path} cannot be read back: {error}") from None
        if tape := self._tape:
            tape.release([path])

    def prove(self) -> None:
        self.place.prove(self.target.mark)

    def remove(self, doomed: list[m.DoomedPath], end_at: float) -> int:
        """Remove the first of these paths, and more until `end_at`. Return how many."""
        self.check()
        for done, it in enumerate(doomed):
            if done and time.monotonic() > end_at:
                return done
            if not it.path or (it.is_folder and not isinstance(self.place, Folder)):
                continue
            if not it.output_id or it.output_id not in it.path:
                raise Conflict(f"{it.path} lacks its output's id, and is never removed")
            self.check_wanted()
            with contextlib.suppress(Conflict, UnicodeEncodeError):  # it was never written
                paths.check_path(it.path)
                (self._tape or self.place).remove(it.path, it.output_id)
        return len(doomed)


def has_all(place: Place, delivery_item: m.DeliveryItem, template: str) -> bool:
    """Tell whether the place has each of the item's files under this template."""
    files = zip(paths.paths_of(delivery_item, template), delivery_item.files, strict=True)
    return all(place.sha256(path) == file.sha256 for path, file in files)
