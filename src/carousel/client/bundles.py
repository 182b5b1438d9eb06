"""Gives the cluster an index of the members of bundles: from a pass over them, or from zstash."""

import secrets
import sqlite3
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING

import polars as pl

from carousel.client import index_bundle
from carousel.client.answers import Indexed
from carousel.errors import BadInput, Incomplete
from carousel.inputs import members

if TYPE_CHECKING:
    from carousel.client.calls import AsyncClient

UPLOAD_ROWS = 1_000_000  # about; a bundle's members all go in one upload
MAX_TAR_HEADER_BYTES = 16_384  # with a long name and a long link
MAX_PROBLEMS = 20
_LINES = members.SCHEMA | {"problem": pl.String()}
# zstash adds a changed file again, to a later tar. Folders and symbolic links have no checksum.
_LATEST_FILES = """select tar, name, "offset", size, md5, next from (
    select *, lead("offset") over (partition by tar order by "offset") as next,
        row_number() over (partition by name order by tar desc, "offset" desc) as age
    from files
) where age = 1 and md5 is not null order by tar"""
_TARS = "select distinct tar from files"


async def submit(client: "AsyncClient", patterns: Sequence[str]) -> str:
    """Submit the campaign that lists the members of these bundles, and return its name."""
    script = Path(index_bundle.__file__)
    campaign = {
        "name": f"index-{secrets.token_hex(4)}",
        "command": ["python3", "-I", f"{{sent}}/{script.name}", "{input}", ">", "members.jsonl"],
        "send": [str(script)],
        "in_place": True,
        "inputs": {"files": list(patterns)},
    }
    return (await client.submit(campaign)).name


async def finish(client: "AsyncClient", campaign: str) -> Indexed:
    """Wait for such a campaign, and add what it has found to the index.

    A bundle that cannot be read keeps no other out. The lists are deleted once no more can come.
    """
    (status,), result = await client.wait([campaign]), Indexed()

    def fail(bundle: str, problem: str) -> None:
        result.failed += 1
        result.problems += [f"{bundle}: {problem}"] * (result.failed <= MAX_PROBLEMS)

    has_ended = status.state in ("done", "cancelled")
    rest = (
        "Give `carousel inventory index` for it again"
        if has_ended
        else f"Once that is mended, give `carousel inventory index --resume {campaign}`"
    )
    changed, rows = set((await client.outdated(campaign))["file"].to_pylist()), []
    for row in (await client.manifest(campaign)).select(["inputs", "attempt", "state"]).to_pylist():
        if (bundle := row["inputs"][0]) in changed:
            fail(bundle, "it has changed since it was read. Index it again")
        elif row["state"] != "committed":
            fail(bundle, f"it was not read, and `carousel failures {campaign}` says why. {rest}")
        else:
            rows.append(row)
    with tempfile.TemporaryDirectory(prefix="carousel-") as folder:
        fetched = await client.fetch(campaign, folder, "{attempt}.{file}")
        if fetched.failed > fetched.withheld:  # whose bundles are named above
            raise Incomplete(f"the lists of {campaign} cannot be fetched: {fetched.problems}")

        def read(bundle: str, attempt: int) -> pl.DataFrame:
            lines = pl.read_ndjson(Path(folder, f"{attempt}.members.jsonl"), schema=_LINES)
            for problem in lines["problem"].drop_nulls():
                fail(bundle, problem)
            return lines.drop_nulls("name").drop("problem").with_columns(bundle=pl.lit(bundle))

        lists = (read(row["inputs"][0], row["attempt"]) for row in rows)
        await _upload(client, lists, result)
    if has_ended:
        await client.delete_outputs(campaign)
    return result


async def add_zstash(client: "AsyncClient", database: Path, under: str) -> Indexed:
    await _upload(client, _of_zstash(database, under.removesuffix("/")), result := Indexed())
    return result


def _of_zstash(path: Path, under: str) -> Iterator[pl.DataFrame]:
    """Yield each tar's members. Their offsets are those of their headers.

    A tar whose files have all been added again may still have members from an earlier index.
    """
    if not path.is_file():
        raise BadInput(f"there is no file {path}")
    rows: list[tuple[object, ...]] = []
    try:
        with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as database:
            emptied = {f"{under}/{tar}" for (tar,) in database.execute(_TARS)}
            for tar, name, offset, size, md5, following in database.execute(_LATEST_FILES):
                if rows and rows[-1][0] != f"{under}/{tar}":
                    yield pl.DataFrame(rows, members.SCHEMA, orient="row")
                    rows = []
                stored = min(size + MAX_TAR_HEADER_BYTES, (following or 2**62) - offset)
                rows.append((f"{under}/{tar}", name, "tar", f"md5:{md5}", offset, stored, size))
                emptied.discard(f"{under}/{tar}")
    except (sqlite3.Error, TypeError) as error:
        raise BadInput(f"{path} is no index.db of zstash: {error}") from None
    if not rows:
        raise BadInput(f"{path} lists no files")
    yield pl.DataFrame(rows, members.SCHEMA, orient="row")
    yield from map(members.no_members, sorted(emptied))


async def _upload(client: "AsyncClient", lists: Iterable[pl.DataFrame], result: Indexed) -> None:
    async def send() -> None:
        if batch:
            rows = pl.concat(batch).select(members.SCHEMA.names())
            await client.add_members(rows.to_arrow(compat_level=pl.CompatLevel.oldest()))
            batch.clear()

    batch, sent = list[pl.DataFrame](), 0
    for rows in lists:
        if rows["checksum"].eq("").any():  # from `members.no_members`
            batch.append(rows)
            continue
        rows = rows.with_columns(pl.col("name").str.replace(r"^(\.?/)+", ""))
        fit = rows.filter(members.has_fit_name())
        result.left_out += rows.height - fit.height
        if fit.height:
            batch.append(fit)
            result.bundles, result.members = (
                result.bundles + 1,
                result.members + fit["name"].n_unique(),
            )
        if result.members >= sent + UPLOAD_ROWS:
            await send()
            sent = result.members
    await send()
