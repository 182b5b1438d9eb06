"""Runs a campaign's real command: a fresh folder, its inputs on disk, no shell."""

import asyncio
import contextlib
import errno
import itertools
import logging
import tempfile
from collections.abc import Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import NamedTuple

from carousel import streams
from carousel.config import Site
from carousel.errors import BadInput
from carousel.net.process_pool import ProcessPool
from carousel.protocol import shell
from carousel.protocol.template import Invocation, Template, UnfitFolder, Values, check_depth
from carousel.protocol.worker import Input, log_name
from carousel.storage.client import StorageClient, Survey
from carousel.waits import in_thread
from carousel.worker import writeback
from carousel.worker.cache import Cache
from carousel.worker.endings import judge
from carousel.worker.folder import (
    SCRIPT_FILE,
    Expected,
    clear_up,
    copy_and_sum,
    lay_out,
    remove_all,
    spare_of,
)
from carousel.worker.inputs import fetch_each
from carousel.worker.job import INPUT_PATIENCE_S, Job, NoResult, Output
from carousel.worker.live_log import LiveLog
from carousel.worker.machine import using_scratch
from carousel.worker.processes import Order, Processes
from carousel.worker.sent import SentFiles
from carousel.worker.sharing import SharedFetches
from carousel.worker.spares import Spares

# HTCondor sets these to the whole pilot's cores. Others fall back on the first, or on all cores.
THREAD_COUNTS = (
    "OMP_NUM_THREADS", "OMP_THREAD_LIMIT", "CUBACORES", "GOMAXPROCS", "JULIA_NUM_THREADS",
    "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS", "OPENBLAS_NUM_THREADS", "PYTHON_CPU_COUNT",
    "ROOT_MAX_THREADS", "TF_LOOP_PARALLEL_ITERATIONS", "TF_NUM_THREADS",
)  # fmt: skip
PRIVATE_FILES = ("*.token", "*.key", "*/*.key")

log = logging.getLogger(__name__)


class _Cached(NamedTuple):
    path: Path
    adler32: int


