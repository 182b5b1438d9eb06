"""A runner's end of the Python process that calls a campaign's `function` for task after task.

That process is started, hidden and traced as any command is. `function_host` is its program.
"""

import marshal
import os
import socket
import stat
import zlib
from collections.abc import Callable
from contextlib import suppress
from io import FileIO
from pathlib import Path

from msgspec.structs import replace

from carousel.protocol.template import Values
from carousel.worker import function_host
from carousel.worker.function_host import REPLY
from carousel.worker.orders import GPUS, Answer, Order
from carousel.worker.outcomes import NoResult
from carousel.worker.process_tree import ProcessTree, Reminder

# It is passed as text, since the interpreter may be one in a container.
HOST = Path(function_host.__file__).read_text()
MARSHAL_VERSION = 2  # which every Python reads. A list then begins with `[`


def home_of(scratch: str, runner: int) -> str:
    """Give the folder in which a runner's function has its sent files, and is imported."""
    return f"{scratch}/function-{runner}"


class Resident:
    def __init__(
        self, function: str, first_folder: str, start: Callable[[Order], ProcessTree]
    ) -> None:
        self.size_bytes = 0  # the most memory that the process has had, if it lives
        self.cpu_s = 0.0  # that it has used, likewise
        self.why_ended = ""  # if the process has ended by itself after the last call
        self._function, self._start = function, start
        self._home = home_of(os.path.dirname(first_folder), os.getpid())
        self._living: tuple[ProcessTree, socket.socket] | None = None
        os.mkdir(self._home)
        with suppress(FileNotFoundError):
            os.rename(f"{first_folder}/sent", f"{self._home}/sent")
        self._as_sent = self._as_imported = _state_of(f"{self._home}/sent")

    def has_sound_files(self) -> bool:
        """Whether the next call would get the sent files as the first did. A process that lives
        has them as its import left them, and a new one needs them as they were sent.
        """
        expected = self._as_imported if self._living else self._as_sent
        return not self._as_sent or _state_of(f"{self._home}/sent") == expected

    @property
    def pids(self) -> list[int]:
        return [self._living[0].pid] if self._living else []

    def renew(self, order: Order, is_due: bool) -> None:
        """End the process if that is due, or if it has been disturbed since its last call."""
        if self._living and (is_due or not self._living[0].is_undisturbed()):
            self._end(*self._living, replace(order, keep_log=None))

    def call(self, order: Order, values: Values, remind: Reminder) -> Answer:
        """Each call is made with what the import has left, so the import's failures count too."""
        if "CAROUSEL_SENT" in order.env:
            order.env["CAROUSEL_SENT"] = f"{self._home}/sent"
        if (is_new := not self._living) and not self.has_sound_files():
            raise NoResult("returned", "the last import of the function has changed a sent file")
        tree, line = self._living = self._living or self._bring_to_life(order)
        request, reply = marshal.dumps([order.cwd, order.env, values.given], MARSHAL_VERSION), b""
        # Sending must not block, since the process reads nothing until its runner tends it.
        if len(request) > function_host.MESSAGE_BYTES:
            (path := Path(self._home, "task")).write_bytes(request)
            request = bytes(path)
        if is_new:
            tree.follow(order, remind, line.fileno())
            tree.keep_failures()
            self._as_imported = _state_of(f"{self._home}/sent")
        called = False
        if not is_new or _heard(line) == function_host.IMPORTED:
            with suppress(ConnectionError):
                line.send(request)
            called = (tree.follow_to if is_new else tree.follow)(order, remind, line.fileno())
            reply = _heard(line)
        if len(reply) >= REPLY.size and called:
            written_bytes, self.size_bytes, peak_bytes, self.cpu_s = REPLY.unpack_from(reply)
            self.why_ended = reply[REPLY.size :].decode(errors="replace")
            if not self.why_ended and not order.has_gpus and tree.is_undisturbed():
                answer = tree.answer(order, 0)
                answer.written_bytes = written_bytes
                answer.peak_bytes = max(answer.peak_bytes, peak_bytes)
                return answer
            if self.why_ended:
                tree.add_to_log(f"carousel: the next task needs a new process: {self.why_ended}\n")
        line.shutdown(socket.SHUT_WR)
        tree.follow_on(order, remind, lingers=bool(reply))
        answer = self._end(tree, line, order)
        if reply and answer.status is None and not answer.signalled:
            advice = "The function has returned, but a thread or process that it started went on"
            raise NoResult("failed", "processes left running", f"{answer.tail}\n{advice}".lstrip())
        if answer.status == 0 and not (reply or answer.signalled):
            raise NoResult("failed", "Python exited before the function returned", answer.tail)
        return answer

    def _bring_to_life(self, order: Order) -> tuple[ProcessTree, socket.socket]:
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            theirs.set_inheritable(True)
            temporary = order.env.get("TMPDIR", order.cwd)  # it may lead through a `shortcut`
            home = home_of(str(Path(temporary).parents[1]), os.getpid())
            argv = ["python3", "-c", HOST, home, self._function, str(theirs.fileno())]
            # What it reads as it is imported must hold for all its tasks.
            kept = ("PATH", "CAROUSEL_CAMPAIGN", "CAROUSEL_REVISION", "CAROUSEL_SENT", GPUS)
            env = {name: value for name, value in order.env.items() if name in kept}
            env |= {name: home for name, x in order.env.items() if x in (order.cwd, temporary)}
            return self._start(replace(order, argv=argv, cwd=self._home, env=env)), ours

    def _end(self, tree: ProcessTree, line: socket.socket, order: Order) -> Answer:
        self._living, self.size_bytes, self.cpu_s = None, 0, 0
        line.close()
        return tree.end(order)


def _state_of(path: str) -> list[object]:
    """List all names, modes and sums at or below a path. Python's compiled files do not count."""
    try:
        state: list[object] = [path, (found := os.lstat(path)).st_mode]
        if stat.S_ISDIR(found.st_mode):
            for name in sorted({*os.listdir(path)} - {"__pycache__"}):
                state += _state_of(f"{path}/{name}")
        elif stat.S_ISREG(found.st_mode):
            with FileIO(path) as file:
                state += found.st_size, zlib.crc32(file.readall())
        elif stat.S_ISLNK(found.st_mode):
            state.append(os.readlink(path))
    except OSError:
        return []
    return state


def _heard(line: socket.socket) -> bytes:
    with suppress(ConnectionError, BlockingIOError):
        return line.recv(REPLY.size + function_host.REASON_BYTES, socket.MSG_DONTWAIT)
    return b""
