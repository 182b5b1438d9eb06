"""Tells which children of a shell are stages or jobs, from how the shell sets each of them up.

A shell makes a pipe just before it forks the writer, so only that child is born with both ends.
If the next child is born with the reading end, or the shell takes that for its own input, the
writer is a stage. Otherwise it is a `$(...)`, whose status the script gets. Bash moves the reading
end of a `<(...)` above the other.

A child is a job if it still runs when its shell forks again or starts a program, or if the shell's
`$!` names it. A shell whose `$!` cannot be read leaves the marks that POSIX asks for: its jobs
ignore INT and QUIT, and read /dev/null. The second counts only where the shell itself ignores both.

Each call is for a process that is stopped, and may raise OSError if that has been killed.
This file imports only the standard library, as the supervisor does.
"""

import os
import re
import stat
from collections.abc import Callable
from itertools import pairwise
from signal import SIGCHLD, SIGINT, SIGQUIT

from carousel.worker import proc, shell_memory
from carousel.worker.shell_memory import LAST_JOB, Breakpoint
from carousel.worker.verdict import QUESTIONS, End, Role

USERS_DESCRIPTORS = 9  # scripts name those up to this one
APPTAINERS = ("apptainer", "starter", "starter-suid")  # the programs that lead into a container

Report = Callable[[End, "Process"], None]

COUNTS = re.compile(rb"-[^-efmdABCDq]*c[^q]*|--count")
TAKES_A_PATTERN = re.compile(rb"-[a-zA-Z]*e|--regexp")


