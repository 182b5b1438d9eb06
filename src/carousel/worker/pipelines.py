"""Finds the failures that a shell drops: of earlier stages, `<(...)`, `>(...)` and `&`.

A shell makes a pipe just before it forks the writer, so only that child is born with both ends.
If another process then takes the pipe for its input, the child is a stage. Otherwise it is a
`$(...)`, whose status the script gets. Bash moves the reading end of a `<(...)` above the other.

Stages run at once, so their events come in any order. Only facts are noted as they come, and
statuses are judged at the end.

Each method is for a process that is stopped, and may raise OSError if that has been killed.
This file imports only the standard library, as the warden does.
"""

import contextlib
import math
import os
import re
import signal
import stat
from collections.abc import Iterator
from typing import NamedTuple

SHELL = re.compile(r"(?:[bd]?a|z|mk)?sh(?:-[\w.]+)?")
# Their status 1 is an answer, whatever they have printed.
ANSWERS_WITH_1 = re.compile(r"\w*grep|rg|(?:[sz]|[bx]z)?(?:diff|cmp)|which|expr|jq|ps|tty")
# Each reports its child's status 1 with this one.
PASSES_ON = {"xargs": 123, "timeout": 1, "time": 1}
STOPS_EARLY = re.compile(rb"head\0|\w*grep\0(?:.*\0)?(?<!-e\0)-(?:[A-Za-z]*(?:q|m\0?\d)|-quiet)")
# Each of these is looked for in a shell's arguments and script.
HANDLES_STAGES = re.compile(rb"(?i)(?:-[a-z]*o[a-z]*|\bsetopt\b.*)[\s\0'\"]+pipe_?fail|pipestatus")
EXIT_1 = re.compile(rb"\b(?:exit|return) +1\b")
SOURCES = rb"\bsource\s|(?:^|[\n\0;&|({]|\b(?:then|else|do)\b)[ \t]*\.[ \t]"
MAY_END_ON_A_TEST = re.compile(rb"&&|[;&\n][ \t]*done\b|" + SOURCES)
STARTS_JOB = re.compile(rb"(?<![&<>|])&(?![&>])")
MAY_WAIT = re.compile(rb"(?<![-/.])\bwait\b(?![-/.])|" + SOURCES)
QUOTED_OR_COMMENT = re.compile(rb"""("[^"\n\0]*"|'[^'\n\0]*')|(?<![^\s\0])#[^\n\0]*""")
SWITCHED_OFF = b"CAROUSEL_PIPEFAIL=0"
SCRIPT_BYTES = 1 << 20
TIME_IS_UP, NOT_FOUND, SIGNALLED = 124, 127, 128
MESSAGE_BYTES = 1_024  # no more than a complaint


class _Script(NamedTuple):
    """What only a shell's text can tell."""

    handles_stages: bool = False
    means_1: bool = False  # a subshell's 1 is an `exit 1`, and no false test
    leaves_jobs: bool = False  # it starts some with `&`, and waits for none


