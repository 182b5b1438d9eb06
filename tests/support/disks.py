"""Power cuts: all that a node has written, but not fsynced, is gone."""

import os
import shutil
import stat
from pathlib import Path


class Disks:
    """Remembers each file's bytes and each folder's entries as of its last fsync in this process.

    It sees only Python's calls, so nothing that etcd or SQLite has written survives.
    """

    def __init__(self) -> None:
        self.synced: dict[int, bytes | dict[str, tuple[int, bool]]] = {}  # by inode
        self.pinned: dict[int, int] = {}  # open, so that no inode's number is used again

    def sync(self, file) -> None:
        path = Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}")
        inode, is_folder = self._pin(path)
        if not is_folder:
            self.synced[inode] = path.read_bytes()
            return
        entries = {}
        for entry in path.iterdir():
            try:
                entries[entry.name] = self._pin(entry)
            except FileNotFoundError:
                continue
        self.synced[inode] = entries

    def cut(self, *folders: Path) -> None:
        """Of nodes that are down."""
        for folder in folders:
            inode = folder.stat().st_ino
            shutil.rmtree(folder)
            self._restore(folder, inode, True)

    def _restore(self, path: Path, inode: int, is_folder: bool) -> None:
        if not is_folder:
            path.write_bytes(self.synced.get(inode, b""))
            return
        path.mkdir()
        for name, entry in self.synced.get(inode, {}).items():
            self._restore(path / name, *entry)

    def _pin(self, path: Path) -> tuple[int, bool]:
        descriptor = os.open(path, os.O_PATH)
        found = os.fstat(descriptor)
        if self.pinned.setdefault(found.st_ino, descriptor) != descriptor:
            os.close(descriptor)
        return found.st_ino, stat.S_ISDIR(found.st_mode)
