"""Shows a command files that it shares with others as regular files that it cannot change.

Each is a read-only bind mount at the input's path, in the shepherd's own mount namespace. What lies
under a mount is never an empty file: a process outside the namespace, such as Docker's daemon, sees
the hard link or the symbolic link that the input was before. journal/read-only-inputs.md says why.
"""

import os
import shutil
from collections.abc import Sequence
from pathlib import Path

from carousel.worker import hiding
from carousel.worker.removal import remove_tree

ALIAS = "read-only"  # in the worker's scratch: where a shepherd mounts that same folder again
VIEW = "view"  # in an attempt's folder: what is mounted over `in`


class ReadOnlyMounts:
    """One attempt's mounts. Descriptors keep track of them, since a command may rename folders."""

    def __init__(self, folder: str) -> None:
        self._folder, self._has_view = folder, False
        self._roots: list[int] = []  # of the mounts that `remove` has to detach

    def add(self, hard_links: Sequence[str], symbolic_links: Sequence[str]) -> None:
        """Mount over these inputs. A symbolic link must lead into a read-only mount.

        Each source is read-only already, so the mount is too from its first moment. A later remount
        would not reach the copy of the mount that a running container gets.
        """
        scratch = os.path.dirname(self._folder)
        alias = _read_only_alias(scratch) if hard_links else ""
        sources = {path: alias + path.removeprefix(scratch) for path in hard_links}
        sources |= {path: os.readlink(path) for path in symbolic_links}
        if symbolic_links:
            self._cover_with_regular_files()
        for path, source in sources.items():
            hiding.bind(source, path)
            if not self._has_view:
                self._roots.append(os.open(path, os.O_PATH))

    def remove(self) -> None:
        while self._roots:
            hiding.detach(f"/proc/self/fd/{self._roots[-1]}")
            os.close(self._roots.pop())
        if self._has_view:
            remove_tree(f"{self._folder}/{VIEW}")

    def _cover_with_regular_files(self) -> None:
        """A folder lists a mount point with the type of what lies under it, so a link won't do."""
        inputs, view = f"{self._folder}/in", f"{self._folder}/{VIEW}"
        shutil.copytree(inputs, view, copy_function=_link_or_make_empty)
        hiding.bind(view, inputs)
        self._has_view = True
        self._roots.append(os.open(inputs, os.O_PATH))


def _link_or_make_empty(source: str, target: str) -> None:
    if os.path.islink(source):
        Path(target).touch()
    else:
        os.link(source, target)


def _read_only_alias(scratch: str) -> str:
    """Return a second path of the scratch, which takes no write and shows no attempt's mounts."""
    os.makedirs(alias := f"{scratch}/{ALIAS}", exist_ok=True)
    if not hiding.is_read_only(alias):
        hiding.freeze(scratch, alias)
    return alias
