"""Turns what a command left in its output folder into the task's one output."""

import contextlib
import errno
import os
import stat
from collections.abc import Collection, Iterator
from itertools import islice
from pathlib import Path

from carousel.protocol.template import MOST_FOLDERS_DEEP
from carousel.protocol.worker import Tree
from carousel.worker.outcomes import NoResult

MAX_OUTPUT_FILES = 10_000
MAX_NAMES_BYTES = 1 << 20  # the names go into the catalog
NAMED_AT_MOST = 10


def collect(folder: Path | str, required: list[str], log_tail: str) -> tuple[dict[str, int], Tree]:
    """Give the files' sizes by name, and the rest. Raises NoResult for a bad output."""
    try:
        sizes, tree = _list(folder, log_tail)
        for name in required:
            if not sizes.get(name):
                state = "empty" if name in sizes else "missing"
                raise _failure(f"required output {state}", name, log_tail)
        return sizes, tree
    except OSError as error:
        if error.errno == errno.ENAMETOOLONG:
            raise _failure("output path too long", error.filename[:200], log_tail) from error
        if not isinstance(error, PermissionError | FileNotFoundError):
            raise
        raise _failure("output cannot be read", str(error), log_tail) from error


def empty_output(attempt_folder: Path, ours: Collection[Path], log_tail: str) -> NoResult:
    """The failure of a command that left nothing. It names what the command wrote instead."""
    found = files_under(attempt_folder)
    theirs = (str(path.relative_to(attempt_folder)) for path in found if path not in ours)
    names = ", ".join(map(repr, sorted(islice(theirs, NAMED_AT_MOST)))) or "no file"
    advice = (
        f"empty output: no byte is in the output folder, out/. The command left {names}. Write"
        ' into {output}, or end the command with ">", "NAME". If an empty output is right, set'
        " allow_empty_output = true in the campaign's file"
    )
    return NoResult("failed", "empty output", f"{log_tail}\n{advice}".lstrip("\n"))


def files_under(folder: Path) -> Iterator[Path]:
    """`os.walk` would recurse for each level."""
    pending = [folder]
    while pending:
        with contextlib.suppress(OSError), os.scandir(pending.pop()) as entries:
            for entry in entries:
                if entry.is_dir(follow_symlinks=False):
                    pending.append(Path(entry))
                else:
                    yield Path(entry)


def _failure(cause: str, detail: str, log_tail: str) -> NoResult:
    return NoResult("failed", cause, f"{log_tail}\n{cause}: {detail!r}".lstrip("\n"))


def _list(folder: Path | str, log_tail: str) -> tuple[dict[str, int], Tree]:
    """Links are refused: one could carry off any file that the worker can read."""
    sizes: dict[str, int] = {}
    names_bytes, pending, tree = 0, [""], Tree()
    while pending:
        below = pending.pop()
        info, name = os.lstat(path := f"{folder}{below}"), below[1:] or "."
        if stat.S_ISDIR(info.st_mode):
            pending += (entries := [f"{below}/{entry}" for entry in os.listdir(path)])
            if entries or not below:
                continue
            tree.empty_folders.append(name)
        elif not stat.S_ISREG(info.st_mode) or not below:
            raise _failure("output is not a regular file", name, log_tail)
        elif not os.access(path, os.R_OK):
            raise _failure("output cannot be read", name, log_tail)
        else:
            sizes[name] = info.st_size
            tree.executables += [name] * bool(info.st_mode & stat.S_IXUSR)
        if name.encode(errors="replace") != os.fsencode(name):
            raise _failure("output name is not UTF-8", name, log_tail)
        if name.count("/") > MOST_FOLDERS_DEEP:
            raise _failure("output too deep", f"at most {MOST_FOLDERS_DEEP} folders", log_tail)
        names_bytes += len(name)
        most = max(len(sizes), len(tree.empty_folders))
        if most > MAX_OUTPUT_FILES or names_bytes > MAX_NAMES_BYTES:
            limits = f"at most {MAX_OUTPUT_FILES} files, with {MAX_NAMES_BYTES} bytes of names"
            limits += ", and as many empty folders"
            raise _failure("too many output files", limits, log_tail)
    return sizes, tree
