"""Checks the promises against a recorded history, ordering events by cause.

The order comes from the catalog's log: a commit has the sequence number of its entry, and a delete
carries the last number that was durable when it was sent. Two events a microsecond apart are
therefore told apart, which the referee cannot do. Only the five minutes are read off a clock.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import polars as pl
import pyarrow as pa
from polars import col

from carousel.protocol.api import CampaignDetail
from carousel.rehearsal.logs import Logs

RELEASE_LIMIT_S = 300
NEVER = 2**62

Finding = tuple[str, pl.DataFrame]


@dataclass(frozen=True)
class Account:
    """What the final catalog says of one campaign."""

    detail: CampaignDetail
    tasks: pl.DataFrame  # its manifest, with `attempt`, `sequence` and `committed_at` at least
    files: pa.LargeListArray  # of each task, as rows of the inventory

    @property
    def name(self) -> str:
        return self.detail.spec.name

    @property
    def commits(self) -> pl.DataFrame:
        return self.tasks.filter(col("attempt").is_not_null())


def check(logs: Logs, accounts: Sequence[Account]) -> tuple[dict[str, str], float]:
    """The violations, and the seconds that the slowest removal took."""
    claims = pl.concat(_claims(logs.releases, account) for account in accounts)
    lags = _lags(logs.stays.filter(reason="released"), claims)
    findings = [
        *_commits(logs, accounts),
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


def _commits(logs: Logs, accounts: Sequence[Account]) -> Iterator[Finding]:
    winners = pl.concat(account.commits.select("attempt") for account in accounts)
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
    for account in accounts:
        yield (
            f"task of {account.name} never committed",
            account.tasks.filter(col("attempt").is_null()),
        )


def _claims(released: pl.DataFrame, account: Account) -> pl.DataFrame:
    """For each release and each span in which this campaign read the file: whether the claim stood
    when the delete was sent (`needed`), and when it had ended (`until`).
    """
    files = account.files
    task = np.repeat(np.arange(len(files)), np.diff(files.offsets.to_numpy()))
    last_commits = (
        account.tasks.select(col("sequence").fill_null(NEVER), "committed_at")[task]
        .with_columns(file=pl.Series(files.values).cast(pl.Int64))
        .group_by("file")
        .agg(committed=col("sequence").max(), committed_at=col("committed_at").max())
    )
    marks = [*account.detail.active_sequences, NEVER]
    spans = pl.DataFrame(
        [(marks[2 * n], marks[2 * n + 1], span[1]) for n, span in enumerate(account.detail.active)],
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
            campaign=pl.lit(account.name, pl.Categorical),
            needed=col("sequence") < pl.min_horizontal("committed", "end"),
            until=pl.min_horizontal("committed_at", "end_at"),
        )
    )


def _lags(released: pl.DataFrame, claims: pl.DataFrame) -> pl.DataFrame:
    unclaimed = claims.group_by("copy").agg(col("until").max())
    return released.join(unclaimed, on="copy", how="left").select(
        "copy", "file", "node", lag_s=col("removed") - pl.max_horizontal("until", "staged")
    )
