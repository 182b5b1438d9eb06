"""A simulated run as one HTML file that needs nothing else."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from string import Template

import msgspec
import polars as pl

from carousel.common.files import write_atomic
from carousel.errors import BadInput
from carousel.protocol.status import Sample
from carousel.web.page import asset

# Mounts too short to see at this width are merged, so that the file's size has a bound.
TIMELINE_COLUMNS = 1_200
_SCRIPTS = ("text.js", "charts.js", "history.js", "report.js")


@dataclass(frozen=True, kw_only=True)
class Run:
    """Times are seconds from the start."""

    title: str
    end_s: float
    cap_bytes: int
    drives: int
    drive_bytes_per_s: float
    tasks: Mapping[str, int]  # by campaign
    samples: Sequence[Sample]
    mounts: Sequence[tuple[int, str, float, float]]  # drive, cartridge, start, end
    drive_time: Mapping[str, float]  # seconds summed over the drives, by activity
    facts: Mapping[str, str]  # headline figures
    finished_s: Mapping[str, float | None] = field(default_factory=dict)
    problems: Mapping[str, str] = field(default_factory=dict)  # of those that did not finish


def write(path: Path, run: Run) -> None:
    data = msgspec.json.encode({"run": replace(run, mounts=[]), "bars": _bars(run)}).decode()
    page = Template(asset("report.html")).substitute(
        style=asset("style.css"),
        script="\n".join(map(asset, _SCRIPTS)),
        # So that no name can close the element that holds the data.
        data=data.replace("<", "\\u003c"),
    )
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        write_atomic(path, page.encode(), 0o644)
    except OSError as error:
        raise BadInput(f"cannot write the report {path}: {error.strerror}") from error


def _bars(run: Run) -> list[tuple[int, float, float, int, str]]:
    """Drive, start, end, how many mounts, and the first one's cartridge."""
    schema = {"drive": pl.Int64, "cartridge": pl.String, "start": pl.Float64, "end": pl.Float64}
    column_s = max(run.end_s, 1) / TIMELINE_COLUMNS
    start, end = pl.col("start"), pl.col("end")
    return (
        pl.DataFrame(run.mounts, schema, orient="row")
        .sort("drive", "start")
        .group_by("drive", column=start // column_s, long=end - start >= column_s)
        .agg(start.min().round(2), end.max().round(2), pl.len(), pl.first("cartridge"))
        .sort("drive", "start", "end")
        .select("drive", "start", "end", "len", "cartridge")
        .rows()
    )
