"""`carousel inventory`: the list of the files on tape."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel import files, units
from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption, YesOption
from carousel.errors import BadInput

if TYPE_CHECKING:
    from carousel.protocol.commands import Outcome

SHOWN_ROWS = 20

ListingArgument = Annotated[
    Path, typer.Argument(help="CSV, Parquet, CTA's JSON listing, or a folder of them.")
]
PathsOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="For CTA: the path of each disk id.")
]


def add(
    inventory: ListingArgument,
    paths: PathsOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Tell the cluster which files are on tape, and where. Known files at new places have moved."""
    with common.connect(cluster) as client:
        outcome = client.add_inventory(inventory, paths)
    common.emit(outcome, as_json, outcome.message)


def correct(
    inventory: ListingArgument,
    paths: PathsOption = None,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Replace entries that were wrong, or whose files were written anew.

    Their staged copies are dropped, and the unfinished tasks that read them start again.
    """
    with common.connect(cluster) as client:
        _after_asking(partial(client.correct_inventory, inventory, paths), dry_run, yes, as_json)


def retire(
    names: Annotated[list[str] | None, typer.Argument(help="The files' names.")] = None,
    from_file: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Read the names here, one a line.")
    ] = None,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Take files that are gone out of the inventory, and abandon the tasks that still need them.

    Tape is not touched. `inventory add` brings a file back.
    """
    from carousel.inputs.listings import read_plain

    names = [*(names or []), *(read_plain(from_file)[1]["name"] if from_file else [])]
    if not names:
        raise BadInput("name the files to retire, or give --from-file")
    with common.connect(cluster) as client:
        _after_asking(partial(client.retire_files, names), dry_run, yes, as_json)


def _after_asking(call: "Callable[..., Outcome]", dry_run: bool, yes: bool, as_json: bool) -> None:
    outcome = call(dry_run=dry_run or not yes)
    if outcome.changed and not dry_run and not yes:
        common.confirm(f"If you go ahead: {outcome.message.removeprefix('dry run: ')}.", yes=False)
        outcome = call(dry_run=False)
    common.emit(outcome, as_json, outcome.message)


def outdated(
    campaign: Annotated[
        str | None, typer.Argument(help="The campaign's name.", show_default="all")
    ] = None,
    tasks_to: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write the tasks' names, for `redo --from-file`."),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """List the outputs that were made from a file before it was corrected or retired."""
    if tasks_to and not campaign:
        raise BadInput("--tasks-to needs a campaign's name")
    with common.connect(cluster) as client:
        names = [campaign] if campaign else [c.name for c in client.status().campaigns]
        found = {name: table for name in names if len(table := client.outdated(name))}
    lines = []
    for name, table in found.items():
        rows = [row.values() for row in table.slice(0, SHOWN_ROWS).to_pylist()]
        lines += [
            f"{name}: {units.count(len(table['task'].unique()), 'output')} from an old content",
            common.table(["TASK", "FILE"], map(list, rows)),
            *[f"and {len(table) - SHOWN_ROWS:,} more rows"] * (len(table) > SHOWN_ROWS),
        ]
    if tasks_to:
        with files.replacing(tasks_to) as file:
            for table in found.values():
                file.writelines(f"{task}\n".encode() for task in table["task"].unique().to_pylist())
    if found:
        lines.append(
            "To make them again: `carousel inventory outdated CAMPAIGN --tasks-to FILE`, then "
            "`carousel redo CAMPAIGN --from-file FILE --name NEW`."
        )
    answer = {name: table.to_pylist() for name, table in found.items()} if as_json else None
    common.emit(answer, as_json, "\n".join(lines) or "No output came from an old content.")


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="The list of the files on tape.")
    for command in (add, correct, retire, outdated):
        group.command()(command)
    app.add_typer(group, name="inventory", rich_help_panel=common.CAMPAIGNS)
