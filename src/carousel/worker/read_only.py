"""Shows a command files that it shares with others as regular files that it cannot change.

Each is a read-only bind mount at the input's path, in the runner's own mount namespace. What lies
under a mount is never an empty file: a process outside the namespace, such as Docker's daemon, sees
a symbolic link. journal/read-only-inputs.md says why.

No such link is a way to write to the archive. Where the machine lets the site's disk be written,
the link leads back into the runner's namespace, to the mount that covers it.
"""

import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from carousel.worker import hiding
from carousel.worker.removal import remove_tree

ALIAS = "read-only"  # in the worker's scratch: where a runner mounts that same folder again
VIEW = "view"  # in an attempt's folder: what is mounted over the linked inputs' folders


class ReadOnlyMounts:
    """One attempt's mounts. Descriptors keep track of them, since a command may rename folders."""

    def __init__(self, folder: str, is_exposed: bool) -> None:
        self._folder, self._is_exposed = folder, is_exposed
        self._roots: list[int] = []  # of the mounts that `remove` has to detach

    def add(self, links: Sequence[str]) -> None:
        """Mount over these inputs, and over the copied inputs in their folders. Each link leads
        into a read-only mount, or to a cached file.

        Each source is read-only already, so the mount is too from its first moment. A later remount
        would not reach the copy of the mount that a running container gets.
        """
        folders = {Path(link).parent for link in links}
        for folder in sorted(folders):
            if folders.isdisjoint(folder.parents):  # a cover takes in all that lies below
                self._cover(str(folder))

    def remove(self) -> None:
        while self._roots:
            hiding.detach(f"/proc/self/fd/{self._roots[-1]}")
            os.close(self._roots.pop())
        remove_tree(f"{self._folder}/{VIEW}")

    def _cover(self, folder: str) -> None:
        """A folder lists a mount point with the type of what lies under it, so a link won't do."""
        view, sources = f"{self._folder}/{VIEW}/{len(self._roots)}", {}

        def make_mount_point(path: str, in_view: str) -> None:
            sources[path] = self._read_only_source(path)
            Path(in_view).touch()

        shutil.copytree(folder, view, copy_function=make_mount_point)
        for link in filter(os.path.islink, sources):
            if self._is_exposed and sources[link] == os.readlink(link):  # it leaves the scratch
                os.unlink(link)
                os.symlink(f"/proc/{os.readlink('/proc/self')}/root{link}", link)
        hiding.bind(view, folder)
        self._roots.append(os.open(folder, os.O_PATH))
        for path, source in sources.items():
            hiding.bind(source, path)

    def _read_only_source(self, path: str) -> str:
        scratch = os.path.dirname(self._folder)
        file = os.readlink(path) if os.path.islink(path) else path
        if not file.startswith(f"{scratch}/"):
            return file
        return _read_only_alias(scratch) + file.removeprefix(scratch)


def _read_only_alias(scratch: str) -> str:
    """Return a second path of the scratch, which takes no write and shows no attempt's mounts."""
    os.makedirs(alias := f"{scratch}/{ALIAS}", exist_ok=True)
    if not hiding.is_read_only(alias):
        hiding.freeze(scratch, alias)
    return alias
