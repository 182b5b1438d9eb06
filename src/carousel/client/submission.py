"""The client's own part in submitting a campaign."""

import itertools
from collections.abc import Awaitable, Collection
from pathlib import Path

import msgspec
import polars as pl
import pyarrow as pa

from carousel.client import exports
from carousel.errors import CarouselError, Conflict
from carousel.inputs.document import Document
from carousel.protocol.commands import CampaignSpec

SAMPLE_PRIORITY = 1_000
SAMPLE_PREFIX_LENGTH = 50  # leaves room for the suffix in a campaign's name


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
        out_of_retries="hold",
        deadline=None,
        destination=None,
        intermediate=False,
        outputs_of=spec.outputs_of and msgspec.structs.replace(spec.outputs_of, sample=tasks),
    )


def locate(campaign: Path, refusal: CarouselError) -> CarouselError:
    """The cluster never sees the campaign's file, so its refusals cannot name a line of it."""
    if ", line " in str(refusal):
        return refusal
    key = "name" if isinstance(refusal, Conflict) else "inputs"
    return type(refusal)(f"{Document(campaign).place((key,))}: {refusal}")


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
