"""The campaign file: a CampaignSpec in TOML, with a table `[inputs]`."""

import datetime as dt
import os
import re
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any, get_args

import msgspec
import polars as pl
import pyarrow as pa
from msgspec.structs import replace

from carousel.common import units
from carousel.common.files import absolute
from carousel.core.catalog.bulk import DATASET, FIELD
from carousel.errors import BadInput
from carousel.inputs import companions, listings, rucio, selection, values
from carousel.inputs.document import Dictionary, Document, Keys
from carousel.inputs.selection import Rules
from carousel.inputs.source import Source, shown
from carousel.protocol import destination, excuses, patterns, requirements, shell, template
from carousel.protocol.braces import Scope
from carousel.protocol.commands import (
    EXTERNAL,
    MAX_INPUTS_PER_TASK,
    BytesPerTask,
    CampaignSpec,
    Destination,
    FilesPerTask,
    GroupBy,
    Name,
    Reading,
    Route,
    Strict,
    is_external,
)

Names = Annotated[list[str], msgspec.Meta(min_length=1)]

# A bare `memory = 2000` means megabytes to Slurm's users, so these keys insist on a unit.
_WITH_UNITS: dict[str, tuple[str, Callable[[str], float]]] = {
    "time_limit": ("time_limit_s", units.parse_duration),
    "estimate": ("estimate_s", units.parse_duration),
    "memory": ("memory_bytes", units.parse_size),
    "scratch": ("scratch_bytes", units.parse_size),
}
_SPEC_KEYS = [key for key in CampaignSpec.__struct_fields__ if key not in ("outputs_of", "sent")]
_TOP_KEYS = (*_SPEC_KEYS, *_WITH_UNITS, "script", "function", "external", "inputs")
_FILE_READERS = {
    "list": listings.read_plain,
    "rucio": listings.read_rucio,
    "dirac": listings.read_dirac,
}
_PATTERNS = "datasets", "files", "members", "folders"
_SOURCES = (*_FILE_READERS, "rucio_did", "tasks", *_PATTERNS, "outputs_of")
_ONLY_WITH = {"columns": "tasks", "with_raw": "outputs_of", "reduce": "outputs_of"}
_NO_ROWS = pa.table({"name": pa.array([], pa.string())})
ANY_FOLDER = "*/"
# An earlier number is a date without its dashes, or a count of days.
_EARLIEST_UNIX_TIME = 10**9


class _Inputs(Strict, frozen=True, kw_only=True):
    datasets: Names | None = None
    files: Names | None = None
    members: Names | None = None
    folders: Names | None = None
    optional_files: Names | None = None
    shared: Names | None = None
    columns: Names | None = None
    rucio_did: Names | None = None
    list: str | None = None
    rucio: str | None = None
    dirac: str | None = None
    tasks: str | None = None
    outputs_of: Name | None = None
    path: str | None = None
    open: bool = False
    files_per_task: FilesPerTask | None = None
    bytes_per_task: BytesPerTask | None = None
    group_by: GroupBy | None = None
    with_raw: bool = False
    reduce: bool = False


INPUT_KEYS = _Inputs.__struct_fields__


def read(
    source: Path | Mapping[str, Any], pools: Collection[str] | None = None
) -> tuple[CampaignSpec, pa.Table]:
    """The campaign and its selection. Given the site's `pools`, any other pool is refused."""
    spec, chosen, refusal = read_as_repeat(source, pools)
    if refusal:
        raise refusal
    return spec, chosen


def read_as_repeat(
    source: Path | Mapping[str, Any], pools: Collection[str] | None
) -> tuple[CampaignSpec, pa.Table, BadInput | None]:
    """Read a campaign that an earlier release may have accepted, with any refusal if it is new."""
    document = Dictionary(source) if isinstance(source, Mapping) else Document(source)
    document.refuse_unknown((), document.data, _TOP_KEYS)
    inputs = _read_inputs(document)
    spec = _read_spec(document)
    chosen = _NO_ROWS if inputs.outputs_of else _select(document, inputs, spec)
    _check_payload(document, spec, selection.field_names(chosen.column_names))
    for pool in spec.pools:
        if pools is not None and pool not in pools:
            cause = f"unknown pool {shown(pool)}; the site has {', '.join(pools)}"
            raise document.error(("pools",), cause)
    if inputs.outputs_of:
        reading = Reading(
            campaign=inputs.outputs_of,
            files=[*(inputs.files or ()), *(inputs.optional_files or ())],
            optional_files=inputs.optional_files or [],
            files_per_task=inputs.files_per_task,
            bytes_per_task=inputs.bytes_per_task,
            shared=_shared_by_all(document, inputs),
            group_by=inputs.group_by,
            with_raw=inputs.with_raw,
            reduce=inputs.reduce,
        )
        spec = replace(spec, outputs_of=reading)
    return spec, chosen, _pattern_fault(document, inputs, spec.destination)


