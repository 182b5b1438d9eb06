"""The program of the process that calls a campaign's `function`, once for each task.

It runs under the user's own Python, 3.8 or later, and so imports only the standard library.
The process lives on only if its exit would have nothing to finish, and if the next call can be
given its own files, streams and variables. Otherwise it ends as a script does, and is judged as
one. All other state is shared by the calls, as in a loop.
"""

from __future__ import annotations

import atexit
import contextlib
import ctypes
import functools
import gc
import importlib.machinery
import io
import marshal
import os
import resource
import struct
import sys
import threading
import types
import weakref
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

# Bytes written, bytes of memory now and at the call's peak, and all its CPU time. If the process
# ends, the reason follows as text.
REPLY, REASON_BYTES = struct.Struct("qqqd"), 500
IMPORTED = b"."  # is said once, before the first request
SLACK_BYTES = 64 << 20  # it ends once it holds this and twice what it did after its first task
PEAK_SLACK_BYTES = 1 << 20  # by which an earlier call's peak may show in a later one's
MESSAGE_BYTES = 1 << 15  # a longer request comes as the path of a file
COLUMN = "CAROUSEL_COLUMN_"
NEEDED = "CAROUSEL_INPUTS_NEEDED"  # as in `Arity`
# By the id of a class: the attribute that is true while such an object has code left to run.
UNFINISHED = {
    id(weakref.finalize): "atexit",
    id(types.GeneratorType): "gi_frame",
    id(types.CoroutineType): "cr_frame",
    id(types.AsyncGeneratorType): "ag_frame",
}
HEAP_TYPE = 1 << 9  # a class without this flag is all C
RESUMABLE = 0x2A0  # the flags of the code of a generator or a coroutine

_constant_path = functools.lru_cache(1)(Path)


class Inputs(list):  # type: ignore[type-arg]
    """A task's paths, with a note of those that the function has taken."""

    def __init__(self, paths: Iterable[Path]) -> None:
        super().__init__(paths)
        self.taken = {0}

    def __getitem__(self, at: Any) -> Any:
        found, places = super().__getitem__(at), range(len(self))[at]
        self.taken.update(places if isinstance(places, range) else [places])
        return found

    def copy(self) -> list[Path]:
        return self[:]  # type: ignore[no-any-return]

    def pop(self, at: Any = -1) -> Any:
        self.taken.add(max(self.taken) + 1)  # the places shift, and only their number matters
        return super().pop(at)

    def __iter__(self) -> Iterator[Path]:
        return iter(self.copy())

    def __reversed__(self) -> Iterator[Path]:
        return reversed(self.copy())

    def __add__(self, other: Any) -> Any:
        return self.copy() + other

    def __radd__(self, other: Any) -> Any:
        return other + self.copy()

    def __reduce_ex__(self, _: object) -> Any:
        return list, (self.copy(),)


class WithInputs:
    """Gives `inputs`, and the first as `input`. A program that uses `input` must take `needed`."""

    def __init__(self, paths: Sequence[str], needed: int) -> None:
        self._needed = min(needed, len(paths))
        self.inputs: list[Path] = (Inputs if self._needed > 1 else list)(map(Path, paths))
        self._given, self._first = self.inputs, list.__getitem__(self.inputs, 0)

    @functools.cached_property
    def input(self) -> Path:
        return self._first

    def _why_incomplete(self, called: str) -> str:
        """Return an error if the program took `input` for the only one, or else nothing."""
        took_few = isinstance(self._given, Inputs) and len(self._given.taken) < self._needed
        if not (took_few and "input" in vars(self)):
            return ""
        return (
            f"{called}.input is only the first of {len(self._given)} inputs, so others would pass"
            f" for done unread. Use {called}.inputs for them all, or {called}.inputs[0] if the"
            " first is enough"
        )


class Task(WithInputs):
    """What the function is called with."""

    def __init__(self, env: dict[str, str], inputs: list[str]) -> None:
        self.campaign, self.name = env["CAROUSEL_CAMPAIGN"], env["CAROUSEL_TASK"]
        self.attempt = int(env["CAROUSEL_ATTEMPT"])
        super().__init__(inputs, int(env.get(NEEDED, 1)))
        self.output = Path(env["CAROUSEL_OUTPUT"])
        self.sent = _constant_path(env["CAROUSEL_SENT"]) if "CAROUSEL_SENT" in env else None
        self.columns = {key[len(COLUMN) :]: env[key] for key in env if key.startswith(COLUMN)}
        self._counters = env["CAROUSEL_COUNTERS"]

    def count(self, **numbers: object) -> None:
        """Add to the task's counters, as in `task.count(events=1200)`."""
        with open(self._counters, "a", encoding="utf-8") as file:
            file.writelines(f"{name} {number}\n" for name, number in numbers.items())


