"""Options, exit codes and printing that all commands share."""

import os
import sys
from collections.abc import Iterable, Sequence
from enum import IntEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from carousel import errors
from carousel.common import units

if TYPE_CHECKING:
    from carousel.client import Client

DEFAULT_CLUSTER = Path("cluster")
MAX_SEARCHED_TASKS = 100_000  # for a manifest that the user has not asked for

ClusterOption = Annotated[
    Path,
    typer.Option(
        "--cluster", "-c", envvar="CAROUSEL_CLUSTER", metavar="DIR", help="The cluster's folder."
    ),
]
CampaignArgument = Annotated[str, typer.Argument(help="The campaign's name.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON, for scripts.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask first.")]
UndoOption = Annotated[bool, typer.Option("--undo", help="Put it back in service.")]
DryRunOption = Annotated[
    bool, typer.Option("--dry-run", help="Say what would happen, and change nothing.")
]
DataOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="Where the node keeps its files.", show_default="data/NAME"),
]
JournalOption = Annotated[
    Path | None, typer.Option(metavar="DIR", help="Record each event here, for a trace.")
]

# The groups of `carousel --help`, for `rich_help_panel`.
START = "Set up"
CAMPAIGNS = "Run campaigns"
SEE = "See what is going on"
STEER = "Steer"
NODES = "Run one node"
REPAIR = "Maintain"
STUDY = "Forecast and test"
EVERYDAY = "Every day"
PANELS = (EVERYDAY, CAMPAIGNS, SEE, STEER, STUDY, START, NODES, REPAIR)


def option(metavar: str, text: str, default: str | bool = True) -> typer.models.OptionInfo:
    info: typer.models.OptionInfo = typer.Option(metavar=metavar, help=text, show_default=default)
    return info


class Exit(IntEnum):
    OK = 0
    FAILED = 1  # it ran, and the answer is no; or an error with no code of its own
    BAD_INPUT = 2  # nothing was changed
    HELD = 3  # only tasks that wait for their owner are left
    UNAVAILABLE = 4  # the same command may work later
    FORBIDDEN = 5
    TIMED_OUT = 6
    INCOMPLETE = 7  # the campaign ended, but not every task has an output


def exit_code(error: errors.CarouselError) -> Exit:
    match error:
        case errors.BadInput() | errors.NotFound() | errors.Conflict() | errors.TooLarge():
            return Exit.BAD_INPUT
        case errors.Unavailable() | errors.TooFast():
            return Exit.UNAVAILABLE
        case errors.Forbidden():
            return Exit.FORBIDDEN
    return Exit.FAILED


def spare_blas_threads() -> None:
    """NumPy would start a spinning thread for each core, and we multiply no matrices.

    Not for a process that leads to payloads, which would inherit the setting.
    """
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def connect(cluster: Path) -> "Client":
    from carousel.client import Client

    spare_blas_threads()
    return Client(cluster)


def plain(text: str) -> str:
    return units.spelled_out(text, keeping="\n\t")


def say(text: str = "") -> None:
    """A terminal that lacks a name's letters gets escapes, as on stderr."""
    encoding = sys.stdout.encoding
    print(plain(text).encode(encoding, "backslashreplace").decode(encoding), flush=True)


def warn(text: str) -> None:
    print(plain(text), file=sys.stderr, flush=True)


def emit(value: object, as_json: bool, text: str) -> None:
    """A command's answer: `value` for scripts, or `text` for people."""
    if as_json:
        sys.stdout.buffer.write(msgspec.json.format(msgspec.json.encode(value, enc_hook=str)))
        print(flush=True)
    else:
        say(text)


def fields(value: msgspec.Struct) -> dict[str, object]:
    return msgspec.structs.asdict(value)


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Plain columns that never cut a name short. A header that begins with > aligns right."""
    lines = [[title.removeprefix(">") for title in header]]
    lines += [[_cell(value) for value in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(
        "  ".join(
            cell.rjust(width) if title.startswith(">") else cell.ljust(width)
            for cell, width, title in zip(line, widths, header, strict=True)
        ).rstrip()
        for line in lines
    )


def _cell(value: object) -> str:
    if isinstance(value, int):
        return f"{value:,}"
    return plain(str(value)).replace("\n", "\\n").replace("\t", "\\t")


def confirm(effect: str, yes: bool) -> None:
    """Ask before a step that cannot be taken back. A script has to pass --yes."""
    if yes:
        return
    if not sys.stdin.isatty():
        raise errors.BadInput(f"{effect} Pass --yes to go ahead; nothing was changed")
    if not typer.confirm(plain(f"{effect} Go ahead?"), err=True):
        warn("Nothing was changed.")
        raise typer.Exit(Exit.FAILED)