def _shared_by_all(document: Document, inputs: _Inputs) -> list[str]:
    names = list(dict.fromkeys(inputs.shared or ()))
    for name in filter(companions.depends, names):
        cause = f"a step's own inputs are not on tape, so {shown(name)} cannot depend on them"
        raise document.error(("inputs", "shared"), cause)
    if len(names) + (inputs.files_per_task or 1) > MAX_INPUTS_PER_TASK:
        cause = f"a task may have {MAX_INPUTS_PER_TASK:,} inputs, shared ones included"
        raise document.error(("inputs", "shared"), cause)
    return names


def _section(document: Document, name: str, known: Collection[str]) -> dict[str, Any]:
    table = document.data[name]
    if not isinstance(table, dict):
        raise document.error((name,), f"write [{name}] as a table, with keys from {list(known)}")
    for key in table:
        if key in _TOP_KEYS and key not in known:
            raise document.error((name, key), f"{key!r} belongs above the first [table]")
    document.refuse_unknown((name,), table, known)
    return dict(table)


def _parsed(document: Document, keys: Keys, value: object, parse: Callable[[str], float]) -> float:
    try:
        return parse(str(value))
    except (BadInput, ValueError) as error:
        raise document.error(keys, f"{keys[-1]}: {error}") from error


def _read_spec(document: Document) -> CampaignSpec:
    table = {key: value for key, value in document.data.items() if key != "inputs"}
    written = {}
    for key, (field, parse) in _WITH_UNITS.items():
        if key in table:
            if field in table:
                raise document.error((key,), f"give {key!r} or {field!r}, not both")
            if not re.search(r"[^\d\s.,]", str(table[key])):
                raise document.error((key,), f'{key} needs a unit, as in "2 GB" or "30 min"')
            table[field], written[field] = _parsed(document, (key,), table.pop(key), parse), key
    if "deadline" in table:
        table["deadline"] = _parsed(document, ("deadline",), table["deadline"], _deadline)
    if isinstance(table.get("command"), str):
        cause = 'the command runs without a shell, so write it as a list: ["program", "argument"]'
        raise document.error(("command",), f"{cause}, or call it `script` to run it with Bash")
    _read_words(document, table)
    _read_program(document, table)
    name = table.get("name", "x")
    try:
        msgspec.convert({"name": name, "command": ["x"]}, CampaignSpec)
    except msgspec.ValidationError as error:
        cause = f"name {shown(name)} must be text: up to 64 letters, digits, '_', '.' and '-'"
        raise document.error(("name",), f"{cause}, starting with a letter or a digit") from error
    if "destination" in table:
        table["destination"] = _destination(document)
    spec = document.convert((), table, CampaignSpec, written)
    if spec.container and "://" not in spec.container:
        _refuse_variable(document, ("container",), spec.container)
        if "{" in spec.container:
            raise document.error(("container",), "`container` takes no placeholder")
        spec = replace(spec, container=absolute(_beside(document, spec.container)))
    return replace(spec, send=[_to_send(document, name) for name in spec.send])


def _read_program(document: Document, table: dict[str, Any]) -> None:
    """Turn `script`, `function` or `external` into the command that stands for it."""
    if table.get("external") is False:
        del table["external"]
    given = [key for key in ("command", "script", "function", "external") if key in table]
    if len(given) > 1:
        raise document.error((given[1],), f"give `{given[1]}` or `{given[0]}`, not both")
    for key, word, kind, form in (
        ("script", shell.SCRIPT, str, "one text, between two '''"),
        ("function", shell.FUNCTION, str, 'one text: "module:name"'),
        ("external", EXTERNAL, bool, "true or false"),
    ):
        if key in given:
            if not isinstance(value := table.pop(key), kind):
                raise document.error((key,), f"write `{key}` as {form}")
            table["command"] = [word, value] if kind is str else [word]


