"""Checks the promises against a recorded history, ordering events by cause.

The order comes from the catalog's log: a commit has the sequence number of its entry, and a delete
carries the last number that was durable when it was sent. Two events a microsecond apart are
therefore told apart, which the referee cannot do. Only the five minutes are read off a clock.
"""

from collections.abc import Iterator

import numpy as np
import polars as pl
from polars import col

from carousel.rehearsal.books import Book
from carousel.rehearsal.logs import Logs

RELEASE_LIMIT_S = 300
NEVER = 2**62

Finding = tuple[str, pl.DataFrame]


def check(logs: Logs, books: list[Book]) -> tuple[dict[str, str], float]:
    """The violations, and the seconds that the slowest removal took."""
    released = logs.stays.filter(reason="released")
    claims = pl.concat(_claims(released, book) for book in books)
    lags = _lags(released, claims)
    findings = [
        *_commits(logs, books),
        ("delete before the commits that allow it", claims.filter("needed")),
        ("copy never removed", logs.stays.filter(col("removed").is_null())),
        ("removal slower than 5 minutes", lags.filter(col("lag_s") > RELEASE_LIMIT_S)),
    ]
    violations = {
        what: f"{len(rows)} times, such as {rows.row(0, named=True)}"
        for what, rows in findings
        if len(rows)
    }
    return violations, float(lags.select(col("lag_s").max().fill_null(0)).item())


def _commits(logs: Logs, books: list[Book]) -> Iterator[Finding]:
    winners = pl.concat(book.commits.select("attempt") for book in books)
    final = logs.verdicts.filter(col("verdict") != "stale").unique(["attempt", "verdict"])
    told = final.join(logs.attempts.select("attempt", "campaign", "task"), on="attempt")
    accepted = told.filter(verdict="accepted")
    yield (
        "acknowledged commit missing from the catalog",
        accepted.join(winners, on="attempt", how="anti"),
    )
    yield "task with two winners", accepted.filter(pl.struct("campaign", "task").is_duplicated())
    yield "winner told that it lost", told.filter(verdict="refused").join(winners, on="attempt")
    results = logs.attempts.filter(outcome="result")
    yield "winner that no worker finished", winners.join(results, on="attempt", how="anti")
    for book in books:
        yield f"task of {book.name} never committed", book.tasks.filter(col("attempt").is_null())


def _claims(released: pl.DataFrame, book: Book) -> pl.DataFrame:
    """For each release and each span in which this campaign read the file: whether the claim stood
    when the delete was sent (`needed`), and when it had ended (`until`).
    """
    files = book.part.files
    task = np.repeat(np.arange(len(files)), np.diff(files.offsets.to_numpy()))
    last_commits = (
        book.tasks.select(col("sequence").fill_null(NEVER), "committed_at")[task]
        .with_columns(file=pl.Series(files.values).cast(pl.Int64))
        .group_by("file")
        .agg(committed=col("sequence").max(), committed_at=col("committed_at").max())
    )
    marks = [*book.detail.active_sequences, NEVER]
    spans = pl.DataFrame(
        [(marks[2 * n], marks[2 * n + 1], span[1]) for n, span in enumerate(book.detail.active)],
        schema={"first": pl.Int64, "end": pl.Int64, "end_at": pl.Float64},
        orient="row",
    )
    return (
        released.select("copy", "file", "sequence")
        .join(last_commits, on="file")
        .join(spans, how="cross")
        .filter(col("first") <= col("sequence"))
        .select(
            "copy",
            "file",
            "sequence",
            "committed",
            campaign=pl.lit(book.name, pl.Categorical),
            needed=col("sequence") < pl.min_horizontal("committed", "end"),
            until=pl.min_horizontal("committed_at", "end_at"),
        )
    )


def _lags(released: pl.DataFrame, claims: pl.DataFrame) -> pl.DataFrame:
    unclaimed = claims.group_by("copy").agg(col("until").max())
    return released.join(unclaimed, on="copy", how="left").select(
        "copy", "file", "node", lag_s=col("removed") - pl.max_horizontal("until", "staged")
    )
