"""The client's own part in submitting a campaign."""

import io
import itertools
import threading
from collections.abc import Awaitable, Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.client import exports
from carousel.errors import BadInput, CarouselError, Conflict
from carousel.inputs.campaign import read_as_repeat
from carousel.inputs.document import Document
from carousel.inputs.selection import rules_of, with_rules
from carousel.protocol.api import MAX_ENCLOSED_BYTES, Submission
from carousel.protocol.commands import CampaignSpec

Source: TypeAlias = Path | str | Mapping[str, Any] | tuple[CampaignSpec, pa.Table]

SAMPLE_PRIORITY = 1_000
SAMPLE_PREFIX_LENGTH = 50  # leaves room for the suffix in a campaign's name
TURN_WAIT_S = 0.05

_turn = threading.Lock()


class AsNamed(dict[str, Any]):
    """The keys of a campaign whose tasks are to be in the order of its `files`."""


@dataclass
class Draft:
    """A campaign that has been read, and is yet to be sent."""

    spec: CampaignSpec
    selection: pa.Table
    path: Path | None
    unknown_to: Path | None
    refusal_if_new: BadInput | None = None

    @property
    def list_path(self) -> Path:
        return Path() if self.spec.outputs_of else Path(rules_of(self.selection).source)


@contextmanager
def _in_turn() -> Iterator[None]:
    """Have threads take turns, unless that means a long wait. Side by side, small tables cost four
    times as much, since each call into Polars or Arrow hands the interpreter lock over.
    """
    has_turn = _turn.acquire(timeout=TURN_WAIT_S)
    try:
        yield
    finally:
        if has_turn:
            _turn.release()


@_in_turn()
def draft(source: Source, pools: Collection[str] | None, unknown_to: Path | str | None) -> Draft:
    source = Path(source) if isinstance(source, str) else source
    spec, selection, refusal = (
        (*source, None) if isinstance(source, tuple) else read_as_repeat(source, pools)
    )
    if isinstance(source, AsNamed) and not spec.outputs_of:
        rules = msgspec.structs.replace(rules_of(selection), as_named=True)
        selection = with_rules(selection, rules)
    path = source if isinstance(source, Path) else None
    return Draft(spec, selection, path, Path(unknown_to) if unknown_to else None, refusal)


def parents_first(drafts: list[Draft]) -> list[Draft]:
    """Put each step after its parent. The cluster refuses a cycle."""
    parents = {x.spec.name: x.spec.outputs_of.campaign for x in drafts if x.spec.outputs_of}

    def depth(each: Draft) -> int:
        name, seen = each.spec.name, set()
        while name in parents and name not in seen:
            seen.add(name)
            name = parents[name]
        return len(seen)

    return sorted(drafts, key=depth)


@_in_turn()
def enclosed(submission: Submission, selection: pa.Table) -> Submission:
    """Put the selection inside the submission, if it is small enough."""
    if selection.nbytes <= MAX_ENCLOSED_BYTES:
        pq.write_table(selection, data := io.BytesIO(), write_statistics=False)
        if data.tell() <= MAX_ENCLOSED_BYTES:
            return msgspec.structs.replace(submission, table=data.getvalue())
    return submission


def sample_prefix(spec: CampaignSpec) -> str:
    return f"{spec.name[:SAMPLE_PREFIX_LENGTH]}-sample-"


def as_sample(spec: CampaignSpec, taken: Collection[str], tasks: int) -> CampaignSpec:
    """Each trial is a campaign of its own, since what changed may be the program, not the file."""
    names = (f"{sample_prefix(spec)}{n}" for n in itertools.count(1))
    return msgspec.structs.replace(
        spec,
        name=next(name for name in names if name not in taken),
        priority=SAMPLE_PRIORITY,
        retries=0,
        temporary_exit_codes=[],
        out_of_retries="hold",
        deadline=None,
        destination=None,
        intermediate=False,
        outputs_of=spec.outputs_of and msgspec.structs.replace(spec.outputs_of, sample=tasks),
    )


def locate(drafts: list[Draft], refusal: CarouselError) -> CarouselError:
    """The cluster never sees a campaign's file, so its refusals cannot name a line of it.

    If it got several campaigns, it names the one that it refuses.
    """
    if len(drafts) != 1 or not (path := drafts[0].path) or ", line " in str(refusal):
        return refusal
    key = "name" if isinstance(refusal, Conflict) else "inputs"
    return type(refusal)(f"{Document(path).place((key,))}: {refusal}")


async def save_unknown(listing: Awaitable[pa.Table], path: Path, read: Path) -> str:
    """Write the unknown inputs down, but not over the list that was `read`, and say so.

    The campaign may have been accepted by now, so a failure here is only news.
    """
    try:
        unknown = await listing
        if path.resolve() == read.resolve():
            path = path.with_suffix(f".2{path.suffix}")
        exports.write_list(pl.DataFrame(unknown.select(["name"])).lazy(), path)
    except (CarouselError, OSError) as error:
        cause = error.strerror if isinstance(error, OSError) else "the leader no longer has them"
        return f". The unknown inputs could not be listed in {path} ({cause}): submit it again"
    return f". The unknown inputs are listed in {path}"
