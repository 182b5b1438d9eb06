"""Keeps Rucio's datasets in line with a campaign's delivered outputs.

It stores nothing. Each pass compares what stands with what Rucio lists, so a run may be killed or
repeated at any point. It detaches only files that it knows to have been superseded, so a run with
older news cannot undo the work of another. See journal/registering-with-rucio.md.
"""

import json
import re
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial
from pathlib import PurePosixPath
from typing import TYPE_CHECKING, Any, TypeVar
from urllib.parse import unquote, urlsplit

import msgspec
import polars as pl

from carousel.errors import BadInput, CarouselError, Conflict
from carousel.inputs import rucio as server
from carousel.protocol.delivery import Entry
from carousel.protocol.patterns import matcher
from carousel.protocol.status import Ending

if TYPE_CHECKING:
    from carousel.client.blocking import Client

T = TypeVar("T")
File = dict[str, Any]  # as Rucio takes it

BATCH_FILES = 500  # Rucio takes up to 1,000 in one request
FIRST_TRIES = 3  # two runs that add the same file at one moment get errors
# Rucio's stock permissions let no account delete a replica. In this state a replica is no longer
# listed, and the reaper removes it from the catalog.
BEING_DELETED = "B"


class Registered(msgspec.Struct, kw_only=True):
    datasets: dict[str, int] = {}  # each with the number of the campaign's files that stand
    added: int = 0  # this and the next two count the files that this run has changed
    detached: int = 0
    removed: int = 0
    # By dataset: the files that were delivered again within the RSE. Rucio keeps their old paths.
    at_old_paths: dict[str, int] = {}
    # By dataset: the files that Rucio has had at the RSE, and has deleted or declared bad or lost.
    gone: dict[str, int] = {}
    # The campaign's, but "complete" only if every task has a delivered output that stands. The
    # datasets are then closed.
    ending: Ending | None = None
    lacking: int = 0  # tasks with no such output


