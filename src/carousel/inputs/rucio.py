"""Reaches a Rucio server through its own client, which is optional, and reads `rucio.cfg`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import polars as pl

from carousel.errors import BadInput, Forbidden, Unavailable
from carousel.inputs.source import Source, shown


@contextmanager
def connected() -> Iterator[Any]:
    """Yield Rucio's client, and turn its errors into ours."""
    try:
        from rucio.client import Client
        from rucio.common import exception as errors
    except ImportError:
        raise BadInput("this needs Rucio's client: pip install 'tape-carousel[rucio]'") from None
    passing = errors.ServerConnectionException, errors.ServiceUnavailable, errors.DatabaseException
    try:
        yield Client()
    except (errors.RucioException, OSError) as error:
        words = f"Rucio: {' '.join(str(error).split())}"
        if isinstance(error, errors.AccessDenied | errors.CannotAuthenticate):
            raise Forbidden(words) from None
        raise (Unavailable if isinstance(error, (*passing, OSError)) else BadInput)(words) from None


def scope_and_name(did: str) -> tuple[str, str]:
    scope, _, name = did.partition(":")
    if not (scope and name):
        raise BadInput(f"{shown(did)} is no name in Rucio: write it as SCOPE:NAME")
    return scope, name


def list_files(dids: Sequence[str]) -> tuple[Source, pl.DataFrame]:
    """List the files of these containers or datasets, as `listings.read_rucio` does, by name."""
    parts, types = [], {"scope": pl.String, "name": pl.String, "bytes": pl.Int64}
    named = {did: scope_and_name(did) for did in dids}
    with connected() as rucio:
        for did, both in named.items():
            parts.append(pl.DataFrame(rucio.list_files(*both), types | {"adler32": pl.String}))
            if not parts[-1].height:
                raise BadInput(f"Rucio has no file in {did}")
    rows = pl.concat(parts).unique(["scope", "name"]).sort("scope", "name")
    rows = rows.with_columns(pl.col("adler32").str.to_integer(base=16)).rename({"bytes": "size"})
    return Source(f"Rucio's {', '.join(dids)}", "file"), rows.with_row_index("line", 1)
