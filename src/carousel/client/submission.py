"""The client's own part in submitting a campaign."""

import itertools
from collections.abc import Collection
from pathlib import Path

import msgspec
import pyarrow as pa

from carousel import files
from carousel.errors import BadInput, CarouselError, Conflict
from carousel.inputs.document import Document
from carousel.protocol.api import Submitted
from carousel.protocol.commands import CampaignSpec

SAMPLE_PRIORITY = 1_000
SAMPLE_PREFIX_LENGTH = 50  # leaves room for the suffix in a campaign's name


def as_sample(spec: CampaignSpec, taken: Collection[str], tasks: int) -> CampaignSpec:
    """Each trial is a campaign of its own, since what changed may be the program, not the file."""
    names = (f"{spec.name[:SAMPLE_PREFIX_LENGTH]}-sample-{n}" for n in itertools.count(1))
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


def conclude(submitted: Submitted, unknown: pa.Table | None, unknown_to: Path | None) -> None:
    """Write the unknown inputs down, and raise if the campaign was refused."""
    if unknown is not None and unknown_to is not None:
        with files.replacing(unknown_to) as file:
            for names in unknown["name"].chunks:
                file.writelines(f"{name}\n".encode() for name in names.to_pylist())
        submitted.outcome.message += f". The unknown inputs are listed in {unknown_to}"
    if not submitted.accepted:
        raise BadInput(submitted.outcome.message)