def read_routes(path: Path) -> tuple[Route, ...]:
    """Read only the `[[destination.routes]]` of a campaign's file."""
    document = Document(path)
    if not (routes := "destination" in document.data and _destination(document).get("routes")):
        raise document.error((), "it has no [[destination.routes]]")
    to = document.convert(("destination",), {"url": "", "routes": routes}, Destination)
    if refusal := _pattern_fault(document, _Inputs(), to):
        raise refusal
    return to.routes


def _destination(document: Document) -> dict[str, Any]:
    """Give its `[destination]`, with absolute folders. A single pattern stands for a list."""
    table = _section(document, "destination", Destination.__struct_fields__)
    places: dict[Keys, dict[str, Any]] = {("destination",): table}
    routes = table.get("routes", [])
    if not (isinstance(routes, list) and all(isinstance(route, dict) for route in routes)):
        raise document.error(("destination", "routes"), "begin each with [[destination.routes]]")
    places |= {("destination", "routes", number): route for number, route in enumerate(routes)}
    for keys, place in places.items():
        if (url := place.get("url")) == "":
            raise document.error(
                (*keys, "url"),
                "destination.url is empty" if place is table else "a route's url is empty",
            )
        for key, value in place.items():
            _refuse_variable(document, (*keys, key), value)
        if isinstance(url, str) and "://" not in url:
            place["url"] = str(_beside(document, url).resolve())
        if isinstance(place.get("files"), str):
            place["files"] = [place["files"]]
    return table


def _to_send(document: Document, name: str) -> str:
    path = _beside(document, name)
    if not (name and os.path.exists(path)):
        _refuse_variable(document, ("send",), name)
        raise document.error(("send",), f"there is no file or folder {shown(path)} to send")
    return absolute(path)


def _read_words(document: Document, table: dict[str, Any]) -> None:
    """A single name stands for a list of one, and a whole number for its digits."""

    def word(keys: Keys, value: object) -> object:
        if isinstance(value, bool | float | dt.date | dt.time):
            cause = f"put {keys[-1]}'s value in quotes, so that its spelling is kept"
            raise document.error(keys, cause)
        return str(value) if isinstance(value, int) else value

    plain = document.spelt_plainly()
    for value in plain["command"] if isinstance(plain.get("command"), list) else ():
        word(("command",), value)
    for key, value in plain["env"].items() if isinstance(plain.get("env"), dict) else ():
        word(("env", key), value)
    for key in ("final_exit_codes", "temporary_exit_codes"):
        if type(table.get(key)) is int:
            table[key] = [table[key]]
    for key in ("pools", "may_fail", "require", "required_outputs", "send"):
        if isinstance(table.get(key), str):
            table[key] = [table[key]]
    if isinstance(table.get("command"), list):
        table["command"] = [word(("command",), value) for value in table["command"]]
    if isinstance(table.get("env"), dict):
        env = table["env"] = {key: word(("env", key), x) for key, x in table["env"].items()}
        for key, value in env.items():
            if isinstance(value, str):
                try:
                    env[key] = template.as_setting(value)
                except BadInput as error:
                    raise document.error(("env", key), str(error)) from error


def _refuse_variable(document: Document, keys: Keys, value: object) -> None:
    if isinstance(value, str) and (found := re.search(r"\$\{?[A-Za-z_]\w*\}?", value)):
        raise document.error(keys, f"nothing expands {found[0]} here: write the path out")


def _pattern_fault(document: Document, inputs: _Inputs, to: Destination | None) -> BadInput | None:
    found: dict[Keys, Sequence[str] | None] = {
        ("inputs", key): getattr(inputs, key) for key in (*_PATTERNS, "optional_files", "shared")
    }
    for number, route in enumerate(to.routes if to else ()):
        found["destination", "routes", number, "files"] = route.files
    for keys, written in found.items():
        on_tape = keys[0] == "inputs" and not (inputs.outputs_of and keys[1] != "shared")
        fault = patterns.fault_in_stars if on_tape else patterns.fault
        for cause in filter(None, map(fault, written or ())):
            return document.error(keys, cause)
    return None


def _deadline(text: str) -> float:
    """A date lasts until its end, and a time with no zone is UTC."""
    if re.fullmatch(r"[0-9]{1,11}(\.[0-9]*)?", text) and float(text) >= _EARLIEST_UNIX_TIME:
        return float(text)
    if not re.match(r"[0-9]{4}-[0-9]{2}-[0-9]{2}", text):
        raise ValueError(f"{shown(text)} is not a date such as 2027-03-15 or 2027-03-15T12:00:00Z")
    moment = dt.datetime.fromisoformat(text)
    whole_day_s = 86_400 if len(text) == len("2027-03-15") else 0
    return moment.replace(tzinfo=moment.tzinfo or dt.UTC).timestamp() + whole_day_s


