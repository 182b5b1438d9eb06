"""A campaign whose columns and task list are in the cold store, where they are read and changed."""

import pickle
from collections.abc import Callable, Generator
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Protocol

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog import columns
from carousel.core.catalog.bulk import SEARCHED_INPUTS, EnclosedTasks, TaskBatch
from carousel.core.catalog.campaign import Campaign, Facts, Versions
from carousel.core.catalog.cold_store import ColdStore, PagedOutColumn, PagedOutItems
from carousel.core.catalog.texts import Numerals, Texts

CHUNK_NAMES = 4_096
FILE_ID, _NODE_ID = np.dtype(np.int32), np.dtype("<i2")

_parsed = lru_cache(maxsize=256)(EnclosedTasks)


class Pager(Protocol):
    cold_store: ColdStore
    short_lists: ColdStore

    def facts_of(self, campaign: "PagedOut") -> Facts: ...


class Label(msgspec.Struct, gc=False):
    """A campaign's place in the cold store, and the little that is asked of all campaigns."""

    tasks: int
    columns_at: int
    inputs: int = 0  # these two are of a short list, and count from the first input of all those
    first_input: int = 0
    facts_at: int = 0  # the rest is as of its latest sealing
    facts_bytes: int = 0
    facts_room_bytes: int = 0
    kept_bytes: int = 0  # by one copy of its outputs
    input_bytes: int = 0
    began_at: float | None = None
    cancelled: bool = False
    group: str | None = None  # that it names


class _Derived:
    """An attribute that is worked out at each use, unless the object has one of its own."""

    def __init__(self, read: Callable[[Any], object]) -> None:
        self._read = read

    def __get__(self, it: object, kind: type) -> Any:
        return self if it is None else self._read(it)


_derived: Callable[[Callable[[Any], object]], Any] = _Derived


def began_at(facts: Facts) -> float | None:
    return facts.spans[0][0] if facts.spans else None


def start_and_size(campaign: Campaign) -> tuple[float | None, int]:
    """Return when a campaign first ran, and its input's bytes. The cold store is not read."""
    if isinstance(campaign, PagedOut) and campaign.sealed:
        return campaign.label.began_at, campaign.label.input_bytes
    return began_at(campaign.facts), campaign.facts.input_bytes


def column_of(cold_store: ColdStore, label: Label, name: str) -> PagedOutColumn:
    kind, before_bytes = columns.LAYOUT[name]
    return PagedOutColumn(
        cold_store, label.columns_at + label.tasks * before_bytes, label.tasks, kind
    )


class PagedOut(Campaign):
    """A `Campaign` becomes one in place. While it is sealed, it has hardly more than its slots."""

    __slots__ = ()
    pager: Pager
    label: Label
    step = waiting = supplies = None
    reads_tape = sealed = True
    facts = _derived(lambda it: it.pager.facts_of(it))
    spec = _derived(lambda it: (facts := it.facts).spec or facts.declared.spec)
    revisions = _derived(lambda it: it.facts.revisions)
    root = _derived(lambda it: it)
    family = _derived(lambda it: [it])
    readers = _derived(lambda it: [])
    versions = _derived(Versions)
    changed_pages = used_pages = _derived(lambda it: set())  # as its columns are packed
    tasks = _derived(lambda it: _EnclosedList(it))
    single = _derived(lambda it: it.tasks.single)
    state = _derived(lambda it: column_of(it.pager.cold_store, it.label, "state"))
    failures = _derived(lambda it: column_of(it.pager.cold_store, it.label, "failures"))
    flags = _derived(lambda it: column_of(it.pager.cold_store, it.label, "flags"))
    attempt = _derived(lambda it: column_of(it.pager.cold_store, it.label, "attempt"))
    holders = _derived(lambda it: column_of(it.pager.cold_store, it.label, "holders"))
    state_at = _derived(lambda it: it.state.data)
    failures_at = _derived(lambda it: it.failures.data)
    attempt_at = _derived(lambda it: it.attempt.data)
    _input_at = _derived(lambda it: it.tasks.inputs.data)
    _offset_at = _derived(lambda it: it.tasks.offsets.data)

    def __init__(self, id: int, facts: Facts, pager: Pager, label: Label) -> None:
        self.id, self.name, self.is_packed = id, facts.declared.spec.name, True
        self.pager, self.label, self.facts = pager, label, facts
        self.hold_facts()

    def hold_facts(self) -> None:
        """Keep in memory what a record may change, other than its columns."""
        self.facts, self.spec, self.family, self.readers = self.facts, self.spec, [self], []
        self.root, self.versions, self.sealed = self, Versions(self), False

    @_derived
    def holder_at(self) -> PagedOutItems:
        at = self.label.columns_at + self.label.tasks * columns.LAYOUT["holders"][1]
        return PagedOutColumn(self.pager.cold_store, at, 2 * self.label.tasks, _NODE_ID).data

    @_derived
    def packed(self) -> bytearray:
        size_bytes = self.is_packed * self.label.tasks * columns.TASK_BYTES
        return bytearray(self.pager.cold_store.read(self.label.columns_at, size_bytes))


