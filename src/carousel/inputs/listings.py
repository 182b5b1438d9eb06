"""Lists of inputs: plain ones, DIRAC's and Rucio's. Each gives `name` and `line`."""

import hashlib
import re
from pathlib import Path

import polars as pl

from carousel.inputs import other_cells, values
from carousel.inputs.lookup import repeated
from carousel.inputs.source import Source, shown
from carousel.inputs.tables import TRIMMED, read_lines

PLACEHOLDER = re.compile(r"\{([^{}]*)\}")
SCOPED_PATH = 'a template, such as path = "/prefix/{scope}/{hash}/{name}"'
_RUCIO_CELLS = ["did", "guid", "adler32", "size", "events"]
_RUCIO_COMMANDS = "`rucio --robot list-files --csv` or `rucio did content list --short`"


def read_plain(path: Path) -> tuple[Source, pl.DataFrame]:
    source, lines = read_lines(path)
    if lines.height <= values.FEW_CELLS and '"' not in "".join(lines["text"].to_list()):
        return source, pl.DataFrame({"line": lines["line"], "name": lines["text"]})  # no query
    return source, lines.select("line", name=_unquoted(pl.col("text")))


def read_dirac(path: Path) -> tuple[Source, pl.DataFrame]:
    source, rows = read_plain(path)
    return source, rows.with_columns(pl.col("name").str.replace(r"^(?i:lfn):", ""))


def read_rucio(path: Path) -> tuple[Source, pl.DataFrame]:
    """Also `scope`, and the `size` and `adler32` that the longer listing has."""
    source, lines = read_lines(path)
    # Rucio allows none of these separators, and no quote, in a name.
    cells = pl.col("text").str.replace_all(r"\s*[,;\t]\s*", ",").str.replace_all('"', "")
    cells = cells.str.strip_chars_end(",")
    lines = lines.with_columns(cells=cells.str.split(",")).filter(cells != "")
    rows = lines.select(
        "line",
        "text",
        width=pl.col("cells").list.len(),
        **{
            name: pl.col("cells").list.get(place, null_on_oob=True)
            for place, name in enumerate(_RUCIO_CELLS)
        },
    ).filter(pl.col("did").str.to_lowercase() != "scope:name")
    source.refuse(
        rows,
        ~pl.col("width").is_in([1, len(_RUCIO_CELLS)])
        | ~pl.col("did").str.contains(r"^[^\s:|]+:[^\s|]+$"),
        lambda row: f"{shown(row['text'])} is not a line of {_RUCIO_COMMANDS}",
    )
    source.refuse(
        rows,
        pl.col("size").str.contains(r"B$"),
        lambda row: f"size {shown(row['size'])} is rounded; list the files with `rucio --robot`",
    )
    return source, rows.select(
        "line",
        pl.col("did").str.splitn(":", 2).struct.rename_fields(["scope", "name"]).struct.unnest(),
        values.whole(source, rows, "size", optional=True),
        values.adler32(source, rows, base=16),
    )


def to_paths(source: Source, rows: pl.DataFrame, template: str) -> pl.DataFrame:
    """Fill in `{name}` and, for Rucio, `{scope}` and `{hash}` (its two hashed folders)."""

    def path(name: pl.Expr) -> pl.Expr:
        pieces = []
        for place, piece in enumerate(PLACEHOLDER.split(template)):
            if place % 2 == 0:
                pieces.append(pl.lit(piece))
            elif piece == "hash":
                dids = rows["scope"] + ":" + rows["name"]
                pieces.append(pl.lit(pl.Series(map(_hash_folders, dids), dtype=pl.String)))
            else:
                pieces.append(name if piece == "name" else pl.col(piece))
        return pl.concat_str(pieces).str.replace(r"^([^:]*?)//+", "$1/")

    if "scope" in rows.columns:
        refuse_namesakes(source, rows, rows.select(path(pl.col("name"))).to_series())
    if (cells := other_cells.of(rows)).height:  # they may name a file either way
        filled = cells.with_columns(text=path(pl.col("text")))
        rows = other_cells.attach(rows, pl.concat([cells, filled]))
    return rows.with_columns(name=path(pl.col("name"))).drop("scope", strict=False)


def refuse_namesakes(source: Source, rows: pl.DataFrame, files: pl.Series) -> None:
    """One name in two scopes is two files. `files` has what each row is taken for."""
    did = pl.concat_str("scope", "name", separator=":")
    alike = rows.select("line", did=did, file=files).filter(repeated(files))
    source.refuse(
        alike.with_columns(first=pl.col("did").first().over("file")),
        pl.col("did") != pl.col("first"),
        lambda row: (
            f"{shown(row['did'])} and {shown(row['first'])} would be taken for one file; "
            f"tell them apart with {SCOPED_PATH}"
        ),
    )


def _hash_folders(did: str) -> str:
    digest = hashlib.md5(did.encode(), usedforsecurity=False).hexdigest()
    return f"{digest[:2]}/{digest[2:4]}"


def as_line(name: pl.Expr) -> pl.Expr:
    """What `read_plain` reads as this name."""
    quoted = '"' + name.str.replace_all('"', '""') + '"'
    return pl.when(name.str.contains(f'^[#"]|{TRIMMED}')).then(quoted).otherwise(name)


def _unquoted(text: pl.Expr) -> pl.Expr:
    quoted = text.str.starts_with('"') & text.str.ends_with('"')
    inside = text.str.strip_prefix('"').str.strip_suffix('"').str.replace_all('""', '"')
    return pl.when(quoted).then(inside).otherwise(text)