def _check_payload(document: Document, spec: CampaignSpec, columns: tuple[str, ...]) -> None:
    scope = Scope(columns, tuple(Path(path).name for path in spec.send))
    runs = "script" if "script" in document.data else "command"
    try:
        excuses.parse(spec.may_fail)
    except BadInput as error:
        raise document.error(("may_fail",), str(error)) from error
    try:
        list(map(requirements.parse, spec.require))
    except BadInput as error:
        raise document.error(("require",), str(error)) from error
    for key, required in ((runs, []), ("required_outputs", spec.required_outputs)):
        try:
            template.check(spec.command, required, scope)
        except BadInput as error:
            raise document.error((key,), str(error)) from error
    if spec.destination is not None:
        try:
            destination.check(spec.destination)
        except BadInput as error:
            raise document.error(("destination",), str(error)) from error
    for name, value in spec.env.items():
        if not name or "=" in name or "\0" in name + value:
            raise document.error(("env", name), f"{shown(name)} cannot be set in an environment")


def _read_inputs(document: Document) -> _Inputs:
    choices = ", ".join(_SOURCES)
    if "inputs" not in document.data:
        raise document.error((), f"missing table [inputs], with one of: {choices}")
    table = _section(document, "inputs", _Inputs.__struct_fields__)
    given = [key for key in table if key in _SOURCES]
    if "outputs_of" in given and "files" in given:  # they are then patterns within an output
        given.remove("files")
    if len(given) != 1:
        raise document.error(("inputs", *given[1:2]), f"[inputs] needs exactly one of: {choices}")
    needless: Mapping[str, Collection[str]] = {
        "tasks": ("files_per_task", "bytes_per_task"),
        "datasets": ("path",),
        "files": ("path",),
        "members": ("path", "bytes_per_task"),
        "folders": ("path", "open", "files_per_task", "bytes_per_task"),
        "outputs_of": ("path", "open"),
    }
    for key in needless.get(given[0], ()):
        if key in table:
            raise document.error(("inputs", key), f"{key!r} does not go with {given[0]!r}")
    for key, source in _ONLY_WITH.items():
        if key in table and given != [source]:
            raise document.error(("inputs", key), f"{key!r} goes only with {source!r}")
    if "optional_files" in table and given[0] not in ("outputs_of", "folders", "tasks"):
        cause = "'optional_files' goes only with 'outputs_of' or 'folders'"
        raise document.error(("inputs", "optional_files"), cause)
    if table.get("group_by", "all") not in (groupings := get_args(GroupBy)):
        cause = f"group_by is one of {', '.join(map(repr, groupings))}"
        raise document.error(("inputs", "group_by"), cause)
    has_limit = "files_per_task" in table or "bytes_per_task" in table
    may_group = "outputs_of" in given or (has_limit and table.get("group_by") == "dataset")
    if "group_by" in table and not may_group:
        cause = (
            "'group_by' goes only with 'outputs_of', but for group_by = \"dataset\" beside "
            "`files_per_task` or `bytes_per_task`"
        )
        raise document.error(("inputs", "group_by"), cause)
    for key in (*_PATTERNS, "shared", "columns", "rucio_did"):
        if isinstance(table.get(key), str):
            table[key] = [table[key]]
    if isinstance(size := table.get("bytes_per_task"), str):
        keys = ("inputs", "bytes_per_task")
        table["bytes_per_task"] = _parsed(document, keys, size, units.parse_size)
    inputs = document.convert(("inputs",), table, _Inputs)
    if inputs.open and inputs.datasets is None and inputs.files is None:
        cause = "an open campaign needs `datasets` or `files`, for new files to match"
        raise document.error(("inputs", "open"), cause)
    allowed = {"name", "scope", "hash"} if inputs.rucio or inputs.rucio_did else {"name"}
    if inputs.path is not None:
        used = set(listings.PLACEHOLDER.findall(inputs.path))
        if "name" not in used or used - allowed:
            cause = "path must hold {name}; only with Rucio may it hold {scope} and {hash} too"
            raise document.error(("inputs", "path"), cause)
    return inputs


def _beside(document: Document, name: str) -> Path:
    if "\0" in name:
        raise document.error((), f"the path {shown(name)} has a NUL character")
    return document.path.parent / os.path.expanduser(name)