class Process:
    """Keeps the calls' files, streams and variables apart. Make it before the import.

    What a library makes or sets as it loads is for no task, also if a call imports the library.
    """

    def __init__(self, home: str) -> None:
        self._home, self._libc = home, ctypes.CDLL(None)
        self._c_environ = ctypes.POINTER(ctypes.c_char_p).in_dll(self._libc, "environ")
        self._environ: dict[bytes, bytes] = vars(os.environ)["_data"]  # quick to compare
        self._has_exit_work = self._has_imported = False
        self._given: dict[str, str] = {}  # the variables of the latest call
        self._of_imports: dict[int, object] = {}  # by id: unfinished objects that are no call's
        self._loader = vars(sys.modules["importlib._bootstrap"])
        self._load = self._loader["_find_and_load"]
        weakref.finalize(self, int)  # the first of these registers an exit function for all
        self._register, atexit.register = atexit.register, self._note_exit_work  # type: ignore[assignment]

    def note_import(self) -> None:
        self._imported_env, self._threads = dict(os.environ), {threading.main_thread()}
        self._set_aside({})
        self._modules = len(sys.modules)  # at the last `gc.freeze` between two calls
        self._loader["_find_and_load"] = self._load_in_call

    def enter(self, cwd: str, env: dict[str, str], inputs: list[str]) -> None:
        """Set up a call. What the import or a wrapper has set stays, but for `CAROUSEL_*`."""
        os.chdir(cwd)
        for name in self._given.keys() - env.keys():
            del os.environ[name]
            if name in self._imported_env:
                os.environ[name] = self._imported_env[name]
        changed, self._given = env.items() - self._given.items(), env
        for name, value in changed:
            is_free = self._imported_env.get(name, self._home) == self._home
            if is_free or name.startswith("CAROUSEL_"):
                os.environ[name] = value
        if "tempfile" in sys.modules:  # it remembers the folder of an earlier task
            sys.modules["tempfile"].tempdir = None  # type: ignore[attr-defined]
        # Linux names an open file by its real path, which may differ in a container.
        self._folder, self._env = os.getcwd().rpartition("/")[0] + "/", self._environ.copy()
        self._inputs, self._settings_before = inputs, self._settings()

    def leave(self) -> str:
        """Finish a call. Return why the process is unfit for another, or else nothing."""
        if self._has_imported:
            gc.unfreeze()
        gc.collect()  # a finalizer may still write
        if self._unfinished() and (left := self._unfinished_but_for_frames()):
            kind = type(each := next(iter(left.values())))
            name = getattr(each, "__qualname__", "") if id(kind) in UNFINISHED else ""
            return f"left an unfinished {kind.__module__}.{kind.__qualname__} {name}".rstrip()
        if self._has_imported or len(sys.modules) != self._modules:
            self._has_imported, self._modules = False, len(sys.modules)
            gc.freeze()
        for reference in getattr(sys.modules.get("logging"), "_handlerList", [])[::-1]:
            with contextlib.suppress(AttributeError, OSError, ValueError):  # it is gone, or closed
                reference().flush()
        for stream in filter(None, {sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__}):
            if getattr(stream, "closed", False):
                return "closed a standard stream"
            stream.flush()
        self._libc.fflush(None)
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
            return "left a child process"
        for thread in {*threading.enumerate()} - self._threads:
            return f"left the thread {thread.name.rstrip('0123456789_-')}"
        if self._has_exit_work:
            return "registered an `atexit` function"
        if self._has_open_file():
            return "left a file of its task open"
        if self._environ != self._env:
            for key in self._environ.keys() - self._env.keys():
                del os.environb[key]
            os.environb.update(self._env.items() - self._environ.items())
        if self._settings() != self._settings_before:
            return "changed the umask, a standard stream, or a variable from C"
        return ""

    def _load_in_call(self, name: str, *more: object) -> object:
        """Replaces the function that Python calls for a module that has yet to be imported."""
        top = f"{self._given.get('CAROUSEL_SENT', os.devnull)}/{name.partition('.')[0]}"
        is_sent = os.path.exists(top) or os.path.exists(f"{top}.py")
        # A sent module, or a thread of the call's meanwhile, may begin some of the task's work.
        if is_sent or not self._threads.issuperset(threading.enumerate()):
            return self._load(name, *more)
        of_call, modules = self._unfinished(), len(sys.modules)
        env, settings = dict(os.environ), self._settings()
        self._loader["_find_and_load"] = self._load
        try:
            return self._load(name, *more)
        finally:
            self._loader["_find_and_load"] = self._load_in_call
            if len(sys.modules) != modules:
                self._has_imported = True
                self._set_aside(of_call)
                self._settings_before ^= settings ^ self._settings()
                for key, value in os.environ.items() - env.items():
                    if key not in self._given:
                        self._imported_env[key] = value
                        self._env[os.fsencode(key)] = os.fsencode(value)

    def _set_aside(self, of_call: dict[int, object]) -> None:
        """Note what an import has left, and keep later collections short."""
        # A script's exit waits for any other thread, which may have been handed some work.
        self._threads.update(thread for thread in threading.enumerate() if thread.daemon)
        gc.collect()
        self._of_imports.update(x for x in self._unfinished().items() if x[0] not in of_call)
        gc.freeze()

    def _unfinished(self) -> dict[int, object]:
        """Return by id the objects for which a script's exit would run Python code."""
        left = gc.get_objects()
        kinds = {id(kind): kind for kind in map(type, left)}  # a class need not be hashable
        ending = {key for key, kind in kinds.items() if _ends_in_python(kind)}
        if not (ending or kinds.keys() & UNFINISHED.keys()):
            return {}
        return {
            id(each): each
            for each in left
            if (key := id(type(each))) in ending
            or (key in UNFINISHED and getattr(each, UNFINISHED[key]))
            if id(each) not in self._of_imports
        }

    def _unfinished_but_for_frames(self) -> dict[int, object]:
        """An exception that a library keeps, as for an optional import that has failed, keeps the
        variables of every function that was running. Free those first, as an exit would.
        """
        for frame in [each for each in gc.get_objects() if type(each) is types.FrameType]:
            if not frame.f_code.co_flags & RESUMABLE:
                with contextlib.suppress(RuntimeError):  # it is running
                    frame.clear()
        gc.collect()
        return self._unfinished()

    def _settings(self) -> set[object]:
        os.umask(umask := os.umask(0o077))
        found: set[object] = {umask, *enumerate(map(id, (sys.stdin, sys.stdout, sys.stderr)))}
        if self._c_environ:  # C code changes variables without Python's knowing
            found.update(iter(iter(self._c_environ).__next__, None))
        with contextlib.suppress(OSError):
            found.update([(n, *os.fstat(n)[1:3]) for n in (0, 1, 2)])  # inode and device
        return found

    def _has_open_file(self) -> bool:
        for descriptor in os.listdir("/proc/self/fd")[3:]:
            with contextlib.suppress(OSError):
                path = os.readlink(f"/proc/self/fd/{descriptor}")
                if path.startswith(("pipe:", "socket:", "/proc/")):
                    continue
                # An input that is read in place lies elsewhere, and may be emptied after its task.
                if path.startswith((self._folder, *map(os.path.realpath, self._inputs))):
                    return True
        return self._has_mapped_file()

    def _has_mapped_file(self) -> bool:
        """Return whether a file of the task is still mapped. A later task may get that file."""
        with open("/proc/self/maps", "rb") as file:
            mappings = file.read()
        paths = self._folder, *map(os.path.realpath, self._inputs)
        return any(b" " + os.fsencode(path) in mappings for path in paths)

    def _note_exit_work(self, *arguments: object, **more: object) -> object:
        """Replaces `atexit.register`. What a library registers as it loads is for no task."""
        frame = sys._getframe(1)
        if sent := self._given.get("CAROUSEL_SENT"):
            self._has_exit_work |= frame.f_code.co_filename.startswith(sent)
        while frame.f_back and frame.f_globals.get("__name__") != "importlib._bootstrap":
            frame = frame.f_back
        self._has_exit_work |= not frame.f_back
        return self._register(*arguments, **more)  # type: ignore[arg-type]