class Process:
    """One of a command's processes. It reports a bad end again if its role is learned later."""

    def __init__(self, pid: int, parent: "Process | None", report: Report) -> None:
        self.pid, self.parent, self._report = pid, parent, report
        self.runs = True
        # Those that ran at its birth. It stays their descendant if it loses its parent.
        self.ancestors: list[Process] = [*parent.ancestors, parent] if parent else []
        self.ancestors = [each for each in self.ancestors if each.runs]
        self._log: str = parent._log if parent else ""  # the pipe that the runner reads
        self.is_piped: bool = bool(parent and parent.is_piped)  # it may write to another pipe
        self.program: str = parent.program if parent else ""
        # It is the Apptainer that the worker has started, or a copy of that, and no user's program.
        self.is_apptainer: bool = parent.is_apptainer if parent else False
        self.reader: Process | None = None  # the next stage, which helps to find this one
        self._role: Role = "child"
        self._end: End | None = None
        self._asks = False  # its program only answers a question
        self._counts = False  # that answer is printed, so a script has no need to act on the status
        self._is_shell: bool = bool(parent and parent._is_shell)
        self._last_child: Process | None = None
        self._whole_pipes: set[str] = set()  # those of which it was born with both ends
        self._own_pipes: dict[str, int] = {}  # the new ones among them, with its end for writing
        self._may_become_job = False  # a shell has forked it, and it has started no program yet
        self._born_deaf = False  # to INT and QUIT
        self._reads_null = False  # it has replaced its input with /dev/null
        self._has_marks = False  # of a job
        self._last_job_at: int | None = parent._last_job_at if parent else None  # once looked up
        self.breakpoint: Breakpoint | None = parent.breakpoint if parent else None
        self._doubted_id = 0  # it has failed, and its shell, which knows it so, is yet to be asked

    def born(self, status: proc.Status | None) -> None:
        """Look at it before it has run."""
        if not (shell := self.parent) or not shell._is_shell:
            return
        earlier, shell._last_child = shell._last_child, self
        try:
            opened = proc.links(self.pid)
        except PermissionError:  # the shell is closed, so any child may be one
            return self.becomes("stage")
        reads, writes = proc.pipe_ends(self.pid, opened)
        self._whole_pipes = reads.keys() & writes.keys()
        self._own_pipes = {pipe: writes[pipe] for pipe in self._whole_pipes - shell._whole_pipes}
        if any(reads[pipe] > max(end, USERS_DESCRIPTORS) for pipe, end in self._own_pipes.items()):
            self.becomes("stage")
        if earlier and earlier._own_pipes.keys() & (reads.keys() - writes.keys()):
            earlier.becomes("stage")
            earlier.reader = self
        elif earlier and (earlier.runs or self._has_last_job(earlier)):
            earlier.becomes("job")
        self._may_become_job = True
        self._born_deaf = _is_deaf(status or proc.Status(self.pid))
        self.is_piped |= bool(writes.keys() - {self._log}) or self._prints_to_pipe()

    def started_program(self) -> None:
        if self._may_become_job and _is_deaf(proc.Status(self.pid)):
            self._is_marked()
        if (child := self._last_child) and (child.runs or (child._doubted_id and child._has_marks)):
            child.becomes("job")
        self._may_become_job, self._last_child, self._last_job_at = False, None, None
        self.breakpoint = None
        is_first = not self.program and not self.parent  # the runner hands on no whole pipe
        self.program = proc.program_of(self.pid)
        question = QUESTIONS.get(self.program)
        self._asks = bool(question and any(map(question.fullmatch, _options(self.pid))))
        self._counts = self._asks and any(map(COUNTS.fullmatch, _options(self.pid)))
        self.is_apptainer = (is_first or self.is_apptainer) and self.program in APPTAINERS
        self._is_shell = bool(proc.SHELL.fullmatch(self.program))
        if self._is_shell and not is_first:  # Make hands a whole pipe to all that it starts
            reads, writes = proc.pipe_ends(self.pid, proc.links(self.pid))
            self._whole_pipes = reads.keys() & writes.keys()
        if is_first:
            self._log = proc.link(self.pid, 2)
        elif not self.is_piped:
            self.is_piped = self._prints_to_pipe()

    def insert_breakpoint(self) -> None:
        """Have the process stop before it skips a command, if the process is Bash."""
        self.breakpoint = self.breakpoint or Breakpoint.find(self.pid, self.program)
        if self.breakpoint:
            self.breakpoint.insert(self.pid)

    def replaces_input(self, source: int | None) -> None:
        """It is about to take a descriptor for its input, or to close that and open another."""
        if not self._is_shell:
            return
        file = os.devnull if source is None else proc.link(self.pid, source)
        if file in self._own_pipes:  # it is a `>(...)`
            self.becomes("job")
        elif self._last_child and file in self._last_child._own_pipes:
            self._last_child.becomes("stage")  # zsh runs a last stage itself
        elif file == os.devnull and self._may_become_job:
            self._reads_null = True
            if _is_deaf(proc.Status(self.pid)):  # a subshell of Bash listens again before an exec
                self._is_marked()

    def failed(self, end: End, status: proc.Status) -> End:
        """Report its end, and return that with all that is known of it."""
        # Bash handles INT while a job runs a function, and ignores QUIT in a `$(...)`.
        deaf = _is_deaf(status) if self._own_pipes else status.has(b"SigIgn", SIGQUIT)
        if self._may_become_job and deaf:
            self._is_marked()
        if self._role == "child" and self.parent and self.parent._shows_last_job():
            self._doubted_id = (status.ids(b"NStgid") or [self.pid])[-1]
        elif self._has_marks:
            self.becomes("job")
        child = self._last_child if self._may_become_job else None
        if child and (last := child._end) and last.status == end.status:
            # No other answer is passed on: `grep -q END f || exit 1` would look the same.
            self._counts = child._counts
            source = last.passed_on_from or last.name
            end = end._replace(passed_on_from=source, is_answer=last.is_answer and self._counts)
        elif self._asks and end.status == 1:
            end = end._replace(is_answer=True)
        self._end = end
        self._report(end := end._replace(role=self._role), self)
        return end

    def asks_after_failed_child(self, call_begins: bool) -> bool:
        """See if its last child was a job. True if it must be asked again at its next system call.

        Within a job, Bash has `$!` name a `$(...)` from the fork until just after it unblocks CHLD.
        """
        if not (child := self._last_child) or not child._doubted_id:
            return False
        if self._has_last_job(child):
            if not call_begins or proc.Status(self.pid).has(b"SigBlk", SIGCHLD):
                return True
            child.becomes("job")
        child._doubted_id = 0
        return False

    def ended(self) -> None:
        self.runs, self.parent, self._last_child, self.ancestors = False, None, None, []

    def becomes(self, role: Role) -> None:
        if self._role == "child" or role == "stage":
            self._role = role
            if self._end:
                self._report(self._end._replace(role=role), self)

    def _prints_to_pipe(self) -> bool:
        is_logged = proc.link(self.pid, 1) == self._log
        return not is_logged and stat.S_ISFIFO(proc.mode_of(f"/proc/{self.pid}/fd/1"))

    def _is_marked(self) -> None:
        self._has_marks |= self._reads_null or not self._born_deaf

    def _shows_last_job(self) -> bool:
        if self._last_job_at is None:
            self._last_job_at = shell_memory.address_of(LAST_JOB, self.pid, self.program)
        return bool(self._last_job_at)

    def _has_last_job(self, failed: "Process") -> bool:
        """Whether `$!` names that process, in this shell or in this new copy of one."""
        if not (failed._doubted_id and self._last_job_at):
            return False
        return shell_memory.read_int(self.pid, self._last_job_at) == failed._doubted_id


def _options(pid: int) -> list[bytes]:
    words = proc.read(pid, "cmdline").partition(b"\0--\0")[0].split(b"\0")
    return [word for before, word in pairwise(words) if not TAKES_A_PATTERN.fullmatch(before)]


def _is_deaf(status: proc.Status) -> bool:
    return status.has(b"SigIgn", SIGINT) and status.has(b"SigIgn", SIGQUIT)