def _task_table(
    document: Document, file: Path, listed: Sequence[str], spec: CampaignSpec
) -> tuple[Source, pl.DataFrame]:
    """Keep the columns that the command or the path uses, and those `listed` for later ones.

    A column `dataset` is always kept, but is a placeholder only on those terms.
    """
    used = template.wanted_columns([*spec.command, *spec.required_outputs])
    used += ["dataset"] * bool(spec.destination and "{dataset}" in spec.destination.path)
    used += ["dataset"] * is_external(spec.command)
    source, rows = selection.read_task_table(file, [*used, *listed])
    columns = selection.field_names(rows.columns)
    for name in listed:
        if name not in columns:
            raise document.error(("inputs", "columns"), f"{file} has no column {shown(name)}")
    _check_payload(document, spec, columns)
    scope = Scope(columns)
    for name in sorted(template.Template(spec.command, [], scope).columns_in_script):
        cells = rows.select("line", text=FIELD + name, column=pl.lit(name))
        source.refuse(
            cells,
            ~pl.col("text").str.contains(f"^{template.INERT.pattern}$"),
            lambda row: template.unfit_for_a_script(row["column"], row["text"]),
        )
    return source, rows


def _select(document: Document, inputs: _Inputs, spec: CampaignSpec) -> pa.Table:
    key = next(key for key in _SOURCES if getattr(inputs, key) is not None)
    if inputs.rucio_did:
        try:
            source, rows = rucio.list_files(inputs.rucio_did)
        except BadInput as error:
            raise document.error(("inputs", key), str(error)) from None
    elif key in (*_FILE_READERS, "tasks"):
        file = _beside(document, getattr(inputs, key))
        if not file.is_file():
            _refuse_variable(document, ("inputs", key), getattr(inputs, key))
            raise document.error(("inputs", key), f"there is no file {shown(file)}")
        if key == "tasks":
            source, rows = _task_table(document, file, inputs.columns or (), spec)
        else:
            source, rows = _FILE_READERS[key](file)
        if not rows.height:
            raise BadInput(f"{file}: the list is empty")
    elif isinstance(document, Dictionary):
        source = Source(document.place(("inputs", key)), "entry")
        rows = pl.DataFrame({"name": getattr(inputs, key)}).with_row_index("line", 1)
    else:
        source = Source(str(document.path))
        line = document.line(("inputs", key))
        rows = pl.DataFrame({"name": getattr(inputs, key)}).with_columns(line=line)
    if inputs.path is not None:
        path = inputs.path.removeprefix(ANY_FOLDER * _by_name(inputs))
        rows = listings.to_paths(source, rows, path)
    values.text(source, rows, "name", values.MAX_FILE_NAME_BYTES)
    kind = _kind(inputs)
    if kind == "tasks" and (rows["name"] == rows["task"].cast(pl.String) + "/").all():
        for column in (it for it in rows.columns if it == DATASET or it.startswith(FIELD)):
            cause = f"a table of folders cannot have the column {column.removeprefix(FIELD)!r}"
            cause += ", since a folder's task takes nothing but its name. Delete the column"
            raise document.error(("inputs", key), cause)
        kind, rows = "folders", rows.select("name", "line")  # it is a remainder of folders
    if inputs.optional_files and kind != "folders":
        raise document.error(("inputs", "optional_files"), "this table lists no folders")
    rules = Rules(
        kind=kind,
        optional_files=inputs.optional_files or [],
        source=source.name,
        unit=source.unit,
        files_per_task=inputs.files_per_task,
        bytes_per_task=inputs.bytes_per_task,
        shared=inputs.shared or [],
        open=inputs.open,
        by_dataset=inputs.group_by == "dataset",
        shared_place=document.place(("inputs", "shared")) if inputs.shared else "",
    )
    return selection.pack(rules, rows)


def _kind(inputs: _Inputs) -> selection.Kind:
    if inputs.tasks is not None:
        return "tasks"
    if inputs.datasets is not None:
        return "datasets"
    if inputs.files is not None:
        return "patterns"
    if inputs.members is not None:
        return "members"
    if inputs.folders is not None:
        return "folders"
    return "basenames" if _by_name(inputs) else "paths"


def _by_name(inputs: _Inputs) -> bool:
    return bool(inputs.rucio or inputs.rucio_did) and inputs.path in (None, ANY_FOLDER + "{name}")