def _ends_in_python(kind: type) -> bool:
    if not kind.__flags__ & HEAP_TYPE:
        return False
    if kind is getattr(sys.modules.get("multiprocessing.util"), "Finalize", None):
        return True
    if getattr(sys.modules.get("logging"), "Handler", None) in kind.__mro__:  # its own only flush
        return any(
            "close" in vars(x) and x.__module__.split(".")[0] != "logging" for x in kind.__mro__
        )
    names = ("__del__", "close") if io.IOBase.__base__ in kind.__mro__ else ("__del__",)
    ends = (vars(base).get(name) for base in kind.__mro__ for name in names)
    of_c = (types.WrapperDescriptorType, types.MethodDescriptorType)
    return any(end and not isinstance(end, of_c) for end in ends)


def load(module: str) -> types.ModuleType:
    """Import a module. A sent one whose name this process has in use goes into a package."""
    top, sent = module.partition(".")[0], os.environ.get("CAROUSEL_SENT")
    if sent and (top in sys.modules or top in sys.builtin_module_names):
        found = importlib.machinery.PathFinder.find_spec(top, [sent])
        if found and found.origin:
            package = sys.modules["carousel_sent"] = types.ModuleType("carousel_sent")
            package.__path__, module = [sent], f"carousel_sent.{module}"
    return importlib.import_module(module)