@dataclass
class Registration:
    client: "Client"
    campaign: str
    rse: str
    dataset: str  # SCOPE:NAME, in which `{dataset}` stands for each task's dataset
    events: str | None = None  # the counter that gives each file's events
    files: Sequence[str] = ()  # patterns; none for all
    under: str = ""  # only the files whose URLs begin so
    parents: bool = True
    done: Registered = field(default_factory=Registered)

    def __post_init__(self) -> None:
        self._scope, self._template = server.scope_and_name(self.dataset)
        if re.search("[{}]", self.dataset.replace("{dataset}", "")) or "{" in self._scope:
            raise BadInput("the name of a dataset in Rucio takes no placeholder but {dataset}")
        self._wants, self._mark = matcher(self.files), {f"registered_at_{self.rse}": True}
        self._lost = Counter[str]()  # by dataset: the files that Rucio has declared lost
        self._forget()

    def _forget(self) -> None:
        self._cursor = "0"
        self._last: dict[str, Entry] = {}  # these two by output id
        self._replicas: defaultdict[str, dict[str, File]] = defaultdict(dict)
        # By dataset: the files with their URLs, and whether the dataset is closed.
        self._settled: dict[str, tuple[dict[str, str], bool]] = {}
        self._urls: defaultdict[str, set[str]] = defaultdict(set)  # by file, also those not `under`
        self._collected: defaultdict[str, set[str]] = defaultdict(
            set
        )  # of those, until Rucio knows
        self._others: set[str] = set()  # datasets with a matching name and no file of ours
        self._ending: Ending | None = None  # the campaign's
        self._is_behind = True

    def follow(self, every_s: float, watch: Callable[[Registered | CarouselError], object]) -> None:
        """Register until the campaign has ended. Only the first pass raises its errors."""
        watch(self.once())
        while self.done.ending not in ("complete", "incomplete") or self._is_behind:
            time.sleep(every_s)
            try:
                watch(self.once())
            except CarouselError as error:
                watch(error)

    def once(self) -> Registered:
        """Register all that has been delivered so far."""
        for _ in range(FIRST_TRIES - 1):
            with suppress(BadInput, Conflict):
                return self._catch_up()
        return self._catch_up()

    def _catch_up(self) -> Registered:
        self._read_news()
        while self._is_behind:
            with server.connected() as rucio:
                rucio.get_rse(self.rse)
                self._pass(rucio)
            self._is_behind = False
            self._read_news()  # a redo or another run may have been ahead of this pass
        return self.done

    def _read_news(self) -> None:
        status = self.client.campaign(self.campaign)  # first, so that its end covers the manifests
        if status.redoes:
            raise BadInput(
                f"{self.campaign} is a redo: register {status.redoes}, which includes it"
            )
        self._is_behind |= status.ending != self._ending
        self._ending = status.ending
        self._read_on()

    def _read_on(self) -> None:
        while True:
            try:
                page = self.client.deliveries(self.campaign, self._cursor)
            except Conflict:  # a restore has forgotten the cursor
                self._forget()
                raise
            if not page.entries:
                return
            for entry in page.entries:
                self._note(entry)
            self._cursor, self._is_behind = page.cursor, True

    def _note(self, entry: Entry) -> None:
        files = {
            file.url: (f"{entry.campaign}.{entry.output_id}.{_escaped(file.name)}", file)
            for file in entry.files
            if self._wants(file.name)
        }
        for url, (name, _) in files.items():
            (self._collected if entry.event == "collected" else self._urls)[name].add(url)
        last = self._last.get(entry.output_id)
        if last and last.event == "collected":  # a tombstone is final
            return
        for url, (name, file) in files.items() if entry.event == "delivered" else ():
            if url.startswith(self.under):
                known = self._replicas[entry.output_id].get(name, {}).get("adler32")
                replica = {"bytes": file.size, "adler32": file.adler32 or known, "pfn": _pfn(url)}
                self._replicas[entry.output_id][name] = self._did(name) | replica
        self._last[entry.output_id] = msgspec.structs.replace(entry, files=[], empty_folders=[])

    def _did(self, name: str) -> File:
        return {"scope": self._scope, "name": name}

    def _pass(self, rucio: Any) -> None:
        rows = self._tasks()  # these are newer than the manifests that have been read
        valid = rows.filter(state="committed")
        places = dict(zip(valid["attempt"], range(len(valid)), strict=True))
        wanted = {name: dict[str, tuple[File, int]]() for name in rows["dataset"].unique().sort()}
        void, lacking = set[str](), Counter[str](dict(rows["dataset"].value_counts().iter_rows()))
        for output, entry in self._last.items():
            if entry.event in ("delivered", "reinstated") and entry.attempt in places:
                its = wanted[dataset := valid["dataset"][place := places[entry.attempt]]]
                lacking[dataset] -= 1
                its |= {name: (file, place) for name, file in self._replicas[output].items()}
            else:
                void.update(self._replicas[output])
        if self._last and not any(self._replicas.values()):
            raise BadInput(f"no delivered file of {self.campaign} matches --files and --under")
        self.done.lacking = lacking.total()
        is_short = self._ending == "complete" and self.done.lacking
        self.done.ending = "incomplete" if is_short else self._ending
        wanted |= {dataset: {} for dataset in self._emptied(rucio, wanted.keys(), void)}
        for dataset, files in wanted.items():
            urls = {name: file["pfn"] for name, (file, _) in files.items()}
            goal = urls, self.done.ending == "complete"
            if self._settled.get(dataset) != goal:
                self._settled.pop(dataset, None)
                self._bring_in_line(rucio, dataset, files, void, valid, not lacking[dataset])
                self._settled[dataset] = goal
        self.done.datasets = {f"{self._scope}:{it}": len(its) for it, its in wanted.items() if its}
        if self._lost.total() and self.done.ending == "complete":
            self.done.ending = "incomplete"
        self._remove_collected(rucio)

    def _emptied(self, rucio: Any, present: Collection[str], void: set[str]) -> set[str]:
        """Return the datasets that list superseded files, though no task belongs to them now."""
        pattern = {"name": self._template.replace("{dataset}", "*")}
        found = set(self._settled)
        for dataset in rucio.list_dids(self._scope, [pattern], "dataset") if void else ():
            if dataset not in present and dataset not in found and dataset not in self._others:
                has_void = any(it["name"] in void for it in rucio.list_files(**self._did(dataset)))
                (found if has_void else self._others).add(dataset)
        return found.difference(present)

    def _tasks(self) -> pl.DataFrame:
        """Return the campaign's manifest, with the name of each task's dataset in Rucio."""
        by_dataset = "{dataset}" in self._template
        rows = pl.DataFrame(self.client.manifest(self.campaign, self.parents, datasets=by_dataset))
        if not by_dataset:
            return rows.with_columns(dataset=pl.lit(self._template))
        names = dict[str, str]()
        for ours in rows["dataset"].unique().sort():
            name = self._template.replace("{dataset}", _escaped(ours.strip("/").replace("/", ".")))
            if names.setdefault(name, ours) != ours:
                raise BadInput(f"the datasets {ours!r} and {names[name]!r} would both be {name}")
        return rows.with_columns(pl.col("dataset").replace(list(names.values()), list(names)))

    def _bring_in_line(
        self,
        rucio: Any,
        dataset: str,
        wanted: dict[str, tuple[File, int]],
        void: set[str],
        rows: pl.DataFrame,
        is_whole: bool,
    ) -> None:
        from rucio.common.exception import DataIdentifierNotFound

        did = self._did(dataset)
        try:
            is_open = rucio.get_did(**did)["open"]
        except DataIdentifierNotFound:
            if not wanted:
                return
            is_open = rucio.add_dataset(**did)
        listed = {it["name"] for it in rucio.list_files(**did) if it["scope"] == self._scope}
        replicas = self._replicas_of(rucio, [did])
        unseen = wanted.keys() - (listed & replicas.keys())
        known = self._known(rucio, unseen)
        lost = {name for name, availability in known.items() if availability != "AVAILABLE"}
        gone = {name for name in known.keys() - replicas.keys() if self._was_here(rucio, name)}
        gone = lost | (gone - self._replicas_of(rucio, list(map(self._did, gone))).keys())
        missing, is_whole = sorted(unseen - lost - (gone & listed)), is_whole and not lost
        _set_count(self.done.gone, f"{self._scope}:{dataset}", len(gone))
        self._lost[dataset] = len(lost)
        if not is_open and (
            missing or listed & void or not is_whole
        ):  # a redo has come after the end
            is_open = rucio.set_status(**did, open=True)
        for names in _batches(sorted(listed & void)):
            rucio.detach_dids(**did, dids=list(map(self._did, names)))
            self.done.detached += len(names)
        for names in _batches(missing):
            if files := [self._described(*wanted[it], rows) for it in names if it not in gone]:
                rucio.add_replicas(rse=self.rse, files=files, ignore_availability=False)
            if self.parents and (older := [it for it in names if it in known]):
                rucio.set_dids_metadata_bulk([self._did(it) | {"meta": self._mark} for it in older])
            attachment = did | {"dids": list(map(self._did, names))}
            rucio.attach_dids_to_dids([attachment], ignore_duplicate=True)
            self.done.added += len(names)
        self._note_old_paths(rucio, dataset, wanted, replicas)
        if is_open and is_whole and self.done.ending == "complete":
            rucio.close(**did)

    def _known(self, rucio: Any, names: Collection[str]) -> dict[str, str]:
        """Return the availability of those of these files that Rucio has heard of."""
        from rucio.common.exception import DataIdentifierNotFound

        found = {}
        for some in _batches(sorted(names)):
            with suppress(DataIdentifierNotFound):
                for it in rucio.get_metadata_bulk(list(map(self._did, some))):
                    found[it["name"]] = it["availability"]
        return found

    def _was_here(self, rucio: Any, name: str) -> bool:
        """Say whether a file that Rucio knows has had its replica at this RSE. That is Rucio's to
        delete, so it is never entered again. Only a file with several URLs can have had none here.
        """
        if len(self._urls[name]) == 1:
            return True
        marks = rucio.get_metadata(self._scope, name, "ALL") if self.parents else {}
        return self._mark.keys() <= marks.keys()

    def _note_old_paths(
        self,
        rucio: Any,
        dataset: str,
        wanted: dict[str, tuple[File, int]],
        replicas: dict[str, list[str]],
    ) -> None:
        """Count the files that Rucio has at an earlier destination. No client may change a path."""
        protocols, count = rucio.get_protocols(self.rse), 0
        for name in wanted.keys() & replicas.keys():
            paths = {_path_in_rse(url, protocols) for url in replicas[name]}
            count += _path_in_rse(wanted[name][0]["pfn"], protocols) not in {None, *paths}
        _set_count(self.done.at_old_paths, f"{self._scope}:{dataset}", count)

    def _replicas_of(self, rucio: Any, dids: list[File]) -> dict[str, list[str]]:
        """Return the URLs of each file that is available at the RSE."""
        ask = partial(rucio.list_replicas, rse_expression=self.rse, resolve_archives=False)
        found = (it for some in _batches(dids) for it in ask(some))
        return {
            it["name"]: list(it["pfns"])
            for it in found
            if it["states"].get(self.rse) == "AVAILABLE"
        }

    def _described(self, file: File, place: int, rows: pl.DataFrame) -> File:
        row, meta = rows.row(place, named=True), dict[str, Any]()
        output = f"the output of task {row['task']} of {self.campaign}"
        if not file["adler32"]:
            raise BadInput(f"{output} was listed with no Adler-32, which Rucio needs: redo it")
        if re.search("[?#]", file["pfn"]):
            raise BadInput(f"Rucio would cut the path of {file['pfn']}: leave it out with --files")
        if self.events:
            events = json.loads(row["counters"] or "{}", parse_float=Decimal).get(self.events)
            if not isinstance(events, int):
                raise BadInput(f"{output} has no counter {self.events} with a whole number")
            meta["events"] = events
        if self.parents:
            meta |= {"parents": row["inputs"], **self._mark}
        return file | {"meta": meta}

    def _remove_collected(self, rucio: Any) -> None:
        """Only the replica at the removed file's own path goes. One at an earlier place stays."""
        protocols, due = rucio.get_protocols(self.rse) if self._collected else [], []
        for name, urls in self._replicas_of(rucio, list(map(self._did, self._collected))).items():
            spellings = {it for url in self._collected[name] for it in (url, _pfn(url))}
            removed = {_path_in_rse(url, protocols) for url in spellings} - {None}
            if any(_path_in_rse(url, protocols) in removed for url in urls):
                due.append(self._did(name) | {"state": BEING_DELETED})
        for files in _batches(due):
            rucio.update_replicas_states(rse=self.rse, files=files)
            self.done.removed += len(files)
        self._collected.clear()