class _Process:
    def __init__(self, parent: "_Process | None", stdout: str) -> None:
        self.parent, self.inherited_stdout = parent, stdout
        self.shell: bool = bool(parent and parent.shell)  # one that is watched, or its subshell
        self.script: _Script = parent.script if parent else _Script()
        self.from_file = False  # it is a shell that was started on a script file
        self.streams: tuple[str, str] | None = None  # its output and errors, at its last exec
        self.pipes: list[str] = []  # those that it was born to write
        self.substituted = False  # it is a `<(...)` or a `>(...)`
        self.may_be_job = False  # if it is one, nothing waits for it
        self.is_job = False
        self.stops_early = False  # it may not read all of its input
        self.counts = False  # its shell would drop its status, were it a stage
        self.reader: _Process | None = None  # the next stage
        self.awaits_reader = False  # a verdict depends on whether it has one
        self.stderrs: set[str] = set()  # where it has sent its errors, if only for a while
        self.last_command: list[_Process] = []  # its last child, or all of its last pipeline
        self.suspects: list[_Process] = []  # among all its children
        self.bytes_before_exec = 0.0  # zsh writes a few of its own in each child
        self.name = ""
        # The rest is known only if its status is not 0.
        self.status = 0
        self.written_bytes = math.inf
        self.excused = False
        self.merged = False  # its errors went the way of its output

    @property
    def is_stage(self) -> bool:
        return self.substituted or self.reader is not None

    @property
    def suspect(self) -> bool:
        return bool(self.status) and not self.excused

    @property
    def own_pipe(self) -> str:
        stdout = self.streams[0] if self.streams else ""
        return stdout if stdout.startswith("pipe:") and stdout != self.inherited_stdout else ""

    def shells(self) -> Iterator["_Process"]:
        """Those that it runs within, from the inside out."""
        shell = self.parent
        while shell and shell.shell:
            yield shell
            shell = shell.parent

    def captured(self) -> bool:
        """Whether it is in a `$(...)`, or in a shell that a program reads, as Make's `$(shell)`."""
        return any(
            (x.pipes and not x.is_stage) or (x.own_pipe and x.parent and not x.parent.shell)
            for x in self.shells()
        )

    def later_stages(self) -> list["_Process"]:
        stages = [self]
        while (reader := stages[-1].reader) and reader not in stages:
            stages.append(reader)
        return stages[1:]

    def is_probe(self) -> bool:
        later, little = self.later_stages(), self.written_bytes <= MESSAGE_BYTES
        if little and later and not later[-1].written_bytes:
            return True  # as in `if absent | grep -q x`
        # Whether `tool 2>&1 | head -1` loses its reader before it exits is a matter of chance.
        return self.merged and (any(x.stops_early for x in later) or (little and self.captured()))

    def said_no(self) -> bool:
        """Whether its status is only the answer of a `grep` or the like, its own or passed on."""
        left = [self]  # shells may be nested too deeply for recursion
        while left:
            process = left.pop()
            if process.status == 1 and ANSWERS_WITH_1.fullmatch(process.name):
                return True
            if process.shell:
                left += (x for x in process.last_command if x.status == process.status)
            elif process.status == PASSES_ON.get(process.name):
                left += process.last_command
        return False

    def is_harmless_timeout(self) -> bool:
        """Whether it ran out, as `timeout 9 vmstat 1 &` should, or its program has an excuse."""
        if self.name != "timeout" or self.status < TIME_IS_UP:
            return False
        if self.status == TIME_IS_UP or self.status - SIGNALLED in range(1, signal.NSIG):
            return True
        # With `--preserve-status`, the excuse is that it was told to end.
        return any(not x.culprit() for x in self.last_command)

    def may_explain(self, shell: "_Process") -> bool:
        """Whether a shell's failure may be due to this child's, and not to a later false test."""
        if self in shell.last_command:
            return True
        return not shell.said_no() and (
            self.status == shell.status or self.written_bytes > MESSAGE_BYTES
        )

    def culprit(self) -> "_Process | None":
        """If its status says that work broke off, and not just "no", the process where it did."""
        left = [(self, False)]  # a shell comes up again once its children are cleared
        while left:
            process, cleared = left.pop()
            if cleared:
                if process.shell and process.meant_to_fail():
                    return process
            elif process.suspect and not process.is_probe():
                if not process.shell and process.status != PASSES_ON.get(process.name):
                    return process
                left.append((process, True))
                for child in reversed(process.suspects):
                    if not process.shell or child.may_explain(process):
                        left.append((child, False))
        return None

    def meant_to_fail(self) -> bool:
        """Whether a shell's status is its own, and no false test's."""
        meant = self.status != 1 or self.from_file or (self.script.means_1 and not self.captured())
        return meant and not any(x.status == self.status for x in self.last_command)

    def dropped(self) -> "_Process | None":
        """Its culprit, unless the script was told, as it is in `curl URL | tar x`."""
        told = any(last.culprit() for last in self.later_stages()[-1:])
        return self.culprit() if self.counts and self.is_stage and not told else None


def _link(pid: int, descriptor: int | str) -> str:
    with contextlib.suppress(FileNotFoundError):
        return os.readlink(f"/proc/{pid}/fd/{descriptor}")
    return ""


