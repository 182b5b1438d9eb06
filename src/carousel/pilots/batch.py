"""Lists, submits and removes one pool's pilots, through Slurm's or HTCondor's own commands."""

import os
import re
import shlex
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, NamedTuple, Protocol

from carousel.errors import BadInput, Unavailable

COMMAND_TIMEOUT_S = 120
LOG = "carousel.{}.err"  # as worker.sub names it
# SQUEUE_PARTITION and the like would hide pilots. This process's GPUs and memory are not a pilot's.
_NOT_PASSED_ON = "SQUEUE_", "SCANCEL_", "CUDA_VISIBLE_DEVICES", "SLURM_MEM_PER_"
_CLUSTERS = re.compile(r"""(?:^|\s)(?:-M\s*|--clusters?[=\s]\s*)["']?([^\s"']+)""")
_MEMORY_LINE = re.compile(rb"^#SBATCH\s+--mem(-per-[cg]pu)?[= ]\S+\s*?$", re.MULTILINE)
_BEFORE_FIRST_COMMAND = re.compile(rb"#!.*\b(?:ba|da|k|z)?sh\b.*\n(?:[ \t]*(?:#.*)?\n)*")

# `changing`: the batch system is starting or ending it.
# `stalled`: it gives no slots, and may do so again. A state that is not listed below is this.
# `broken`: the batch system has put it on hold for a fault, and will not try again.
State = Literal["queued", "running", "changing", "stalled", "broken"]
_SLURM_STATES: dict[str, State] = {
    "PENDING": "queued",
    "REQUEUED": "queued",
    "REQUEUE_FED": "queued",
    "RUNNING": "running",
    "CONFIGURING": "changing",
    "RESIZING": "changing",
    "SIGNALING": "changing",
    "COMPLETING": "changing",
    "STAGE_OUT": "changing",
}
_CONDOR_STATES: dict[str, State] = {"1": "queued", "2": "running", "5": "broken", "6": "changing"}
_CONDOR_SUSPENDED = "7"
_CONDOR_SOUND_HOLDS = "1", "15", "16"  # by a person, on submission, and while inputs are spooled


class Pilot(NamedTuple):
    id: str
    state: State
    cores: int
    reason: str = ""


class BatchSystem(Protocol):
    """Each call raises Unavailable if the batch system's command fails."""

    def pilots(self) -> list[Pilot]:
        """List this user's pilots of the pool that have not ended."""

    def submit(self, count: int) -> list[str]:
        """Submit so many, and return their ids."""

    def withdraw(self, ids: Sequence[str]) -> None:
        """Remove these, except any that has started to run."""


@dataclass(frozen=True, slots=True)
class Recipe:
    name: str  # the batch system's name for all pilots of this cluster and pool
    script: Path
    carousel: Path  # the command, at a path that the execute nodes have too
    bundle: Path
    pool: str
    logs: Path
    worker_options: Sequence[str]
    submit_options: Sequence[str]

    def run(self, *words: object) -> str:
        """Run one of the batch system's commands, and return what it printed."""
        path = f"{self.carousel.parent}{os.pathsep}{os.environ.get('PATH', os.defpath)}"
        env = {k: v for k, v in os.environ.items() if not k.startswith(_NOT_PASSED_ON)}
        try:
            done = subprocess.run(
                list(map(str, words)),
                cwd=self.logs,
                env=env | {"PATH": path},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                errors="replace",
                timeout=COMMAND_TIMEOUT_S,
            )
        except FileNotFoundError as error:
            raise BadInput(f"there is no {error.filename}: run this on a submit host") from None
        except subprocess.TimeoutExpired:
            raise Unavailable(f"{words[0]} gave no answer in {COMMAND_TIMEOUT_S} s") from None
        if done.returncode:
            raise Unavailable(f"{words[0]} failed: {(done.stderr or done.stdout).strip()}")
        return done.stdout


def _rows(listing: str, form: str) -> list[tuple[str, ...]]:
    """Give the fields of each line that begins with a job's id. A site may print others too."""
    rows = []
    for line in listing.splitlines():
        if row := re.fullmatch(rf"(\d[\d_.+]*) {form} ?(.*)", line.strip()):
            rows.append(row.groups())
        elif re.match(r"\s*\d+[_.]\d+\b", line):  # to miss a pilot would be to submit another
            raise Unavailable(f"the batch system's queue has a line that cannot be read: {line}")
    return rows


