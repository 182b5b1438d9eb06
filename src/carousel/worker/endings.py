"""Turns the way in which a command ended into a result or a failure, with advice for its owner."""

import errno
import os
import signal

from carousel.protocol import excuses, shell
from carousel.protocol.worker import Attempt, Payload
from carousel.worker import verdict
from carousel.worker.orders import Answer
from carousel.worker.outcomes import Ending, NoResult
from carousel.worker.process_tree import CANNOT_TRACE, NAMED_AT_MOST
from carousel.worker.verdict import End

# The command could not start for want of something on this machine, whatever the task.
MACHINE_ERRORS = {errno.ENOMEM, errno.EAGAIN, errno.ENOSPC, errno.EDQUOT, errno.EMFILE}
MACHINE_ERRORS |= {errno.ENFILE, errno.EIO, errno.EROFS, CANNOT_TRACE}
# A KILL may be for the task's use of memory or for the pilot's end, and an untraced TERM may be
# anyone's. If the worker is told to leave within this time, the attempt is handed back instead.
PREEMPTION_NOTICE_S = 2.0
# A task that has started this often fills the disk or draws its signals itself.
MOST_HAND_BACKS = 10
WHERE = dict.fromkeys(("stage", "child"), "in a pipeline")  # a child, if its pipe has broken
WHERE |= dict.fromkeys(("job", "orphan"), "in the background")
WHERE["skip"] = "in Bash, which skipped a command"


class Suspicious(NoResult):
    """A failure that may be the first sign of the pilot's end, and so waits for notice of that."""


def judge(answer: Answer, attempt: Attempt, payload: Payload) -> None:
    """Raise NoResult unless the command and its processes ended in a way that allows a commit."""
    if answer.errno is not None:
        cause = f"cannot start: {errno.errorcode.get(answer.errno, 'bad argument')}"
        raise NoResult("worker" if answer.errno in MACHINE_ERRORS else "failed", cause, answer.tail)
    if answer.status and answer.tail.endswith(f"{shell.TOO_OLD}\n"):
        raise NoResult("worker", "Bash too old for this script", answer.tail)
    if answer.unread:
        answer.ends.append(verdict.UNREAD_INPUT)
        answer.counts[verdict.UNREAD_INPUT] = len(answer.unread)
    may_fail = excuses.parse(payload.may_fail) if answer.ends or answer.counts else {}
    failed = verdict.failures(answer.ends, answer.counts, may_fail)
    if not (fault := _fault(answer, failed, payload)):
        return
    cause, detail = fault
    tail = f"{answer.tail}\n{detail}".lstrip("\n") if detail else answer.tail
    if (answer.signalled or answer.cut_short) and attempt.number < MOST_HAND_BACKS:
        raise NoResult("returned", cause, tail)
    statuses = {answer.status, *(end.status for end in failed if end.crashed)}
    killed = -signal.SIGKILL in statuses
    terminated = not answer.traced and statuses & {-signal.SIGTERM, 128 + signal.SIGTERM}
    kind = Suspicious if answer.signalled or killed or terminated else NoResult
    if answer.status is None and not answer.given_up:
        raise kind("failed", cause, tail, exceeded="time")
    exit_code = answer.status if answer.status and answer.status > 0 else None
    raise kind("failed", cause, tail, exit_code, "memory" if killed else "")


def full_disk(answer: Answer, attempt: Attempt, is_still_full: bool) -> NoResult:
    """Give the end of an attempt that would have committed, had its scratch not been full."""
    detail = "The worker's scratch was full while the command ran, so its output may be cut off"
    outcome: Ending = "worker" if is_still_full else "returned"
    outcome = outcome if attempt.number < MOST_HAND_BACKS else "failed"
    return NoResult(outcome, "scratch full", f"{answer.tail}\n{detail}".lstrip("\n"))


def _fault(answer: Answer, failed: list[End], payload: Payload) -> tuple[str, str] | None:
    """Give a cause, and lines for the end of the log."""
    if answer.signalled:
        number, name = answer.signalled
        return f"{_status(-number)} from outside", f"{name} was sent {_status(-number)}"
    if answer.cut_short:
        return "write cut short", f"a stop may have cut short a write of {answer.cut_short}"
    given_up = answer.given_up and failed
    if answer.status != 0 and not given_up:
        told = _told([end for end in failed if not end.is_handled], answer)
        return "time limit" if answer.status is None else _status(answer.status), told
    if answer.left and not (given_up or any(end.crashed for end in failed)):
        names = ", ".join(answer.left)
        return "processes left running", f"{names} had to be killed: stop it, or `wait` for it"
    if not failed:
        return None
    what = _status((first := failed[0]).status)
    if first.role == "unread":
        cause = "an input was not read"
    elif first.is_handled:
        cause = f"{first.name} failed with {what}"
    else:
        cause = f"a process got {what}" if first.crashed else f"{what} {WHERE[first.role]}"
    added = verdict.entries_for(failed, answer.counts, excuses.parse(payload.may_fail))
    entries = excuses.widened(payload.may_fail, {excuses.spell(*x): n for x, n in added.items()})
    told = _told([end for end in failed if end.entry in added], answer)
    return cause, f"{told}\n{excuses.advice(payload.name, entries)}"


def _told(failed: list[End], answer: Answer) -> str:
    return "\n".join([*dict.fromkeys(_tell(end, answer) for end in failed)][:NAMED_AT_MOST])


def _tell(end: End, answer: Answer) -> str:
    if end.role == "unread":
        names = ", ".join(map(os.path.basename, answer.unread[:NAMED_AT_MOST]))
        return f"the command has read some of the inputs that it names, but never opened {names}"
    if end.role == "skip":
        return "Bash skipped the rest of a command after an error, such as a bad substitution"
    if end.crashed:
        return f"{end.name} {'caught' if end.is_caught else 'was ended by'} {_status(end.status)}"
    if end.is_handled:
        return f"{end.name} failed with {_status(end.status)}, and the command went on"
    before = f" before `| {end.piped_to}`" if end.piped_to else ""
    return f"{end.name} failed {WHERE[end.role]}{before}, with {_status(end.status)}"


def _status(status: int) -> str:
    return f"exit {status}" if status > 0 else f"signal {-status} ({signal.strsignal(-status)})"
