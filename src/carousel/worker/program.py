"""A campaign's payload as a runner keeps it, with all that its attempts have in common."""

import errno
import os
from collections.abc import Sequence
from functools import cached_property
from pathlib import PurePath

from carousel.errors import BadInput
from carousel.protocol import folders, shell
from carousel.protocol.arity import NEEDED_FIELD, Naming, check_outputs, first_variable
from carousel.protocol.template import Invocation, Template, Values, check_depth
from carousel.protocol.worker import Attempt, Payload, log_name
from carousel.worker import function_host, shortcut
from carousel.worker.container import Container, outside
from carousel.worker.folder import COUNTERS_FILE, SCRIPT_FILE
from carousel.worker.inputs import require_whole
from carousel.worker.orders import GPUS, Order, Setup

# HTCondor sets these to the whole pilot's cores. Others fall back on the first, or on all cores.
THREAD_COUNTS = (
    "OMP_NUM_THREADS", "OMP_THREAD_LIMIT", "CUBACORES", "GOMAXPROCS", "JULIA_NUM_THREADS",
    "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS", "OPENBLAS_NUM_THREADS", "PYTHON_CPU_COUNT",
    "ROOT_MAX_THREADS", "TF_LOOP_PARALLEL_ITERATIONS", "TF_NUM_THREADS",
)  # fmt: skip


class Program:
    """Making one raises BadInput for a command that no task could run."""

    def __init__(self, payload: Payload, setup: Setup) -> None:
        if payload.unfit:
            raise BadInput(payload.unfit)
        self.payload = payload
        self.template = Template(payload.command, payload.required_outputs, payload.scope)
        env = {os.fsdecode(name): os.fsdecode(value) for name, value in setup.environment.items()}
        self.cores = payload.resources.cores or setup.slot_cores
        self.is_short = False  # as its last command here was
        own = dict.fromkeys({THREAD_COUNTS[0], *env.keys() & THREAD_COUNTS}, str(self.cores))
        self._env, self.container = env | own | payload.env, None
        if payload.container:
            self._env = outside(env, own | payload.env)
            self.container = Container(
                payload.container,
                payload.env.get("HOME"),
                not (setup.hidden or payload.trace_processes),
            )
        self._folder_names = [name for name in ("PWD", "TMPDIR") if name not in payload.env]
        self._common_env: tuple[bytes, ...] | None = None

    @cached_property
    def _naming(self) -> Naming:
        return Naming.of(self.payload.command)

    def invocation(self, attempt: Attempt, values: Values) -> Invocation:
        """Fill in the command. Raise BadInput if it would leave some of the inputs unread."""
        if NEEDED_FIELD in values.fields:
            check_outputs(self._naming, attempt.inputs)
        return self.template.fill(values)

    def named_inputs(self, attempt: Attempt, values: Values) -> list[str]:
        """Return the inputs that the command must open: those that it is handed one by one.

        A program may choose among those of a folder, of `{inputs_file}` or of `task.inputs`.
        Nor can it help getting further files, such as shared ones, in a list of all.
        """
        if len(values.inputs) < 2 or values.with_folder:
            return []
        naming = self._naming
        has_all = naming.has_list or shell.is_mapped(self.payload.command)
        has_all &= self.payload.has_only_own_inputs
        return [
            path
            for place, (it, path) in enumerate(zip(attempt.inputs, values.inputs, strict=True))
            if (has_all or place in naming.numbers) and it.size
        ]

    def values(self, attempt: Attempt, folder: str) -> Values:
        paths, given = folders.input_paths(self.template, folder, attempt)
        is_folder = given is not paths
        return Values(
            campaign=self.payload.name,
            task=attempt.name,
            attempt=attempt.attempt,
            input_name=attempt.name if is_folder else attempt.inputs[0].path,
            inputs=paths,
            inputs_file=f"{folder}/inputs.json",
            output=f"{folder}/out",
            fields=attempt.fields or {},
            with_folder=given if is_folder else (),
        )

    def order(self, folder: str, values: Values, call: Invocation, gpus: Sequence[str]) -> Order:
        payload, argv = self.payload, call.argv
        if values.with_folder:
            require_whole(values.with_folder, values.inputs)
        if call.stdout is not None and "/" in call.stdout:
            _make_folders_for(call.stdout, values.output)
        if call.script is not None:  # in a file, since one argument holds only 128 KiB
            with open(path := f"{folder}/{SCRIPT_FILE}", "wb") as file:
                file.write(shell.script_file(call.script).encode())
            argv = shell.strict_bash(path, payload.trace_processes)
        env = dict.fromkeys(self._folder_names, work := f"{folder}/work")
        if "TMPDIR" in env and not self.container:  # that may have a /tmp of its own
            env["TMPDIR"] = shortcut.to(work, os.path.dirname(folder))
        needed = int(values.fields.get(NEEDED_FIELD, 1))
        env |= {
            "CAROUSEL_CAMPAIGN": values.campaign,
            "CAROUSEL_REVISION": str(payload.revision),
            "CAROUSEL_TASK": values.task,
            "CAROUSEL_ATTEMPT": str(values.attempt),
            "CAROUSEL_INPUT": first_variable(self._naming, values.given, needed),
            "CAROUSEL_INPUTS_FILE": values.inputs_file,
            "CAROUSEL_OUTPUT": values.output,
            "CAROUSEL_COUNTERS": f"{folder}/{COUNTERS_FILE}",
        }
        for column in payload.scope.columns:
            env[f"CAROUSEL_COLUMN_{column}"] = values.fields[column]
        if NEEDED_FIELD in values.fields:
            env[function_host.NEEDED] = values.fields[NEEDED_FIELD]
        if payload.sent:
            env["CAROUSEL_SENT"] = values.sent
        if gpus:
            env[GPUS] = ",".join(gpus)
        if "PATH" in self._env:
            env["PATH"] = self._env["PATH"]
        if self._common_env is None:
            others = (f"{name}={value}" for name, value in self._env.items() if name not in env)
            self._common_env = tuple(map(os.fsencode, others))
        return Order(
            argv=argv,
            cwd=work,
            env=env,
            stdin=call.stdin,
            stdout=None if call.stdout is None else f"{values.output}/{call.stdout}",
            time_limit_s=payload.time_limit_s,
            trace=payload.trace_processes,
            keep_log=f"{values.output}/{log_name(values.attempt)}" if payload.keep_logs else None,
            more_env=self._common_env,
            reads_input=call.stdin in values.inputs,
            has_gpus=bool(gpus),
            memory_bytes=payload.resources.memory_bytes,
            scratch=os.path.dirname(folder),
            may_fail=payload.may_fail,
            awaits_code=payload.has_temporary_codes,
        )


def _make_folders_for(name: str, output: str) -> None:
    check_depth(name)
    try:
        for folder in reversed(PurePath(name).parents[:-1]):
            os.mkdir(f"{output}/{folder}")
    except OSError as error:
        if error.errno == errno.ENAMETOOLONG:
            raise BadInput(f"{name[:60]!r}... is too long for a file's name") from error
        raise
