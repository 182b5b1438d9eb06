"""Which files of an output a step reads, and how many of them one task takes."""

from itertools import accumulate

import msgspec
from msgspec.structs import replace

from carousel.core.interface import Commit
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, Reading
from carousel.protocol.patterns import matcher
from carousel.protocol.worker import OutputFile, log_name


class Chosen(msgspec.Struct, gc=False):
    file: OutputFile
    offset: int  # within its output
    executable: bool = False
    empty_folders: str = ""  # as in OutputPart


class Selection:
    def __init__(self, reading: Reading) -> None:
        self.configure(reading)

    def configure(self, reading: Reading) -> None:
        self.reading, self._matches = reading, matcher(reading.files)
        several = reading.bytes_per_task or reading.group_by or reading.with_raw
        self.group_by = reading.group_by or "dataset"
        self.whole_groups = bool(reading.group_by)  # within the limits, each is for one task
        self.has_limit = bool(reading.files_per_task or reading.bytes_per_task)
        room = MAX_INPUTS_PER_TASK - len(reading.shared)
        self.most_files = min(reading.files_per_task or (room if several else 1), room)
        self.most_tasks = reading.sample or 2**63
        self.most_bytes = reading.bytes_per_task or 2**63

    def wants(self, name: str) -> bool:
        return bool(self._matches(name))

    def unwanted(self, commit: Commit) -> set[str]:
        """The files that it leaves out, but for a log that was kept."""
        return {f.name for f in commit.files if not (self._matches(f.name) or _is_log(f, commit))}

    def of(self, commit: Commit) -> list[Chosen]:
        """Choose its files. The first brings the empty folders that the patterns match."""
        chosen, tree = self._files_of(commit), commit.tree
        if tree.executables:
            executables = set(tree.executables)
            chosen = [replace(one, executable=one.file.name in executables) for one in chosen]
        if chosen and tree.empty_folders:
            folders = "\0".join(filter(self._matches, tree.empty_folders))
            chosen[0] = replace(chosen[0], empty_folders=folders)
        return chosen

    def _files_of(self, commit: Commit) -> list[Chosen]:
        """A log that was kept is no result, and so is no input."""
        files = commit.files
        if len(files) == 1 and self._matches(files[0].name) and not _is_log(files[0], commit):
            return [Chosen(files[0], 0)]
        offsets = accumulate((file.size for file in files), initial=0)
        return [
            Chosen(file, at)
            for file, at in zip(files, offsets, strict=False)
            if self._matches(file.name) and (at or not _is_log(file, commit))
        ]

    def fits(self, files: int, size_bytes: int) -> bool:
        """A single file always does."""
        return files == 1 or (files <= self.most_files and size_bytes <= self.most_bytes)

    def split(self, chosen: list[Chosen], pieces: int | None = None) -> list[list[Chosen]]:
        """Share one output's files out among tasks. After a redo, their number is given."""
        parts: list[list[Chosen]] = [[]]
        size_bytes = 0
        for one in chosen:
            if not self.fits(len(parts[-1]) + 1, size_bytes + one.file.size):
                parts.append([])
                size_bytes = 0
            parts[-1].append(one)
            size_bytes += one.file.size
        if pieces is None or pieces == len(parts):
            return parts
        each = len(chosen) / pieces
        return [chosen[round(n * each) : round((n + 1) * each)] for n in range(pieces)]


def _is_log(file: OutputFile, commit: Commit) -> bool:
    return file.name.endswith(".log") and file.name == log_name(commit.attempt)


def size_of(chosen: list[Chosen]) -> int:
    return sum([one.file.size for one in chosen])
