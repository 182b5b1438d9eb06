"""Runs a function of the caller's over the archive, as a campaign with `function` and `send`."""

import contextlib
import logging
import os
import pickle
import re
import secrets
import shutil
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

import cloudpickle
from tqdm import tqdm

from carousel.client import mapped_task, own_modules
from carousel.client.submission import AsNamed
from carousel.client.waiting import has_hope
from carousel.common.units import count
from carousel.errors import BadInput, Forbidden, Incomplete, Unavailable
from carousel.inputs.campaign import INPUT_KEYS
from carousel.protocol import excuses
from carousel.protocol.commands import ChangeCampaign
from carousel.protocol.status import CampaignStatus

if TYPE_CHECKING:
    from carousel.client.blocking import Client

log = logging.getLogger(__name__)

MAP_SUFFIX = ".map"  # after the name of a `map` with `reduce`: the campaign that reads tape
PATIENCE_S = 5  # with a tripped breaker and no probe to wait for: then the function is at fault


def submit(client: "Client", function: Callable[..., object], keys: dict[str, Any]) -> str:
    """Submit the campaign, and return its name. The keys are those of a campaign or its inputs."""
    if not callable(function):
        raise BadInput(f"`map` takes a function, not a {type(function).__name__}")
    keys = {key: value for key, value in keys.items() if value is not None}
    destination = keys.get("destination")
    if keys.get("intermediate") or (isinstance(destination, Mapping) and destination.get("drop")):
        raise BadInput(
            "a map's results must stay on the nodes: leave out `drop` and `intermediate`"
        )
    if not ((combine := keys.pop("reduce", None)) is None or callable(combine)):
        raise BadInput("`reduce` takes a function of two results, such as `operator.add`")
    inputs = {key: keys.pop(key) for key in INPUT_KEYS if key in keys}
    inputs |= keys.pop("inputs", {})
    _refuse_repeats(inputs)
    label = re.sub(r"[^A-Za-z0-9_]", "", getattr(function, "__name__", ""))[:40].strip("_")
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ.get('PATH', os.defpath)}"
    env = {"PYTHONHASHSEED": "0"}  # so that all tasks go through a set of texts in one order
    env |= {**({} if keys.get("container") else {"PATH": path}), **keys.pop("env", {})}
    send, ignored = keys.pop("send", []), keys.pop("ignore_changes", [])
    send = [send] if isinstance(send, str | Path) else [*send]
    ignored = [ignored] if isinstance(ignored, str) else [*ignored]
    keys = {"name": f"{label or 'map'}-{secrets.token_hex(4)}", "retries": 1, **keys, "env": env}
    with tempfile.TemporaryDirectory(prefix="carousel-") as folder:

        def running(call: Callable[..., object], entry: str) -> dict[str, Any]:
            parts = _parts(pack(call, send, ignored), Path(folder, entry))
            package = Path(mapped_task.__file__).parent.name
            return {"function": f"{package}:{entry}", "send": [*parts, *send]}

        # It may step aside, so that a forgotten one holds nobody up.
        campaign = {"may_step_aside": True, "inputs": inputs} | keys | running(function, "run")
        if not combine:
            return client.submit(AsNamed(campaign)).name
        campaign["name"] = f"{keys['name']}{MAP_SUFFIX}"
        campaign.pop("destination", None)
        reading = {"outputs_of": campaign["name"], "files": [mapped_task.RESULT], "reduce": True}
        reading["group_by"] = inputs.get("group_by", "all")
        has_limit = not {"files_per_task", "bytes_per_task"}.isdisjoint(inputs)
        if not (has_limit and reading["group_by"] == "dataset"):  # its tasks need not keep to one
            inputs.pop("group_by", None)
        step = keys | {"inputs": reading} | running(combine, "combine")
        return client.submit_together([AsNamed(campaign), step])[-1].name


