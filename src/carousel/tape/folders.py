"""Lists a folder of a mounted file system. It opens no file, so it recalls none."""

import os
import stat
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from carousel.tape.gateway.adapter import Entry, Page, Refused

PAGE_ENTRIES = 10_000


def pages(path: str, root: str, but: Path) -> Iterator[Page]:
    """List the folder at `path`, which is under `root`, without the cluster's own folder, `but`."""
    try:
        if Path(path).resolve().is_relative_to(but) and not Path(root).is_relative_to(but):
            return
        with os.scandir(path) as found:
            while some := list(islice(found, PAGE_ENTRIES)):
                page = Page([], [], [])
                for entry in some:
                    if why := _add(page, entry, root):
                        page.skipped.append((entry.name, why))
                yield page
    except OSError as error:
        raise Refused(f"{path}: {error.strerror}") from None


def _add(page: Page, entry: os.DirEntry[str], root: str) -> str | None:
    """Add a file or a folder to the page, or else say why not."""
    try:
        facts = entry.stat()
    except OSError as error:
        return error.strerror
    if stat.S_ISDIR(facts.st_mode):
        if entry.is_symlink():
            return "it is a link to a folder"
        page.folders.append(entry.name)
    elif not stat.S_ISREG(facts.st_mode):
        return "it is not a plain file"
    elif entry.is_symlink() and not Path(entry).resolve().is_relative_to(Path(root).resolve()):
        return f"it is a link that leads out of {root}"
    else:
        page.files.append(Entry(entry.name, facts.st_size, int(facts.st_mtime)))
    return None
