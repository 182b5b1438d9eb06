"""Lists a folder of a mounted file system. It opens no file, so it recalls none."""

import os
import stat
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from carousel.errors import Unavailable
from carousel.tape import online_files
from carousel.tape.gateway.adapter import Entry, NotDone, Page, Refused

PAGE_ENTRIES = 10_000
# The folders in which file servers show earlier states of their files.
SNAPSHOTS = frozenset(
    (".snapshot", ".snapshots", ".snap", ".zfs", "~snapshot", "#snapshot", "@Recently-Snapshot")
)


def pages(path: str, root: str, but: Path) -> Iterator[Page]:
    """List the folder at `path`, which is under `root`, without the cluster's own folder, `but`."""
    try:
        if Path(path).resolve().is_relative_to(but) and not Path(root).is_relative_to(but):
            return
        with os.scandir(path) as found:
            while some := list(islice(found, PAGE_ENTRIES)):
                page = Page([], [], [], [])
                for entry in some:
                    _add(page, entry)
                yield page
    except OSError as error:
        raise _failure(f"{path}: {error.strerror}", error) from None


def _add(page: Page, entry: os.DirEntry[str]) -> None:
    try:
        facts = entry.stat(follow_symlinks=False)
    except FileNotFoundError:
        page.skipped.append((entry.name, "it went while its folder was being listed"))
    except OSError as error:
        page.failed.append((entry.name, _failure(str(error.strerror), error)))
    else:
        if stat.S_ISDIR(facts.st_mode):
            if entry.name == online_files.FOLDER:
                return
            page.folders.append(entry.name)
        elif stat.S_ISREG(facts.st_mode):
            page.files.append(Entry(entry.name, facts.st_size, int(facts.st_mtime)))
        else:
            kind = "a link" if stat.S_ISLNK(facts.st_mode) else "not a plain file"
            page.skipped.append((entry.name, f"it is {kind}"))


def _failure(detail: str, error: OSError) -> NotDone | Refused:
    lasting = isinstance(error, PermissionError | FileNotFoundError | NotADirectoryError)
    return Refused(detail) if lasting else NotDone(Unavailable(detail))