def _read(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read(SCRIPT_BYTES)


def _pipe_ends(pid: int) -> tuple[dict[str, int], dict[str, int]]:
    """Its descriptors for reading and those for writing, by pipe."""
    reads: dict[str, int] = {}
    writes: dict[str, int] = {}
    for number in map(int, os.listdir(f"/proc/{pid}/fd")):
        if (pipe := _link(pid, number)).startswith("pipe:"):
            mode = os.lstat(f"/proc/{pid}/fd/{number}").st_mode & (stat.S_IRUSR | stat.S_IWUSR)
            {stat.S_IRUSR: reads, stat.S_IWUSR: writes}.get(mode, {})[pipe] = number
    return reads, writes


def _ignores_keys(pid: int) -> bool:
    """INT and QUIT, as a shell makes a child do that it starts with `&`."""
    mask = int(_read(f"/proc/{pid}/status").partition(b"\nSigIgn:")[2].split()[0], 16)
    return all(mask >> (number - 1) & 1 for number in (signal.SIGINT, signal.SIGQUIT))


def _program(pid: int) -> str:
    name = os.path.basename(os.readlink(f"/proc/{pid}/exe"))
    if name != "busybox":
        return name
    words = map(os.path.basename, os.fsdecode(_read(f"/proc/{pid}/cmdline")).split("\0"))
    return next((word for word in words if word != name), name)


def _script_file(shell: int, arguments: bytes) -> bytes:
    """The text of a new shell's script, if that is in a file."""
    for word in map(os.fsdecode, arguments.split(b"\0")[1:]):
        if re.fullmatch("-[A-Za-z]*c[A-Za-z]*", word):
            break
        place = f"root{word}" if word.startswith("/") else f"cwd/{word}" if word else "fd/0"
        if os.path.isfile(path := f"/proc/{shell}/{place}"):
            return _read(path)
    return b""


def written_bytes(pid: int) -> float:
    """To anywhere, by it and the children that it has reaped."""
    with contextlib.suppress(OSError):
        if found := re.search(rb"wchar: (\d+)", _read(f"/proc/{pid}/io")):
            return int(found[1])
    return math.inf


class Pipelines:
    def __init__(self, command: int) -> None:
        self._processes = {command: _Process(None, "")}
        self._writers: dict[str, _Process] = {}  # by pipe, unless they have ended well
        self._failed_job: tuple[int, str] | None = None  # one with `&`, that nothing waits for

    def failure(self, background: bool = False) -> tuple[int, str] | None:
        """The status and name of the first process whose failure was dropped: in a stage, or else
        in a `>(...)` or a job.
        """
        for stage in self._writers.values():
            if (stage.reader is stage) == background and (x := stage.dropped()):
                return x.status, f"a subshell of {x.name}" if x.shell and not x.streams else x.name
        return self._failed_job if background else None

    def born(self, pid: int, parent_pid: int) -> None:
        """Before it has run."""
        parent = self._processes.get(parent_pid)
        process = self._processes[pid] = _Process(parent, _link(pid, 1))
        if not parent:
            return
        reads, writes = _pipe_ends(pid) if process.shell else ({}, {})
        for pipe in reads.keys() & writes.keys():
            process.pipes.append(pipe)
            process.substituted |= reads[pipe] > max(writes[pipe], 9)
            process.counts = process.substituted or not process.script.handles_stages
            self._writers[pipe] = process
        process.may_be_job = process.shell and process.script.leaves_jobs and not _ignores_keys(pid)
        earlier = parent.last_command
        # Make's job server is a pipe that every child has whole.
        taken = reads.keys() - writes.keys()
        inputs = [reads[pipe] for x in earlier[-1:] for pipe in x.pipes if pipe in taken]
        if 0 in inputs:  # the shell's own input was closed, so there is nothing to redirect
            self.redirects(pid, 0, 0)
        if not inputs:
            parent.last_command = []
        parent.last_command.append(process)

    def started(self, pid: int) -> None:
        """After an exec."""
        if not (process := self._processes.get(pid)):
            return
        process.streams, process.last_command = (_link(pid, 1), _link(pid, 2)), []
        process.shell, process.name = False, _program(pid)
        process.is_job |= process.may_be_job and _ignores_keys(pid)  # before it sets handlers
        if process.parent and process.parent.shell and (so_far := written_bytes(pid)) < math.inf:
            process.bytes_before_exec = so_far
        arguments = _read(f"/proc/{pid}/cmdline")
        words = os.fsencode(process.name) + b"\0" + arguments.partition(b"\0")[2]
        process.stops_early, process.suspects = bool(STOPS_EARLY.match(words)), []
        if SHELL.fullmatch(process.name):
            process.shell = SWITCHED_OFF not in _read(f"/proc/{pid}/environ").split(b"\0")
            script = _script_file(pid, arguments)
            text = QUOTED_OR_COMMENT.sub(rb"\1", arguments + script)
            process.from_file = bool(script)
            process.script = _Script(
                handles_stages=process.name != "dash" and bool(HANDLES_STAGES.search(text)),
                means_1=bool(EXIT_1.search(text)) and not MAY_END_ON_A_TEST.search(text),
                leaves_jobs=bool(STARTS_JOB.search(text)) and not MAY_WAIT.search(text),
            )

    def redirects(self, pid: int, source: int, target: int) -> None:
        """It is about to take a descriptor for its input, or else for its errors."""
        if not (process := self._processes.get(pid)):
            return
        if target:
            if not process.streams and process.pipes:
                process.stderrs.add(_link(pid, source))
        elif writer := self._writers.get(_link(pid, source)):
            # A middle stage is the way to the last.
            writer.reader, process.awaits_reader = writer.reader or process, True
            if writer is process:  # it is a `>(...)`
                writer.substituted = writer.counts = True

    def broke(self, thread: int, descriptor: int) -> None:
        """It wrote to a pipe whose reader has had enough, as `head` soon has."""
        if (writer := self._writers.get(_link(thread, descriptor))) and writer.reader is not writer:
            writer.excused = True

    def fails(self, pid: int, status: int, name: str, excused: bool) -> None:
        """It is about to exit with a status other than 0."""
        if not (process := self._processes.get(pid)):
            return
        process.status, process.name = status, name
        written = process.written_bytes = written_bytes(pid) - process.bytes_before_exec
        stdout, stderr = process.streams or (_link(pid, 1), _link(pid, 2))
        # Dash undoes the redirections of a program that it has not found.
        stderrs = {stderr, *process.stderrs} if status == NOT_FOUND else {stderr}
        process.merged = stdout in stderrs
        process.excused |= (
            excused
            or (status == 1 and bool(ANSWERS_WITH_1.fullmatch(name)))
            or (status in (1, NOT_FOUND) and not written)
            or (written <= MESSAGE_BYTES and os.devnull in stderrs)
        )

        process.is_job |= process.may_be_job and _ignores_keys(pid)
        judged = process.is_job and not process.pipes and not process.is_harmless_timeout()
        if judged and process.culprit():
            self._failed_job = self._failed_job or (status, name)

    def kills_itself(self, pid: int, number: int, name: str) -> None:
        """With its group, as `timeout -s KILL` does when the time is up."""
        if process := self._processes.get(pid):
            process.status, process.name, process.last_command = SIGNALLED + number, name, []

    def ended(self, pid: int, status: int) -> None:
        if not (process := self._processes.pop(pid, None)):
            return
        if status < 0 and not process.status:  # the tracer judges signals
            process.status, process.excused = SIGNALLED - status, True
        if process.suspect and process.parent:
            if process.parent.shell or process.parent.name in PASSES_ON:
                process.parent.suspects.append(process)
            for shell in process.shells():  # for `captured`
                shell.awaits_reader = True
        # It may end before the next stage has taken its pipe.
        needed = process.suspect or (process.awaits_reader and not process.reader)
        for pipe in () if needed else process.pipes:
            if self._writers.get(pipe) is process:
                del self._writers[pipe]

    def judges(self, pid: int) -> bool:
        """Whether it is a `<(...)` or `>(...)`, which counts the same if its shell reaps it."""
        return pid in self._processes and self._processes[pid].substituted

    def own_pipe(self, pid: int) -> str:
        """The pipe for its output, if it was given one and did not merely inherit it."""
        return process.own_pipe if (process := self._processes.get(pid)) else ""