def _refuse_repeats(inputs: dict[str, Any]) -> None:
    """Each input's name must give a result. A generator among the `inputs` becomes a list."""
    names: dict[str, list[str]] = {}
    for key in ("files", "members", "folders", "shared"):
        if isinstance(inputs.get(key), Iterator):
            inputs[key] = list(inputs[key])
        is_many = isinstance(its := inputs.get(key, []), Iterable) and not isinstance(its, str)
        names[key] = list(map(str, its if is_many else [its]))
        for name, times in Counter(names[key]).most_common(1):
            if times > 1 and key != "shared":
                raise BadInput(f"`{key}` has {name!r} {times} times, and would give one result")
    if both := set(names["shared"]).intersection(names["files"]):
        raise BadInput(f"`files` has {min(both)!r}, which is `shared`, and would give no result")


def pack(function: Callable[..., object], send: list[Any], ignored: list[str]) -> bytes:
    try:
        return mapped_task.pack(function, lambda code: own_modules.expected(send, ignored, code))
    except (TypeError, pickle.PicklingError) as error:
        raise BadInput(f"the function uses something that cannot be sent: {error}") from error


def _parts(packed: bytes, folder: Path) -> list[Path]:
    """Return all that a bare Python needs to call the function."""
    folder.mkdir()
    (folder / mapped_task.FUNCTION).write_bytes(packed)
    for package in (Path(cloudpickle.__file__).parent, Path(mapped_task.__file__).parent):
        shutil.copytree(
            package, folder / package.name, ignore=shutil.ignore_patterns("__pycache__")
        )
    return list(folder.iterdir())


