"""A runner: a process that does one attempt or batch at a time, and blocks wherever that waits.

It lays out the folder, fetches the inputs, runs and traces the command, and checks, hashes and
stores the output. It sees the file system as its commands do, with the cluster's secrets hidden.
After an attempt with no result it ends, so nothing has to be tidied up on the way out.
"""

import contextlib
import math
import os
import pickle
import resource
import select
import socket
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from carousel.common import streams
from carousel.protocol.storage import OutputKey
from carousel.protocol.template import Invocation, Values
from carousel.protocol.worker import Input, Payload
from carousel.transfer.survey import Survey
from carousel.transfer.wire import MAX_BATCH_BYTES, SMALL_BYTES
from carousel.worker import (
    endings,
    folder,
    footprint,
    fullness,
    hiding,
    inherited_state,
    orders,
    reaping,
    unread,
    writeback,
)
from carousel.worker.binding import Binding
from carousel.worker.function import Resident
from carousel.worker.in_place import InPlace
from carousel.worker.orders import Answer, Begin, Order, Setup, Source
from carousel.worker.outcomes import Measures, NoResult
from carousel.worker.process_tree import ProcessTree
from carousel.worker.program import Program
from carousel.worker.removal import remove_tree
from carousel.worker.spawning import CANNOT_HIDE
from carousel.worker.worker_socket import Dismissed, WorkerSocket

if TYPE_CHECKING:
    from carousel.worker.transfers import Transfers

PARALLEL_FETCHES = 16
HALTED_ATTEMPTS = 2  # a task's later ones are not, since each halt might hand it back again
TERSE_S = 0.05  # a command that takes longer is worth every message
TARGETS_S = 1.0  # for which the worker's choice of nodes holds
HANG_UP_S = 5.0  # a command that takes longer keeps no connection to a node open


def tend(channel: socket.socket) -> None:
    worker_socket = WorkerSocket(channel)
    with contextlib.suppress(Dismissed):
        worker_socket.send(orders.Born(os.getpid()))
        if isinstance(setup := worker_socket.next(), Setup):
            AttemptRunner(worker_socket, setup).serve()
    reaping.kill_descendants()