def short_inputs(pager: Pager, label: Label) -> Any:
    at = label.first_input * FILE_ID.itemsize
    return PagedOutColumn(pager.short_lists, at, label.inputs, FILE_ID)


class _EnclosedList(TaskBatch):
    """A list that is among the facts, and is parsed only if more than its inputs are wanted."""

    enclosed = _derived(lambda it: it.campaign.facts.declared.enclosed)
    offsets = _derived(lambda it: _parsed(it.enclosed).offsets)

    def __init__(self, campaign: PagedOut) -> None:
        self.campaign, self.count = campaign, campaign.label.tasks

    @_derived
    def inputs(self) -> Any:
        if (label := self.campaign.label).inputs:
            return short_inputs(self.campaign.pager, label)
        return _parsed(self.enclosed).inputs

    def __getattr__(self, name: str) -> Any:
        return getattr(_parsed(self.enclosed), name)

    def __getstate__(self) -> dict[str, Any]:
        return _parsed(self.enclosed).__getstate__()

    def __reduce__(self) -> tuple[Any, ...]:
        return EnclosedTasks, (self.enclosed,)


@dataclass(frozen=True, slots=True)
class _PagedOutChunk:
    cold_store: ColdStore
    at: int
    size_bytes: int
    count: int

    def __len__(self) -> int:
        return self.count

    def take(self, rows: NDArray[Any], /) -> pa.Array:
        return pickle.loads(self.cold_store.read(self.at, self.size_bytes)).take(rows)

    def __reduce__(self) -> tuple[Any, ...]:
        return pickle.loads, (bytes(self.cold_store.read(self.at, self.size_bytes)),)


Copying = Generator[int, None, Any]  # it yields the rows that it has just copied


def page_out_list(
    cold_store: ColdStore, tasks: TaskBatch, inputs: PagedOutColumn | None
) -> Copying:
    """Return the same list with its bulk in the cold store. Its `inputs` may be there already."""
    same = object.__new__(type(tasks))
    vars(same).update(tasks.__getstate__(), readers=None, columns={})
    if inputs is None:
        bounds: list[tuple[int, int]] = []
        inputs = yield from _page_out_array(cold_store, tasks.inputs, bounds)
        same.bounds = np.array(bounds).T
    same.inputs = inputs  # type: ignore[assignment]
    if not tasks.single:
        same.offsets = yield from _page_out_array(cold_store, tasks.offsets, [])
    if tasks.origins is not None:
        same.origins = yield from _page_out_array(cold_store, tasks.origins, [])
    if tasks.own is not None:
        same.own = yield from _page_out_array(cold_store, tasks.own, [])
    if not tasks.numbered:
        same.names = yield from _page_out_texts(cold_store, tasks.names)
    elif same.origins is not None:
        same.names = Texts([Numerals(same.origins)])
    for name, cells in tasks.columns.items():
        same.columns[name] = yield from _page_out_texts(cold_store, cells)
    return same


def _page_out_array(
    cold_store: ColdStore, array: NDArray[Any], bounds: list[tuple[int, int]]
) -> Copying:
    column = PagedOutColumn(cold_store, cold_store.allot(array.nbytes), len(array), array.dtype)
    for first in range(0, len(array), SEARCHED_INPUTS):
        column[first : first + SEARCHED_INPUTS] = part = array[first : first + SEARCHED_INPUTS]
        bounds.append((part.min(), part.max()))
        yield len(part) // 4
    return column


def _page_out_texts(cold_store: ColdStore, texts: Texts) -> Copying:
    chunks = []
    for first in range(0, len(texts), CHUNK_NAMES):
        names = texts.array(np.arange(first, min(first + CHUNK_NAMES, len(texts))))
        cold_store.write(at := cold_store.allot(len(data := pickle.dumps(names))), data)
        chunks.append(_PagedOutChunk(cold_store, at, len(data), len(names)))
        yield len(names)
    return Texts(chunks)