class Mapped:
    """A campaign that `Client.map` has submitted. It goes on whatever becomes of this object."""

    def __init__(self, client: "Client", name: str) -> None:
        self._client, self.name = client, name

    def __repr__(self) -> str:
        return f"<Mapped {self.name}: call .results()>"

    def __iter__(self) -> Iterator[Any]:
        return (result for _, result in self.items())

    def results(self, partial: bool = False, progress: bool = True) -> list[Any]:
        """Wait, and return each task's result, in the order of the tasks."""
        return [result for _, result in self.items(partial, progress)]

    def result(self, partial: bool = False, progress: bool = True) -> Any:
        """Wait, and return the only result, as of a `map` with `reduce`."""
        if len(results := self.results(partial, progress)) != 1:
            raise BadInput(f"{self.name} has {len(results):,} results: call .results() or .items()")
        return results[0]

    def items(self, partial: bool = False, progress: bool = True) -> Iterator[tuple[str, Any]]:
        """Wait, and yield each task's first file on tape with its result, one in memory at a time.

        Raises Incomplete if any task has no result, unless `partial` results will do. A result
        that exists and cannot be fetched always raises it.
        """
        for stage in self._stages():
            status = stage._wait(partial, progress)
            if not (status.committed and status.ended):
                raise stage._failure(status, self)
            if status.ending != "complete" and not partial:
                raise stage._failure(status)
        status = self._wait(partial, progress)
        if (status.ending != "complete" and not partial) or not status.committed:
            raise self._failure(status)
        if status.open:
            log.warning("%s may yet get more results: %s", self.name, status.why.message)
        with tempfile.TemporaryDirectory(prefix="carousel-") as folder:
            rows = self._client.manifest(self.name, part="committed").select(["inputs", "attempt"])
            fetched = self._client.fetch(self.name, folder, "{attempt}.{file}")
            paths = [Path(folder, f"{x}.{mapped_task.RESULT}") for x in rows["attempt"].to_pylist()]
            gone = fetched.deleted + fetched.dropped + status.outputs_lost
            due = len(paths) - gone if partial else status.tasks
            if (lacking := due - sum(map(Path.exists, paths))) > 0:
                cause = "; ".join(fetched.problems) or "the nodes have no such output now"
                raise Incomplete(f"{self.name} lacks {count(lacking, 'result')}: {cause}")
            reasons = Counter[bytes]()
            for inputs, path in zip(rows["inputs"], paths, strict=True):
                if path.exists():
                    with path.open("rb") as file:
                        yield inputs[0].as_py(), mapped_task.Reader(file).load()
                        reasons[file.read()] += 1
            self._tell_of_exits(reasons)

    def _tell_of_exits(self, reasons: Counter[bytes]) -> None:
        """Warn if most tasks have ended their process. The others have an empty reason."""
        tasks, kept = reasons.total(), reasons.pop(b"", 0)
        if tasks > max(2 * kept, 1):
            log.warning(
                "%s was slow: Python had to start again after %d of %d tasks, since %s."
                " Have the function close or stop that before it returns",
                *(self.name, tasks - kept, tasks, reasons.most_common(1)[0][0].decode()),
            )

    def cancel(self) -> None:
        """A job that is done keeps its results."""
        if self._client.campaign(self.name).state == "done":
            return
        for stage in [*self._stages()[:1], self]:
            self._client.command(ChangeCampaign(campaign=stage.name, verb="cancel"))

    def _stages(self) -> list["Mapped"]:
        """Return in order the campaigns that come before this one, if it is a `reduce`."""
        names, name = list[str](), self.name
        while (name := self._client.campaign(name).reads or "").startswith(f"{self.name}."):
            names.insert(0, name)
        return [Mapped(self._client, name) for name in names]

    def _wait(self, partial: bool, progress: bool) -> CampaignStatus:
        """Wait as `Client.wait` does, and also while a probe may yet close a tripped breaker."""
        patience_s, had_hope, has_warned = 0, False, False

        def show(news: list[CampaignStatus] | Unavailable) -> None:
            nonlocal had_hope
            note = str(news) if isinstance(news, Unavailable) else _note(news[0])
            bar.set_postfix_str(note, refresh=False)
            if isinstance(news, list):
                had_hope |= news[0].why.limit != "breaker" or has_hope(news[0], partial)
                bar.total = news[0].tasks
                bar.update(news[0].committed - bar.n)
            bar.refresh()

        with tqdm(desc=self.name, unit="task", disable=not progress) as bar:
            while True:
                had_hope = not patience_s  # the first wait only finds that the breaker has tripped
                (status,) = self._client.wait(
                    [self.name], None, show, patience_s, awaits_probes=False
                )
                if status.why.limit != "breaker" or not had_hope:
                    return status
                if patience_s and not has_warned:
                    has_warned = True
                    log.warning("Other tasks are being tried. %s", "".join(self._traceback()))
                patience_s = PATIENCE_S

    def _failure(self, status: CampaignStatus, reduction: "Mapped | None" = None) -> Incomplete:
        """Say what went wrong. If nothing works, cancel the campaign, to free its files.

        `reduction` is one that cannot end before this campaign does.
        """
        tasks = count(status.tasks, "task")
        lines = [f"{self.name} has results for {status.committed:,} of {tasks}"]
        if status.committed and reduction:
            lines.append(f"{status.why.message}. {reduction.name} waits for the other tasks")
        elif status.committed:
            lines.append(f"{status.why.message}. `results(partial=True)` gives those")
        elif status.failures and not status.ended:
            with contextlib.suppress(Forbidden):
                (reduction or self).cancel()
                lines[0] += ", and has been cancelled"
        else:
            lines.append(status.why.message)
        return Incomplete(".\n".join([*lines, *self._traceback()]))

    def _traceback(self) -> Iterator[str]:
        for it in [it for it in self._client.failures(self.name) if it.by == "cause"][:1]:
            tail = excuses.as_argument(it.log_tail)
            yield f"Task {it.task} failed on {it.host} with {it.cause}:\n{tail}"


def _note(status: CampaignStatus) -> str:
    if status.why.blocked or (not status.running and not status.ended):
        return status.why.message
    return count(status.failures, "failure") if status.failures else ""