class AttemptRunner:
    def __init__(self, worker_socket: WorkerSocket, setup: Setup) -> None:
        self._worker_socket, self._setup = worker_socket, setup
        self._woken = reaping.adopt_orphans()
        self._programs: dict[int, Program] = {}  # by campaign
        self._resident: Resident | None = None
        self._wrap: Callable[[Order], Order] | None = None  # puts a command in its container
        self._binding: Binding | None = None
        self._lent: list[int] = []  # the present attempt's, as in `Supplied`
        self._transfers: Transfers | None = None
        if setup.access:  # while the authority's file can still be read
            from carousel.worker import transfers

            authority, proxy = setup.access
            path = Path(os.fsdecode(authority)) if authority else None
            self._transfers = transfers.Transfers(path, proxy)
        hidden, self._cannot_hide = list(map(os.fsdecode, setup.hidden)), ""
        site_buffer = os.fsdecode(setup.site_buffer)
        is_exposed = bool(site_buffer and hiding.writable_ways(site_buffer))
        try:
            if hidden and not setup.landlock:
                hiding.cover(hidden, setup.label)
                if os.path.isdir(site_buffer):
                    hiding.freeze_tree(site_buffer)
                elif site_buffer:  # the runner is replaced once the folder appears
                    hidden.append(site_buffer)
        except OSError as error:
            self._cannot_hide = str(error)
        has_own_mounts = bool(hidden) and not (setup.landlock or self._cannot_hide)
        self._inherited = inherited_state.InheritedState(hidden, has_own_mounts)
        self._in_place = InPlace(self._inherited, has_own_mounts, site_buffer, is_exposed)
        self._unguarded = "" if has_own_mounts else site_buffer
        self._signals = select.poll()
        self._signals.register(self._woken, select.POLLIN)
        self._began, self._has_spoken = 0.0, True  # of the present command

    def serve(self) -> None:
        try:
            while not isinstance(message := self._worker_socket.next(), orders.Leave):
                if isinstance(message, Begin):
                    self._attempt(message)
                elif isinstance(message, orders.Store):
                    self._store(message)
                elif isinstance(message, Order):
                    self._check_fitness()
                    self._worker_socket.send(orders.Outcome(pickle.dumps(self._run(message))))
        except Exception as error:
            reaping.kill_descendants()
            self._worker_socket.send_last(orders.Outcome(pickle.dumps(error)))

    def _attempt(self, begin: Begin) -> None:
        attempt = begin.attempt
        if self._unguarded and (ways := hiding.writable_ways(self._unguarded)):  # mounted since
            raise NoResult("worker", "the site's disk is writable for tasks", ways[0])
        for discarded in begin.discarded:
            remove_tree(discarded)
        if begin.payload:
            payload = msgspec.msgpack.decode(begin.payload, type=Payload)
            self._programs[attempt.campaign] = Program(payload, self._setup)
        if self._transfers:
            self._transfers.token = begin.token
        program = self._programs[attempt.campaign]
        if begin.followers:
            return self._batch(begin, program)
        call = program.invocation(attempt, values := program.values(attempt, begin.folder))
        go = self._await_start(begin, values, self._fetch(begin, values))
        self._hand_in(begin, self._make(begin, values, call, go, SMALL_BYTES), go.targets)

    def _batch(self, lead: Begin, program: Program) -> None:
        """Fetch, run and store the attempts of a batch, until something is said about one."""
        worker_socket = self._worker_socket
        worker_socket.held = ran = orders.Ran({}, lead.attempt.attempt)
        members = self._fetch_together(lead, program, ran.lacking)
        go = self._await_start(lead, members[0][1], [None] * (ran.going_on in ran.lacking))
        wanted, began = {*go.followers}.difference(ran.lacking), time.monotonic()
        outputs, folders, left_bytes = dict[OutputKey, Survey](), list[str](), MAX_BATCH_BYTES
        for begin, values in members:
            if (attempt := begin.attempt).attempt not in wanted and begin is not lead:
                continue
            ran.going_on = attempt.attempt
            call = program.invocation(attempt, values)
            made = self._make(begin, values, call, go, max(left_bytes, SMALL_BYTES))
            if worker_socket.held is not ran or made.output.size > left_bytes:
                return self._hand_in(begin, made, go.targets)
            outputs[OutputKey(attempt.campaign, attempt.task, attempt.attempt)] = made.output
            left_bytes -= len(made.output.data)
            ran.made[attempt.attempt], made.output = made, made.output._replace(data=b"")
            folders.append(begin.folder)
            if time.monotonic() > began + 2 * orders.BATCH_S:
                break
        worker_socket.held, ran.going_on = None, None
        ran.storing = [name for name, _ in go.targets]
        worker_socket.send(ran)

        def tidy() -> None:
            while folders:
                folder.leave_only_output(folders.pop())

        if ran.storing and self._transfers:
            worker_socket.send(orders.Put(self._transfers.put_many(outputs, go.targets, tidy)))
        tidy()

    def _fetch_together(
        self, lead: Begin, program: Program, lacking: list[int]
    ) -> list[tuple[Begin, Values]]:
        """Lay out a batch's folders, and add to `lacking` the attempts whose input has not come."""
        begins = [lead, *[Begin(*follower, terse=True) for follower in lead.followers]]
        members = [(begin, program.values(begin.attempt, begin.folder)) for begin in begins]
        for begin, values in members:
            folder.lay_out(begin.folder, begin.attempt.inputs, values, "")
        came = [False] * len(begins)
        if self._transfers and lead.sources and (source := lead.sources[0]):
            paths = [values.inputs[0] for _, values in members]
            inputs = [begin.attempt.inputs[0] for begin in begins]
            came = self._transfers.fetch_many(inputs, source.url, paths)
        lacking += (x.attempt.attempt for x, has in zip(begins, came, strict=True) if not has)
        return members

    def _make(
        self, begin: Begin, values: Values, call: Invocation, go: orders.Go, kept_bytes: int
    ) -> orders.Made:
        """Run an attempt that has its inputs. An output of up to `kept_bytes` has its data."""
        attempt, program = begin.attempt, self._programs[begin.attempt.campaign]
        folder.complete_inputs(begin.folder, attempt.inputs, values.inputs, program.template)
        self._in_place.drop_unused_mounts(program.payload.in_place)
        held_bytes = self._resident.size_bytes if self._resident else 0
        is_over = 0 < program.payload.resources.memory_bytes < held_bytes
        # Within a batch, a function's process has just been looked at, and inherits nothing more.
        goes_on = (
            held_bytes
            and not is_over
            and self._worker_socket.held
            and self._worker_socket.held.made
        )
        if self._resident and not self._resident.has_sound_files():
            self._decline(begin.folder)  # the next runner gets the sent files anew
        if not goes_on:
            self._check_fitness(begin.folder)
        order = program.order(begin.folder, values, call, go.gpus)
        order.may_halt = attempt.number < HALTED_ATTEMPTS
        has_new_buffer = self._in_place.show(begin.folder, values.inputs)
        self._wrap, lacks_binds = None, False
        if container := program.container:
            self._wrap = partial(container.around, scratch=os.path.dirname(begin.folder))
            lacks_binds = has_new_buffer
            if call.function:
                self._in_place.share_mounts()
        if call.function and not self._resident:
            self._resident = Resident(call.function, begin.folder, self._tree)
        elif self._resident and not goes_on:  # a task must not keep failing for what others left
            self._resident.renew(order, is_over or lacks_binds or attempt.number > 0)
        others = self._resident.pids if self._resident else []
        imports = call.function and not others
        if begin.terse and program.is_short and program.cores == 1 and not imports:
            self._binding = Binding(others)
        expected = folder.Expected.of(attempt, program.payload, call.required, kept_bytes)
        output, measures = self._produce(begin, program.payload, values, order, expected)
        program.is_short = (seconds := time.monotonic() - self._began) < TERSE_S
        if self._binding:
            self._binding.end()
            self._binding = None
        made = orders.Made(output, [], 0, measures, seconds, bool(imports))
        made.image = container.build if container else ""
        if resident := self._resident:
            made.resident_bytes, made.why_ended = resident.size_bytes, resident.why_ended
        return made

    def _hand_in(self, begin: Begin, made: orders.Made, targets: list[orders.Target]) -> None:
        """Tell the worker of an output, and store it if these nodes were chosen a moment ago."""
        attempt, output, is_small = begin.attempt, made.output, made.output.size <= SMALL_BYTES
        if targets and made.seconds < TARGETS_S and (begin.terse or not is_small):
            made.storing = [name for name, _ in targets]
        if made.storing or not is_small:
            made.output = output._replace(data=b"")
        if not made.storing:
            folder.leave_only_output(begin.folder)
            return self._worker_socket.send(made)
        self._worker_socket.send(made)
        folder.leave_only_output(begin.folder)
        key = OutputKey(attempt.campaign, attempt.task, attempt.attempt)
        self._store(orders.Store(key, f"{begin.folder}/out", output, targets))

    def _store(self, order: orders.Store) -> None:
        work = order.key, order.folder, order.output, order.targets
        self._worker_socket.send(orders.Put(self._transfers.put(*work) if self._transfers else []))

    def _fetch(self, begin: Begin, values: Values) -> list[int | None]:
        """Lay out the attempt's folder, and return the adler32 of each input that has come."""
        if not begin.sources:
            return []
        folder.lay_out(begin.folder, begin.attempt.inputs, values, begin.spare)
        return self._get_all(begin.attempt.inputs, begin.sources, values)

    def _get_all(
        self, inputs: list[Input], sources: list[Source | None], values: Values
    ) -> list[int | None]:
        work = inputs, sources, values.inputs
        if len(sources) - sources.count(None) < 2:
            return list(map(self._get, *work))
        with ThreadPoolExecutor(PARALLEL_FETCHES) as threads:
            return list(threads.map(self._get, *work))

    def _await_start(self, begin: Begin, values: Values, came: list[int | None]) -> orders.Go:
        """Return once the attempt has all its inputs, and a slot."""
        waits, go, self._lent = begin.waits or None in came, None, []
        self._has_spoken = waits or not begin.terse
        if self._has_spoken:
            self._worker_socket.send(
                orders.Fetched([*values.inputs], came) if waits else orders.Fetched()
            )
        while waits or not go:
            if isinstance(message := self._worker_socket.next(), orders.Go):
                go = message
            elif isinstance(message, orders.Supplied):
                waits, self._lent = False, message.lent
            elif isinstance(message, orders.Copy):
                came = self._get_all(begin.attempt.inputs, message.sources, values)
                self._worker_socket.send(orders.Fetched([*values.inputs], came))
        return go

    def _get(self, wanted: Input, source: Source | None, path: str) -> int | None:
        """Give the input's adler32, if it has come and is sound."""
        if source and source.url and self._transfers:
            if source.in_place:
                found = self._transfers.find(wanted, source.url)
                return found.adler32 if found and self._in_place.link(wanted, found, path) else None
            return self._transfers.fetch(wanted, source.url, path)
        if source and source.path:
            if source.in_place and self._in_place.link_cached(wanted, source, path):
                return source.adler32
            # A copy rather than a link: a command may write to its inputs.
            with contextlib.suppress(OSError):
                copied = streams.copy_over(Path(source.path), Path(path))
                footprint.forget_own_peak(wanted.size)
                if copied == (wanted.size, source.adler32):
                    return source.adler32
        return None

    def _decline(self, attempts_folder: str) -> None:
        self._in_place.hand_over(attempts_folder)
        self._worker_socket.send_last(orders.Declined())

    def _check_fitness(self, attempts_folder: str = "") -> None:
        if self._inherited.has_changed():
            self._decline(attempts_folder)
        if self._signals.poll(0):  # they came before this command's time
            reaping.take_signals(self._woken)

    def _produce(
        self,
        begin: Begin,
        payload: Payload,
        values: Values,
        order: Order,
        expected: folder.Expected,
    ) -> tuple[Survey, Measures]:
        """Run the command, and give its output once the disk is known to have lost nothing."""
        before_ms = 0 if order.trace else self._awaited_cpu_ms()
        work_was_used = writeback.watch_for_files(order.cwd)
        was_full = fullness.watch(order.scratch)
        named = self._programs[payload.campaign].named_inputs(begin.attempt, values)
        with writeback.watching(begin.folder) as since, writeback.watching_others() as others:
            with unread.watching(named) as passed_over:
                answer = self._run(order, values)
                answer.unread = passed_over() if answer.status == 0 else []
            self._in_place.check()
            lacked_room = (is_full := fullness.look(order.scratch)) or was_full()
            if lacked_room:  # which explains the failures that the command has let pass
                answer.counts = {end: n for end, n in answer.counts.items() if not end.is_handled}
            endings.judge(answer, begin.attempt, payload)
            if lacked_room:
                raise endings.full_disk(answer, begin.attempt, is_full)
            if self._has_spoken:
                self._worker_socket.send(orders.Freed())
            had_files = work_was_used()
            counters = folder.read_counters(begin.folder, answer.tail)
            folder.check_counters(payload.require, counters, answer.tail)
            output, tree = folder.take_output(
                begin.folder, values, expected, answer.tail, self._lent
            )
            made = [file for file in output.files if file.name not in expected.logs]
            folder.check_partial(payload.next_round_reads, [it.name for it in made], answer.tail)
            sizes = [file.size for file in made]
            had_files |= (wrote_more := writeback.wrote_more(answer.written_bytes, sizes))
            # A short task leaves this until its slot is free, unless the check would flush it all.
            if self._has_spoken or had_files or answer.removed_in:
                folder.leave_only_output(begin.folder)
            if had_files or answer.removed_in:
                writeback.check_disks(begin.folder, since, had_files, answer.removed_in)
            if wrote_more:
                writeback.check_others(since, others)
        cpu_ms = answer.cpu_ms if order.trace else self._awaited_cpu_ms() - before_ms
        measures = max(cpu_ms, 0), answer.peak_bytes >> 10, counters, tree.encoded()
        return output, measures

    def _awaited_cpu_ms(self) -> int:
        """Return the CPU time of all its commands so far, as far as it shows without a trace."""
        ended = resource.getrusage(resource.RUSAGE_CHILDREN)
        living_s = self._resident.cpu_s if self._resident else 0
        return round(1_000 * (ended.ru_utime + ended.ru_stime + living_s))

    def _tree(self, order: Order) -> ProcessTree:
        order = self._wrap(order) if self._wrap else order
        return ProcessTree(order, self._setup, self._worker_socket, self._woken)

    def _run(self, order: Order, values: Values | None = None) -> Answer:
        if self._cannot_hide:
            return Answer(self._cannot_hide, errno=CANNOT_HIDE)
        self._began = time.monotonic()
        try:
            if self._resident and values:
                return self._resident.call(order, values, self._remind)
            tree = self._tree(order)
        except OSError as error:
            return Answer(error.strerror or "", errno=error.errno)
        tree.follow(order, self._remind)
        return tree.end(order)

    def _remind(self) -> float:
        """Do what is due as a command goes on, and say when more will be."""
        if (took_s := time.monotonic() - self._began) < TERSE_S:
            return self._began + TERSE_S
        if self._binding:
            self._binding.end_early()
            self._binding = None
        if not self._has_spoken:
            self._has_spoken = True
            self._worker_socket.send(orders.Fetched())
        if took_s < HANG_UP_S:
            return self._began + HANG_UP_S
        if self._transfers:
            self._transfers.hang_up()
        return math.inf