@dataclass(frozen=True, slots=True)
class Slurm:
    recipe: Recipe

    @property
    def _where(self) -> list[str]:
        """Give the option that names the Slurm cluster to which `sbatch` is told to submit."""
        lines = re.findall(r"(?m)^#SBATCH([^#\n]*)", self.recipe.script.read_text(errors="replace"))
        names = _CLUSTERS.findall(" ".join(lines)) + os.environ.get("SBATCH_CLUSTERS", "").split()
        names = (names + _CLUSTERS.findall(" ".join(self.recipe.submit_options)))[-1:]
        if names == ["all"] or "," in "".join(names):
            raise BadInput(
                f"jobs' ids are not unique across the Slurm clusters {names[0]!r}: name only one"
            )
        return [f"--clusters={name}" for name in names]

    def pilots(self) -> list[Pilot]:
        ours = f"--name={self.recipe.name}", f"--user={os.getuid()}", *self._where
        form = "--noheader", "--array", "--format=%i %T %C %r"
        listing, found = self.recipe.run("squeue", "--all", *ours, *form), []
        for job, word, cores, reason in _rows(listing, r"([A-Z_]+) (\d+)"):
            state = "broken" if "requeued held" in reason else _SLURM_STATES.get(word, "stalled")
            why = word if state in ("changing", "stalled") else reason
            found.append(Pilot(job, state, int(cores), why))
        return found

    def submit(self, count: int) -> list[str]:
        it = self.recipe
        own = f"--job-name={it.name}", f"--array=1-{count}", f"--output={LOG.format('%A_%a')}"
        (script := it.logs / "submitted.sbatch").write_bytes(self._script())
        job = script, it.bundle, "--pool", it.pool, *it.worker_options
        answer = it.run("sbatch", *it.submit_options, "--parsable", *own, *job)
        array = answer.strip().rpartition("\n")[2].partition(";")[0]
        if not array.isdigit():
            raise Unavailable(f"sbatch named no job: {answer.strip()}")
        return [f"{array}_{number}" for number in range(1, count + 1)]

    def _script(self) -> bytes:
        """Return the script with `carousel` on its PATH: a job may inherit no environment."""
        text = self.recipe.script.read_bytes()
        if any(re.match(r"--mem(-per-|=|$)", word) for word in self.recipe.submit_options):
            # sbatch refuses two ways to ask for memory, even if one is only the script's.
            text = _MEMORY_LINE.sub(b"", text)
        if head := _BEFORE_FIRST_COMMAND.match(text):
            setting = f'export PATH={shlex.quote(str(self.recipe.carousel.parent))}:"$PATH"; '
            text = head[0] + os.fsencode(setting) + text[head.end() :]
        return text

    def withdraw(self, ids: Sequence[str]) -> None:
        self.recipe.run("scancel", "--state=PENDING", *self._where, *ids)


@dataclass(frozen=True, slots=True)
class HTCondor:
    recipe: Recipe

    @property
    def _ours(self) -> str:
        return f'JobBatchName == "{self.recipe.name}"'

    def pilots(self) -> list[Pilot]:
        # A status of 1 is idle, 3 removed, 4 completed, 5 held, and 6 sending its output.
        live = f"{self._ours} && JobStatus != 3 && JobStatus != 4"
        columns = "JobStatus", "RequestCpus", "HoldReasonCode", "HoldReason"
        listing, found = self.recipe.run("condor_q", "-constraint", live, "-af:j", *columns), []
        for job, status, cores, code, reason in _rows(listing, r"(\d) (\S+) (\S+)"):
            state = _CONDOR_STATES.get(status, "stalled")
            if state == "broken":
                state = "queued" if code in _CONDOR_SOUND_HOLDS else state
            elif state in ("changing", "stalled"):
                reason = "suspended" if status == _CONDOR_SUSPENDED else f"JobStatus {status}"
            else:
                reason = ""
            found.append(Pilot(job, state, int(cores) if cores.isdigit() else 1, reason))
        return found

    def submit(self, count: int) -> list[str]:
        it = self.recipe
        macros = f"carousel={it.carousel}", f"bundle={it.bundle}", f"pool={it.pool}"
        more = f"options={' '.join(it.worker_options)}", *it.submit_options, f"pilots={count}"
        own = "-terse", "-batch-name", it.name
        answer = it.run("condor_submit", *own, it.script, *macros, *more)
        cluster = answer.strip().partition(".")[0]
        if not cluster.isdigit():
            raise Unavailable(f"condor_submit named no job: {answer.strip()}")
        return [f"{cluster}.{number}" for number in range(count)]

    def withdraw(self, ids: Sequence[str]) -> None:
        named = f'stringListMember(strcat(ClusterId, ".", ProcId), "{",".join(ids)}")'
        waiting = "(JobStatus == 1 || JobStatus == 5)"
        self.recipe.run("condor_rm", "-constraint", f"{self._ours} && {waiting} && {named}")