class CommandRunner:
    """An attempt's folder has `in/N/NAME`, `inputs.json`, `sent`, `work` (its start) and `out`."""

    def __init__(
        self,
        cluster_id: str,
        scratch: Path,
        cache_bytes: int,
        environment: Mapping[str, str],
        slot_cores: int = 1,
        pool: ProcessPool | None = None,
        site: Site | None = None,  # whose coordinators have the sent files
    ) -> None:
        self._pool, self._offload = pool, pool.run if pool else in_thread
        self._flush = partial(pool.run, flushes=True) if pool else in_thread
        if not str(scratch.resolve()).isprintable():  # say, with bytes that are not UTF-8
            raise BadInput(f"cannot use {str(scratch)!r} for scratch: its path is not plain text")
        with using_scratch(scratch):
            self._root = Path(tempfile.mkdtemp(prefix="carousel-", dir=scratch.resolve()))
        self._environment, self._slot_cores = dict(environment), slot_cores
        self._cache = Cache[_Cached](cache_bytes, lambda old: old.path.unlink(missing_ok=True))
        self._cache_names = (self._root / f"cached-{n}" for n in itertools.count())
        # Shorter than attempts' numbers, since a socket in `TMPDIR` has only 107 bytes of path.
        self._folders = (self._root / str(n) for n in itertools.count())
        self._processes = Processes(self._root, cluster_id)
        self._sent = site and SentFiles(site, self._root, self._offload)
        self._spares = Spares(self._discard)
        self._fetches = SharedFetches(self._copy)
        self._discarded: list[Path] = []
        self._removals: set[asyncio.Future[None]] = set()

    async def prepare(self, secrets: Path | None) -> None:
        """Hide `secrets` from commands. With none, those that are not traced can use setuid."""
        if secrets:
            await self.hide(secrets)
        await self._processes.check_tracing()

    async def hide(self, secrets: Path) -> None:
        """The folder, and any token or key that a link in it leads to."""
        folder = secrets.resolve()
        found = (path.resolve() for kind in PRIVATE_FILES for path in folder.glob(kind))
        await self._processes.hide([folder, *(x for x in found if not x.is_relative_to(folder))])

    def has_cached(self, wanted: Input) -> bool:
        return self._cache.has(wanted)

    async def run(self, job: Job, storage: StorageClient) -> Output:
        folder, stored = next(self._folders), None
        try:
            output = await self._produce(job, folder, storage)
            names = [file.name for file in output.files]
            store = partial(storage.store_files, job.key, folder / "out", names)
            stored = await store(known=output)
        except BadInput as error:
            raise NoResult("failed", "bad command", str(error)) from error
        except UnfitFolder as error:
            raise NoResult("worker", "scratch path unfit for a script", str(error)) from error
        finally:
            if stored is None:
                await self._remove([folder])
        return Output(stored, store, partial(self._discard, folder))

    def _discard(self, folder: Path) -> None:
        """Verdicts come in batches, and the folders of one go in one call."""
        if not self._discarded:
            removal = asyncio.create_task(self._remove_discarded())
            self._removals.add(removal)
            removal.add_done_callback(self._removals.discard)
        self._discarded.append(folder)

    async def _remove_discarded(self) -> None:
        folders, self._discarded = self._discarded, []
        await self._remove(folders)

    @contextlib.contextmanager
    def _discarding_on_failure(self, folder: Path | None) -> Iterator[None]:
        try:
            yield
        except BaseException:
            if folder:
                self._discard(folder)
            raise

    async def _remove(self, folders: list[Path]) -> None:
        try:
            left = await self._offload(partial(remove_all, folders))
        except OSError:  # the pool has lost a process, or cannot start one
            left = await in_thread(partial(remove_all, folders))
        for folder in left:
            log.warning("%s stays, with a mount or a file that cannot be removed", folder)

    async def close(self) -> None:
        self._spares.close()
        await asyncio.gather(*self._removals)
        await self._processes.close()

    async def _produce(self, job: Job, folder: Path, storage: StorageClient) -> Survey:
        if job.payload.unfit:
            raise BadInput(job.payload.unfit)
        inputs = job.attempt.inputs
        template = Template(job.payload.command, job.payload.required_outputs, job.payload.scope)
        values = Values(
            campaign=job.payload.name,
            task=job.attempt.name,
            attempt=job.attempt.attempt,
            input_name=inputs[0].path,
            inputs=[
                folder / "in" / str(place) / template.file_name(wanted.path)
                for place, wanted in enumerate(inputs)
            ],
            inputs_file=folder / "inputs.json",
            output=folder / "out",
            fields=job.attempt.fields or {},
        )
        call = template.fill(values)
        spare = self._spares.take(inputs[0].size)
        with self._discarding_on_failure(spare):
            await self._offload(partial(lay_out, folder, inputs, values, spare))
        if job.payload.sent and self._sent:
            await self._sent.lay_out(job.payload.sent, values.sent)
        await fetch_each(
            job, lambda place: self._fetch(inputs[place], values.inputs[place], storage)
        )
        job.log, kept = LiveLog(), [log_name(values.attempt)] * job.payload.keep_logs
        allowed = job.payload.allow_empty_output
        # An empty file is a fair result of empty inputs.
        fair = allowed or not any(wanted.size for wanted in inputs)
        expected = Expected(call.required, kept, may_have_no_file=allowed, may_have_no_byte=fair)
        work_was_used = writeback.watch_for_files(folder / "work")
        with writeback.watching(folder) as since:
            answer = await self._processes.run(self._order(job, call, values), job.log)
            await judge(answer, job.attempt, job.payload)
            had_files = work_was_used()
            clear = partial(clear_up, folder, values, expected, answer.tail)
            with self._discarding_on_failure(spare_of(folder)):
                output, spare_bytes = await self._flush(clear)
                sizes = [file.size for file in output.files if file.name not in kept]
                had_files |= writeback.wrote_more(answer.written_bytes, sizes)
                if had_files or answer.removed_in:
                    await self._check_disks(folder, since, had_files, answer.removed_in)
        if spare_bytes:
            self._spares.add(spare_of(folder), spare_bytes)
        return output

    async def _check_disks(
        self, folder: Path, since: int, had_files: bool, removed_in: list[str]
    ) -> None:
        where = had_files, [bytes.fromhex(name) for name in removed_in]
        if self._pool:  # a process cannot exit while one of its threads flushes
            check = partial(writeback.check_disks, folder, 0, *where)
            await self._pool.run(check, flushes=True, stdin=since)
        else:
            await in_thread(partial(writeback.check_disks, folder, since, *where))

    async def _fetch(self, wanted: Input, path: Path, storage: StorageClient) -> None:
        fetch = partial(storage.fetch_to, wanted, path, INPUT_PATIENCE_S)

        async def load() -> _Cached:
            await fetch()
            adler32 = await self._offload(partial(streams.adler32_of, path))
            return _Cached(path.rename(next(self._cache_names)), adler32)

        async with self._cache.hold(wanted, load) as cached:
            if cached is not None:
                # It may have rotted, or a site's cleaner may have removed it.
                with contextlib.suppress(OSError):
                    # A copy rather than a link: a command may write to its inputs.
                    found = await self._offload(partial(copy_and_sum, cached.path, path))
                    if found == (wanted.size, cached.adler32):
                        return
                log.warning("the cache has lost %r, which is fetched again", wanted.path)
                self._cache.reject(wanted, cached)
            await self._fetches.get(wanted, path, fetch)

    async def _copy(self, source: Path, path: Path) -> None:
        await self._offload(partial(streams.copy_over, source, path))

    def _order(self, job: Job, call: Invocation, values: Values) -> Order:
        folder = values.output.parent
        work = str(folder / "work")
        stdout = None if call.stdout is None else values.output / call.stdout
        if call.stdout is not None:
            _make_folders_for(call.stdout, values.output)
        ours = {
            "CAROUSEL_CAMPAIGN": values.campaign,
            "CAROUSEL_REVISION": str(job.attempt.revision),
            "CAROUSEL_TASK": values.task,
            "CAROUSEL_ATTEMPT": str(values.attempt),
            "CAROUSEL_INPUT": str(values.inputs[0]),
            "CAROUSEL_INPUTS_FILE": str(values.inputs_file),
            "CAROUSEL_OUTPUT": str(values.output),
            **{f"CAROUSEL_COLUMN_{x}": values.fields[x] for x in job.payload.scope.columns},
            **({"CAROUSEL_SENT": str(values.sent)} if job.payload.sent else {}),
        }
        inherited = self._environment | self._threads(job) | {"PWD": work, "TMPDIR": work}
        argv = call.argv
        if call.script is not None:  # in a file, since one argument holds only 128 KiB
            (file := folder / SCRIPT_FILE).write_text(shell.script_file(call.script), "utf-8")
            argv = shell.strict_bash(str(file), job.payload.trace_processes)
        return Order(
            argv=argv,
            cwd=work,
            env=inherited | job.payload.env | ours,
            stdin=call.stdin,
            stdout=None if stdout is None else str(stdout),
            time_limit_s=job.payload.time_limit_s,
            trace=job.payload.trace_processes,
            keep_log=str(values.output / log_name(values.attempt))
            if job.payload.keep_logs
            else None,
        )

    def _threads(self, job: Job) -> dict[str, str]:
        cores = str(job.payload.resources.cores or self._slot_cores)
        names = {THREAD_COUNTS[0], *self._environment.keys() & THREAD_COUNTS}
        return dict.fromkeys(names, cores)


def _make_folders_for(name: str, output: Path) -> None:
    check_depth(name)
    try:
        for folder in reversed(Path(name).parents[:-1]):
            (output / folder).mkdir()
    except OSError as error:
        if error.errno == errno.ENAMETOOLONG:
            raise BadInput(f"{name[:60]!r}... is too long for a file's name") from error
        raise


def payload_environment(environment: Mapping[str, str], token: str) -> dict[str, str]:
    """The pilot's environment, less whatever leads to the cluster's secrets."""
    return {
        name: value
        for name, value in environment.items()
        if not name.startswith("CAROUSEL_") and token not in value
    }
