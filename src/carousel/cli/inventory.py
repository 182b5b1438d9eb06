"""`carousel inventory`: the list of the files on tape."""

import shlex
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption, YesOption
from carousel.common import files, units
from carousel.errors import BadInput, CarouselError, Conflict, Forbidden
from carousel.protocol.tape import MAIN

if TYPE_CHECKING:
    from carousel.client import Client
    from carousel.client.answers import Indexed
    from carousel.protocol.api import Scanned
    from carousel.protocol.commands import Outcome

SHOWN_ROWS = 20
DIFFERING_FILE = "differing.parquet"  # in the cluster's folder
# Columns that only --json and --to give.
UNSHOWN = ("position", "adler32", "second_cartridge", "second_position", "position_estimated")
SPREAD = ("cartridges", "datasets")  # two rows may count the same one

ListingArgument = Annotated[
    Path, typer.Argument(help="CSV, Parquet, CTA's JSON listing, or a folder of them.")
]
LIBRARY = typer.Option(metavar="NAME", help="The library of the rows that name none.")
PathsOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="For CTA: the path of each disk id.")
]


def add(
    inventory: ListingArgument,
    paths: PathsOption = None,
    unchanged: Annotated[
        bool,
        typer.Option(
            "--unchanged", help="Your word that known files with no checksum have the same content."
        ),
    ] = False,
    library: Annotated[str, LIBRARY] = MAIN,
    second_copies: Annotated[
        bool, typer.Option("--second-copies", help="Known files keep their first copies.")
    ] = False,
    zstash: Annotated[
        bool, typer.Option("--zstash", help="The file is zstash's index.db: index its members.")
    ] = False,
    under: Annotated[str | None, common.option("FOLDER", "For --zstash: its tars' folder.")] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Tell the cluster which files are on tape, and where. Known files at new places have moved."""
    if zstash != (under is not None):
        raise BadInput("--zstash and --under go together: name the tars' folder in the inventory")
    with common.connect(cluster) as client:
        if under is not None:
            return _show_indexed(client.add_zstash(inventory, under), as_json)
        outcome = client.add_inventory(inventory, paths, unchanged, library, second_copies)
    common.emit(outcome, as_json, outcome.message)


def index(
    patterns: Annotated[
        list[str] | None, typer.Argument(help="Names or patterns of tar and zip files.")
    ] = None,
    resume: Annotated[str, common.option("CAMPAIGN", "Go on with an earlier run.", False)] = "",
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Read bundles once, on the workers, so that their members can be named."""
    with common.connect(cluster) as client:
        _show_indexed(client.index_bundles(patterns or (), resume), as_json)


def _show_indexed(found: "Indexed", as_json: bool) -> None:
    lines = [
        f"Indexed {units.count(found.members, 'member')} of {units.count(found.bundles, 'bundle')}."
    ]
    if found.left_out:
        left = units.count(found.left_out, "member")
        lines.append(f"LEFT OUT: {left} with `..` in its name, or a name that is no plain text.")
    if found.failed:
        lines.append(
            "\n  ".join([f"NOT INDEXED: {units.count(found.failed, 'bundle')}.", *found.problems])
        )
    common.emit(found, as_json, "\n".join(lines))
    if found.failed or found.left_out:
        raise typer.Exit(common.Exit.INCOMPLETE)


def scan(
    url: Annotated[
        str, typer.Argument(help="A folder in a library: davs://, root://, s3:// or a local path.")
    ],
    dataset: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="For the new files.", show_default="each one's folder"),
    ] = None,
    to: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Add nothing, and write a .csv or .parquet listing."),
    ] = None,
    second_copies: Annotated[
        bool,
        typer.Option(
            "--second-copies",
            help="Your word that a file with the name and size of another library's is its copy.",
        ),
    ] = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """List a site or a folder, and add the files that are new. It needs no positions.

    Exits with 1 if some folder could not be listed.
    """
    from carousel.cli.progress import LINE_EVERY_S

    due_s = time.monotonic() + LINE_EVERY_S

    def progress(found: int) -> None:
        nonlocal due_s
        if time.monotonic() >= due_s:
            due_s = time.monotonic() + LINE_EVERY_S
            common.warn(f"{units.count(found, 'file')} so far")

    with common.connect(cluster) as client:
        done = client.scan_inventory(url, dataset, to, progress, second_copies)
    for name, why in list(done.skipped.items())[:SHOWN_ROWS]:
        common.warn(f"Skipped {name}: {why}")
    if done.skipped_count > SHOWN_ROWS:
        common.warn(f"Skipped {done.skipped_count - SHOWN_ROWS:,} more; see --json.")
    if done.differing:
        _tell_of_differing(done, cluster / DIFFERING_FILE)
    if done.unproven:
        common.warn(
            f"Left out {units.count(done.unproven, 'file')} with the name and size of another "
            "library's, and no checksum. If the content is the same, scan with --second-copies."
        )
    if done.namesakes:
        common.warn(
            f"Left out {units.count(done.namesakes, 'file')} with the name of another library's, "
            "but not its size or checksum."
        )
    common.emit(done, as_json, done.message)
    if done.unlisted_folders:
        common.warn(f"{units.count(done.unlisted_folders, 'folder')} could not be listed.")
        raise typer.Exit(common.Exit.FAILED)


def _tell_of_differing(done: "Scanned", path: Path) -> None:
    import polars as pl

    with files.replacing(path) as file:
        pl.DataFrame(done.differing, ["file", "size", "adler32"], orient="row").write_parquet(file)
    common.warn(
        f"Left as they were, though their size or checksum has changed: "
        f"{units.count(done.differing_count, 'known file')}, such as {done.differing[0][0]}. "
        f"To take the new content of {len(done.differing):,}: "
        f"carousel inventory correct {shlex.quote(str(path))}"
    )


