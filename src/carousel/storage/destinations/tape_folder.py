"""A grid folder whose files count only once the site has them on tape, and whole.

A file is looked at each time that the site is asked about it, since a site may hide it once it is
offline. Damage is marked at the site, where every node sees it, even after a restore.
An offline file for which the site shows no checksum is recalled, and released once it is read.
"""

import contextlib
from collections.abc import Callable
from functools import partial
from itertools import compress
from typing import NamedTuple

from carousel.errors import Conflict, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.worker import OutputFile
from carousel.storage.destinations.archive import NotOnTapeYet
from carousel.storage.destinations.grid import GridFolder
from carousel.storage.destinations.grid_server import Facts, Whereabouts
from carousel.storage.destinations.place import Write

REMEMBERED_SUMS = 500_000  # each takes about 150 bytes


class _Seen(NamedTuple):
    """What the site says of a file, and what its server shows."""

    path: str
    said: Whereabouts
    shown: Facts | None

    @property
    def can_be_read(self) -> bool:
        return bool(self.shown and self.said.on_disk)

    @property
    def can_be_checked(self) -> bool:
        return bool(self.shown and (self.said.on_disk or self.shown.adler32 != NO_CHECKSUM))


class TapeFolder:
    """Each path has its output's id, so no other output's file is ever there."""

    def __init__(self, folder: GridFolder, sums: dict[bytes, int], drops: bool) -> None:
        """The `sums` are Adler-32s by SHA-256. They spare reading a copy for each question.

        If the campaign `drops` its copies, the site's word alone does not make a file count.
        """
        self._folder, self._sums, self._drops = folder, sums, drops

    def add(self, writes: list[Write]) -> list[int]:
        """Create the files that the site lacks. Once all are on tape, give their Adler-32s."""
        files = self._look(paths := [write.draft.path for write in writes])
        if any(list(map(self._supply, files, writes))):
            files = self._look(paths)
        final = all(it.said.is_safe(write.size) for it, write in zip(files, writes, strict=True))
        damaged = [
            it
            for it, write in zip(files, writes, strict=True)
            if self._is_damaged(it, write, partial(self._sum, write), final)
        ]
        for it, write in zip(files, writes, strict=True):
            it.said.refuse_trouble(write.size)
        if damaged:
            self._folder.release([it.path for it in damaged])
            where = "on tape" if damaged[0].said.on_tape else "at the site"
            raise Conflict(f"{damaged[0].path} is {where}, with other content")
        if not final:
            raise NotOnTapeYet("the site has yet to archive it")
        unseen = [
            it.path
            for it, write in zip(files, writes, strict=True)
            if write.size and not it.can_be_checked
        ]
        self._await_recall(unseen)
        if unseen and self._drops:
            raise Conflict(
                f"{unseen[0]} is on tape, but cannot be checked: the site shows no checksum of it, "
                "and refuses to recall it. Get the right `storage.stage`, or amend with --no-drop"
            )
        self._folder.release(paths)
        sums = list(map(self._sum, writes))
        for write in writes:
            self._sums.pop(write.sha256, None)
        return sums

    def find(self, paths: list[str], committed: list[OutputFile]) -> list[int] | None:
        """Give the site's Adler-32s once all these files are on tape, or None if it lacks one."""
        files = list(zip(self._look(paths), committed, strict=True))
        final = all(it.said.is_safe(file.size) for it, file in files)
        if any(self._is_gone(it) or self._is_damaged(it, file, None, final) for it, file in files):
            return None
        if not final:
            raise NotOnTapeYet("the site has yet to archive it")
        # With no copy there is no Adler-32 to compare the site's with.
        self._await_recall([it.path for it, file in files if file.size and not it.can_be_read])
        self._folder.release(paths)
        return [it.shown.adler32 if it.shown else NO_CHECKSUM for it, _ in files]

    def shows(self, path: str, size: int) -> bool:
        """Go by the site's word, since its server may hide a file that is offline."""
        return self._folder.locate([path])[0].is_safe(size)

    def offline_sum(self, path: str, size: int) -> int:
        """Give the site's Adler-32 of a file that is on tape alone, if it shows one."""
        ((_, said, shown),) = self._look([path])
        return shown.adler32 if shown and said.is_safe(size) and not said.on_disk else NO_CHECKSUM

    def bring_online(self, paths: list[str]) -> list[bool]:
        """Tell which of these files can be read. Raise NotOnTapeYet while any is being recalled."""
        said = self._folder.locate(paths)
        offline = (it.on_tape and not it.on_disk for it in said)
        with contextlib.suppress(Conflict):  # the site has tried, and failed
            self._await_recall(list(compress(paths, offline)))
        return [it.on_disk for it in said]

    def release(self, paths: list[str]) -> None:
        self._folder.release(paths)

    def _await_recall(self, paths: list[str]) -> None:
        if paths and self._folder.recall(paths):
            raise NotOnTapeYet("the site has yet to recall it, so that it can be checked")

    def remove(self, path: str, output_id: str) -> None:
        """Only the site's word tells whether a file that its server hides has gone."""
        hidden = not self._folder.is_file(path)
        self._folder.remove_file(path)
        if hidden and self._folder.locate([path])[0].on_tape:
            raise Unavailable(f"the site was asked to remove {path}, and still has it on tape")
        self._folder.mark_damaged(path, False)
        self._folder.remove_folders(path, output_id)

    def _look(self, paths: list[str]) -> list[_Seen]:
        found = zip(paths, self._folder.locate(paths), strict=True)
        return [
            _Seen(path, said, self._folder.facts(path) if said.is_there else None)
            for path, said in found
        ]

    def _supply(self, file: _Seen, write: Write) -> bool:
        """Write the file if the site lacks it, or has lost all its bytes, and tell if so."""
        emptied = bool(write.size and file.shown and file.shown.size == 0 and not file.said.on_tape)
        if lacking := emptied or not file.said.locality:
            self._folder.add(write, over_empty=emptied)
        return lacking

    def _is_gone(self, file: _Seen) -> bool:
        """An error that does not say so may pass."""
        if file.said.locality:
            return not file.said.is_there
        if not self._folder.has_folder_of(file.path):
            return True
        return file.said.no_such_file and not self._folder.is_file(file.path)

    def _is_damaged(
        self,
        file: _Seen,
        committed: Write | OutputFile,
        adler32: Callable[[], int] | None,
        final: bool,
    ) -> bool:
        """Go by its size and checksum. With none to compare, read it back before it counts, unless
        that would recall it. If nothing tells, it is as it was last found.
        """
        path, said, shown = file
        marked = self._folder.is_marked_damaged(path)
        if shown and shown.size not in (None, committed.size):
            damaged = True
        elif shown and adler32 and shown.adler32 != NO_CHECKSUM:
            damaged = shown.adler32 != adler32()
        elif shown and said.on_disk and (final or marked):
            if (sha256 := self._folder.sha256(path)) is None:
                raise NotOnTapeYet("the file has just left the site's disk")
            damaged = sha256 != committed.sha256
        else:
            return marked
        if damaged != marked:
            self._folder.mark_damaged(path, damaged)
        return damaged

    def _sum(self, write: Write) -> int:
        if (adler32 := self._sums.get(write.sha256)) is None:
            if len(self._sums) >= REMEMBERED_SUMS:  # most are of files that another node delivered
                self._sums.clear()
            adler32 = self._sums[write.sha256] = write.adler32()
        return adler32