def usage() -> tuple[int, int, float]:
    """Return the bytes dirtied by it and its children, its peak memory, and their CPU time."""
    own, theirs = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    cpu_s = own.ru_utime + own.ru_stime + theirs.ru_utime + theirs.ru_stime
    return 512 * (own.ru_oublock + theirs.ru_oublock), own.ru_maxrss << 10, cpu_s


def forget_peak() -> None:
    with contextlib.suppress(OSError), open("/proc/self/clear_refs", "wb", buffering=0) as file:
        file.write(b"5")


def main() -> None:
    line, (module, _, name) = int(sys.argv.pop()), sys.argv.pop().partition(":")
    os.set_inheritable(line, False)
    sys.path[:] = filter(None, [os.environ.get("CAROUSEL_SENT"), *sys.path])
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    process = Process(sys.argv.pop())
    function = functools.reduce(getattr, name.split("."), load(module))
    process.note_import()
    pid, most_bytes = os.getpid(), 0
    sizes, written_bytes = os.open("/proc/self/statm", os.O_RDONLY), usage()[0]
    os.write(line, IMPORTED)
    while request := os.read(line, MESSAGE_BYTES):
        if request.startswith(b"/"):
            request = Path(os.fsdecode(request)).read_bytes()
        cwd, env, inputs = marshal.loads(request)
        process.enter(cwd, env, inputs)
        output = (task := Task(env, inputs)).output
        try:
            returned = function(task)  # type: ignore[operator]
        except SystemExit as leaving:
            if leaving.code or not isinstance(leaving.code, (int, type(None))):
                raise
            returned = None
        if returned is not None:
            sys.exit(f"{name} returned {returned!r:.200}. It must write its result, or raise")
        if os.getpid() != pid:
            return
        if error := task._why_incomplete("task"):
            sys.exit(error)
        del task  # what the function has left on it is to be finalized now
        resident, of_files = map(int, os.pread(sizes, 256, 0).split()[1:3])
        size_bytes = (resident - of_files) * resource.getpagesize()
        most_bytes = most_bytes or 2 * size_bytes + SLACK_BYTES
        if reason := process.leave() if size_bytes < most_bytes else "found its memory doubled":
            reason = f"a call {reason}"
            if hasattr(function, "note_exit"):  # so that `map` can tell its caller
                function.note_exit(output, reason)
        before_bytes, (written_bytes, peak_bytes, cpu_s) = written_bytes, usage()
        if not reason and peak_bytes > resident * resource.getpagesize() + PEAK_SLACK_BYTES:
            forget_peak()
        figures = written_bytes - before_bytes, size_bytes, peak_bytes, cpu_s
        os.write(line, REPLY.pack(*figures) + reason.encode(errors="replace")[:REASON_BYTES])


if __name__ == "__main__":
    try:
        main()
    finally:
        gc.unfreeze()  # so that the exit finalizes all that a script's would
