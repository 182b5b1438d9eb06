"""Writes the manual's lists of commands, keys and alarms from the code."""

import ast
import inspect
import json
from collections.abc import Iterator
from pathlib import Path

import msgspec
import typer

from carousel import config
from carousel.cli import common
from carousel.cli.main import build
from carousel.protocol.alarm_guides import GUIDES, URGENCY

FOLDER = Path(__file__).parents[2] / "docs/reference"
GENERATED = "<!-- Written by scripts/write-reference. Change the code, and not this page. -->"

COMMANDS_HEAD = """# Commands

Every command is safe to repeat, and `carousel COMMAND --help` lists its options.

- A command uses the cluster whose folder is `./cluster`, `--cluster DIR` or `$CAROUSEL_CLUSTER`. \
It waits up to 30 s for a failover.
- With `--json`, stdout has one JSON value, even for an error.
- Write sizes as `500MB` or `4GiB`, and durations as `90s`, `15m` or `3d`. Times are shown in UTC.
"""
EXIT_CODES = """## Exit codes

| code | meaning |
| --- | --- |
| 0 | Done |
| 1 | The command ran, and the answer is no: an audit found a problem, a plan misses its deadline, \
or an output could not be fetched |
| 2 | Bad input. Nothing was changed |
| 3 | `wait`: only the owner can help, since tasks or deliveries are held, or every task is \
failing |
| 4 | The cluster is down, or cannot commit. A change may still take effect, and is safe to repeat |
| 5 | The token may not do this |
| 6 | The time to wait has passed |
| 7 | The work has ended, but is incomplete: tasks were given up, outputs are lost or outdated, \
or a route has matched nothing |
"""
CLUSTER_HEAD = """# `cluster.toml`

`carousel init` writes this file. Any `_bytes` key takes a number, or a size such as `"400 TB"`. \
Relative paths start from the cluster's folder.
Most edits [need a restart](../operating/upkeep.md#edit-clustertoml).
"""
TABLES = {
    "At the top": config.Cluster,
    "Each `[[coordinator]]`, `[[storage]]` and `[[tape.server]]`": config.Listener,
    "`[[coordinator]]`": config.CoordinatorConfig,
    "`[[storage]]`": config.StorageConfig,
    "`[[worker]]`, for `carousel up` to start": config.WorkerConfig,
    "`[tape]` and each `[library.NAME]`, of any `kind`": config.TapeConfig,
    "The kind `library`": config.LibraryConfig,
    "The kinds of a real site": config.GatewayConfig,
    "The kinds `rest` and `xrootd`": config.DoorConfig,
    "The kind `rest`": config.RestConfig,
    "The kind `xrootd`": config.XrootdConfig,
    "The kind `s3`": config.S3Config,
    "The kind `commands`": config.CommandsConfig,
    "`[[endpoint]]`": config.Endpoint,
    "`[login]`": config.Login,
    "`[timers]`": config.Timers,
}
TABLE_KEYS = {"coordinator", "storage", "worker", "tape", "library", "endpoint", "login", "timers"}


def table(title: str, columns: list[str], rows: list[list[str]]) -> str:
    lines = (f"| {' | '.join(row)} |\n" for row in [columns, ["---"] * len(columns), *rows])
    return f"## {title}\n\n{''.join(lines)}"


def commands() -> list[str]:
    top = typer.main.get_command(build()).commands
    parts = [COMMANDS_HEAD]
    for panel in common.PANELS:
        rows = []
        for name, command in top.items():
            if command.rich_help_panel == panel:
                verbs = ", ".join(f"`{verb}`" for verb in getattr(command, "commands", ()))
                summary = " ".join(command.help.partition("\n\n")[0].split())
                rows.append([f"`{name}`", f"{summary} Takes {verbs}." if verbs else summary])
        parts.append(table(panel, ["command", "what it does"], rows))
    return [*parts, EXIT_CODES]


def comments(struct: type) -> Iterator[tuple[str, str]]:
    """Yield each field that the class declares, with the comment beside it or else above it."""
    lines = inspect.getsourcelines(struct)[0]
    for node in ast.parse("".join(lines)).body[0].body:
        if isinstance(node, ast.AnnAssign):
            beside = lines[node.end_lineno - 1].partition("  # ")[2].strip()
            first = node.lineno - 1
            while lines[first - 1].lstrip().startswith("#"):
                first -= 1
            above = " ".join(line.strip(" #\n") for line in lines[first : node.lineno - 1])
            yield node.target.id, beside or above


def default_of(field: msgspec.structs.FieldInfo) -> str:
    if field.required:
        return "required"
    value = field.default_factory() if field.default is msgspec.NODEFAULT else field.default
    return "" if value in (None, []) else f"`{json.dumps(value)}`"


def cluster() -> list[str]:
    parts = [CLUSTER_HEAD]
    for title, struct in TABLES.items():
        fields, rows = {field.name: field for field in msgspec.structs.fields(struct)}, []
        for key, meaning in comments(struct):
            if struct is not config.Cluster or key not in TABLE_KEYS:
                assert meaning, f"{struct.__name__}.{key} needs a comment"
                rows.append([f"`{key}`", default_of(fields[key]), meaning])
        parts.append(table(title, ["key", "default", "meaning"], rows))
    return parts


def alarms() -> list[str]:
    parts = ["# Alarms\n\n`carousel explain KIND` prints one row of this page.\n"]
    for severity, urgency in URGENCY.items():
        rows = [
            [f"`{kind}`", it.subject, it.meaning, it.at_risk, it.cure]
            for kind, it in GUIDES.items()
            if it.severity == severity
        ]
        columns = ["kind", "subject", "meaning", "at risk", "cure"]
        parts.append(table(f"{severity.capitalize()}: {urgency}", columns, rows))
    return parts


def pages() -> dict[Path, str]:
    parts = {"commands.md": commands(), "cluster-toml.md": cluster(), "alarms.md": alarms()}
    return {FOLDER / name: "\n".join([GENERATED, *its]) for name, its in parts.items()}


if __name__ == "__main__":
    for path, text in pages().items():
        path.write_text(text)
