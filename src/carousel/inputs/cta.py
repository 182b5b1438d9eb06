"""CTA's `cta-admin --json tapefile ls`, joined to the site's list of paths."""

import re
from pathlib import Path

import msgspec
import polars as pl

from carousel.errors import BadInput
from carousel.inputs import values
from carousel.inputs.source import Row, Source, reading, shown
from carousel.inputs.tables import FILE_NAMES, Columns, read_table

PATH_COLUMNS = Columns(
    {
        "disk_id": ("diskid", "diskfileid", "fid", "id"),
        "instance": ("diskinstance", "diskinstancename", "instance"),
        "file": FILE_NAMES,
        "dataset": ("dataset",),
    },
    required=("disk_id", "file"),
)

SUFFIXES = (".json", ".jsonl", ".ndjson")
# JSON in any wrapping, or an archive that is not plainly a table.
_LISTING = re.compile(
    r"(?i)\.(?:nd)?json|(?<!\.csv)(?<!\.tsv)\.(?:gz|bz2|zst|xz|lz4|zip|7z|z|tar|tgz)$"
)

# Protobuf's JSON prints 64-bit integers as strings.
Number = int | str


class _Part(msgspec.Struct, rename="camel", gc=False):
    pass


class _Checksum(_Part):
    type: str = ""
    value: str = ""


class _ArchiveFile(_Part):
    size: Number
    checksum: list[_Checksum] = []


class _DiskFile(_Part):
    disk_id: Number
    disk_instance: str = ""
    path: str = ""


class _TapeFile(_Part):
    vid: str
    f_seq: Number
    copy_nb: Number = 1


class _Entry(_Part):
    af: _ArchiveFile
    df: _DiskFile
    tf: _TapeFile


def read(path: Path, paths: Path | None) -> tuple[Source, pl.DataFrame]:
    """The cells of an inventory, a row for each tape copy, from a listing or a folder of them."""
    files = [path]
    if path.is_dir():
        files = sorted(file for file in path.iterdir() if file.suffix.lower() in SUFFIXES)
    if not files:
        raise BadInput(f"{path}: the folder has no CTA listings (*.json)")
    others = set(path.rglob("*")) - {*files, paths} if path.is_dir() else set()
    for unread in filter(_may_have_listings, sorted(others)):
        cause = "only the *.json files of the folder itself are read; unpack it, or move it"
        raise BadInput(f"{unread}: this listing would be left out, since {cause}")
    listings = [_read_listing(file) for file in files]
    parts = tuple((str(file), rows.height) for file, rows in zip(files, listings, strict=True))
    source = Source(str(path), "entry", parts)
    frame = pl.concat(listings, rechunk=True).with_row_index("line", offset=1)
    if paths is None:
        frame, advice = frame.with_columns(file="own_path"), "give a table of diskId,path (--paths)"
    else:
        frame = _with_paths(source, frame, paths)
        frame, advice = frame.with_columns(pl.coalesce("file", "own_path")), f"add it to {paths}"
    source.refuse(
        frame,
        pl.col("file").is_null(),
        lambda row: f"{_disk_file(row)} has no path; {advice}",
    )
    return source, frame


def _disk_file(row: Row) -> str:
    instance = f" of the instance {shown(row['instance'])}" if row.get("instance") else ""
    return f"disk id {shown(row['disk_id'])}{instance}"


def _with_paths(source: Source, frame: pl.DataFrame, path: Path) -> pl.DataFrame:
    """Join the table of paths. A disk id is unique only within its disk instance."""
    paths = _read_paths(path)
    if "instance" not in paths.columns:
        named = frame.drop_nulls("instance").with_columns(
            first=pl.col("instance").drop_nulls().first()
        )
        source.refuse(
            named,
            pl.col("instance") != pl.col("first"),
            lambda row: (
                f"the listing has the disk instances {shown(row['first'])} and "
                f"{shown(row['instance'])}, whose ids may be the same; give {path} a column "
                "diskInstance"
            ),
        )
    return frame.join(paths, on=_keys(paths), how="left", maintain_order="left")


def _keys(paths: pl.DataFrame) -> list[str]:
    return [column for column in ("disk_id", "instance") if column in paths.columns]


def _may_have_listings(path: Path) -> bool:
    return bool(_LISTING.search(path.name)) or (path.is_symlink() and path.is_dir())


def _read_paths(path: Path) -> pl.DataFrame:
    source, frame = read_table(path, PATH_COLUMNS)
    frame = frame.with_columns(
        values.text(source, frame, "disk_id", values.MAX_LABEL_BYTES),
        values.text(source, frame, "file", values.MAX_FILE_NAME_BYTES),
    )
    if "instance" in frame.columns:
        frame = frame.with_columns(values.text(source, frame, "instance", values.MAX_LABEL_BYTES))
    if "dataset" in frame.columns:
        values.text(source, frame, "dataset", values.MAX_DATASET_BYTES, optional=True)
    frame = frame.unique(pl.exclude("line"), keep="first", maintain_order=True)
    source.refuse(
        frame,
        ~pl.struct(_keys(frame)).is_first_distinct(),
        lambda row: f"{_disk_file(row)} was listed before with another path",
    )
    return frame.drop("line")


def _read_listing(path: Path) -> pl.DataFrame:
    with reading(path):
        text = path.read_text(encoding="utf-8-sig")
    try:
        if re.match(r"\s*\[", text):
            entries = msgspec.json.decode(text, type=list[_Entry])
        else:  # `--jsonl` prints an entry on each line
            entries = msgspec.json.Decoder(_Entry).decode_lines(text)
    except (msgspec.DecodeError, RecursionError) as error:
        raise BadInput(f"{path}: not the JSON of `cta-admin tapefile ls`: {error}") from error
    if not entries:
        raise BadInput(f"{path}: the listing is empty; cta-admin also prints [] when it fails")
    cells = {
        "disk_id": [str(entry.df.disk_id) for entry in entries],
        "instance": [entry.df.disk_instance or None for entry in entries],
        "own_path": [entry.df.path or None for entry in entries],
        "cartridge": [entry.tf.vid for entry in entries],
        "order": [str(entry.tf.f_seq) for entry in entries],
        "copy": [str(entry.tf.copy_nb) for entry in entries],
        "size": [str(entry.af.size) for entry in entries],
        "adler32": [_adler32(entry.af) for entry in entries],
    }
    return pl.DataFrame(cells, dict.fromkeys(cells, pl.String))


def _adler32(file: _ArchiveFile) -> str | None:
    found = [checksum.value for checksum in file.checksum if checksum.type.upper() == "ADLER32"]
    return f"adler32:{found[0]}" if found and found[0] else None