def correct(
    inventory: ListingArgument,
    paths: PathsOption = None,
    library: Annotated[str | None, LIBRARY] = None,
    rewritten: Annotated[
        bool,
        typer.Option(
            "--rewritten", help="Each listed file was written anew, even if its row is unchanged."
        ),
    ] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Replace entries that were wrong, or whose files were written anew.

    Their staged copies are dropped, and the unfinished tasks that read them start again.
    """
    with common.connect(cluster) as client:
        call = partial(
            client.correct_inventory, inventory, paths, library=library, rewritten=rewritten
        )
        _after_asking(call, dry_run, yes, as_json)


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


def list_(
    datasets: Annotated[
        list[str] | None, typer.Argument(help="Names or patterns of datasets.", show_default="all")
    ] = None,
    file: Annotated[
        list[str] | None, typer.Option(metavar="PATTERN", help="Only these files; repeatable.")
    ] = None,
    cartridge: Annotated[
        list[str] | None, typer.Option(metavar="PATTERN", help="Only those on these; repeatable.")
    ] = None,
    by: Annotated[
        Literal["dataset", "cartridge", "file"], typer.Option(help="What each row is.")
    ] = "dataset",
    campaign: Annotated[
        str | None, typer.Option(metavar="NAME", help="Show how far it has covered them.")
    ] = None,
    uncovered: Annotated[
        bool, typer.Option("--uncovered", help="Only files that it lacks, or has given up.")
    ] = False,
    retired: Annotated[bool, typer.Option("--retired", help="The retired files instead.")] = False,
    limit: Annotated[int, typer.Option(min=1, help="The most rows to print.")] = 100,
    to: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="Write every row: .csv, .parquet, or .txt for the files' names."
        ),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Show what is on tape, and what a campaign has not covered."""
    from carousel.protocol.api import InventoryQuery

    query = InventoryQuery(
        by="file" if to and to.suffix.lower() == ".txt" else by,
        datasets=datasets or [],
        files=file or [],
        cartridges=cartridge or [],
        campaign=campaign,
        uncovered=uncovered,
        retired=retired,
        limit=None if to else limit + 1,
    )
    with common.connect(cluster) as client:
        if to:
            count = client.save_inventory(to, query)
            text = f"{to} has {units.count(count, query.by)}."
            common.emit({"file": to, "rows": count}, as_json, text)
            return
        rows = client.inventory(query).to_pylist()
    if len(rows) > limit:
        common.warn(f"Only the first {limit:,} rows are shown; --to FILE writes them all.")
    common.emit(rows[:limit], as_json, _rows(rows[:limit]) if rows else "There is no such file.")


def _rows(rows: list[dict[str, Any]]) -> str:
    columns = [name for name in rows[0] if name not in UNSHOWN]
    numeric = [name for name in columns if isinstance(rows[0][name], int)]
    header = [">" * (name in numeric) + name.upper().replace("_", " ") for name in columns]
    if "files" in columns and len(rows) > 1:
        sums = {name: sum(row[name] for row in rows) for name in numeric if name not in SPREAD}
        rows = [*rows, dict.fromkeys(columns, "") | sums | {columns[0]: "(these together)"}]
    cells = [row | {"size": units.size(row["size"])} for row in rows]
    for row in cells:
        if row.get("cartridges") == 0:
            row["cartridges"] = "unknown"
    return common.table(header, ([row[name] for name in columns] for row in cells))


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
    accept: Annotated[
        bool,
        typer.Option("--accept", help="Keep these outputs: end their alarm, and let `wait` pass."),
    ] = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """List the outputs that were made from a file before it changed or was retired."""
    if tasks_to and not campaign:
        raise BadInput("--tasks-to needs a campaign's name")
    with common.connect(cluster) as client:
        every = [] if campaign else client.campaigns()
        names = [campaign] if campaign else [row.name for row in every if not row.redoes]
        found = {name: table for name in names if len(table := client.outdated(name))}
        if accept:
            _accept_outdated(client, list(found))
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
    if found and not accept:
        lines.append(
            "To make them again, first run any `carousel inventory correct` that a scan has "
            "printed. Then run `carousel inventory outdated CAMPAIGN --tasks-to FILE` and "
            "`carousel redo CAMPAIGN --from-file FILE --name NEW`. A step would make the same "
            "outputs again, so for a step, CAMPAIGN is the one that `carousel why STEP` names. "
            "To keep them, add --accept."
        )
    answer = {name: table.to_pylist() for name, table in found.items()} if as_json else None
    common.emit(answer, as_json, "\n".join(lines) or "No output came from an old content.")


def _accept_outdated(client: "Client", names: list[str]) -> None:
    """Accept for each campaign that allows it, and then raise the first refusal."""
    from carousel.protocol.commands import ChangeCampaign

    refusals: list[CarouselError] = []
    for name in names:  # a parent comes before its steps
        try:
            outcome = client.command(ChangeCampaign(campaign=name, verb="accept_outdated"))
            common.warn(outcome.message)
        except (Conflict, Forbidden) as refusal:
            refusals.append(refusal)
    if refusals:
        raise refusals[0]


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="The list of the files on tape.")
    group.command("list")(list_)
    for command in (add, scan, index, correct, retire, outdated):
        group.command()(command)
    app.add_typer(group, name="inventory", rich_help_panel=common.CAMPAIGNS)