def _pfn(url: str) -> str:
    """Rucio takes a folder's path as it is. Over HTTP its clients send it as a URL."""
    return unquote(url) if url.startswith("file:") else url


def _set_count(counts: dict[str, int], key: str, count: int) -> None:
    counts.pop(key, None)
    if count:
        counts[key] = count


def _path_in_rse(url: str, protocols: list[dict[str, Any]]) -> str | None:
    """Return the path that Rucio stores for this URL, or None if the URL is outside the RSE."""
    parts = urlsplit(url)
    path = PurePosixPath("/", parts.path.lstrip("/"))
    for protocol in protocols:
        prefix = PurePosixPath("/", protocol["prefix"].lstrip("/"))
        is_host = protocol["hostname"].lower() in (parts.hostname, "localhost")
        if protocol["scheme"] == parts.scheme and is_host and path.is_relative_to(prefix):
            return f"/{path.relative_to(prefix)}"
    return None


def _escaped(name: str) -> str:
    """Spell what Rucio does not allow as `--` and its bytes in hex, so that names stay apart."""
    return re.sub(r"[^A-Za-z0-9._-]|-(?=-)", lambda odd: f"--{odd[0].encode().hex()}", name)


def _batches(items: list[T]) -> Iterator[list[T]]:
    return (items[at : at + BATCH_FILES] for at in range(0, len(items), BATCH_FILES))
