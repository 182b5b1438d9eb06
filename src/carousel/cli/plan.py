"""`carousel plan`: what a campaign would cost, before it is submitted."""

import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, JsonOption
from carousel.common.units import count, duration, parse_size, size
from carousel.config import LibraryConfig
from carousel.errors import BadInput
from carousel.protocol.drive_kinds import DriveKind
from carousel.protocol.forecast import Forecast, Neighbour
from carousel.protocol.tape import MAIN, cartridges_text

OFFLINE = "With no cluster"
MAX_DRIVES = 10_000
LAST_DATE = datetime(9999, 1, 1, tzinfo=UTC).timestamp()


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.STUDY)(plan)


def _offline(help: str, metavar: str, default: str = "", **limits: Any) -> Any:
    return typer.Option(
        help=help, metavar=metavar, show_default=default or False, rich_help_panel=OFFLINE, **limits
    )


def plan(
    campaign: Annotated[Path, typer.Argument(help="The campaign's TOML file.")],
    skip_unknown: Annotated[
        bool, typer.Option("--skip-unknown", help="Leave out inputs that are not on tape.")
    ] = False,
    inventory: Annotated[
        Path | None, _offline("Plan against this inventory, not a cluster.", "FILE")
    ] = None,
    beside: Annotated[
        list[Path] | None, _offline("A campaign that starts with it. Repeat for more.", "TOML")
    ] = None,
    drives: Annotated[
        int | None, _offline("How many drives.", "N", "4", min=1, max=MAX_DRIVES)
    ] = None,
    drive: Annotated[DriveKind | None, _offline("Their kind, such as LTO-9.", "KIND")] = None,
    drive_speed: Annotated[str | None, _offline("Bytes a second.", "SIZE", "292MB")] = None,
    serpentine: Annotated[
        tuple[int, str] | None,
        _offline("Such as `112 6TB`: a cartridge's wraps and size.", "WRAPS SIZE", "linear tape"),
    ] = None,
    buffer: Annotated[
        str | None, _offline("The buffer's cap.", "SIZE", "the archive's size")
    ] = None,
    slots: Annotated[int | None, _offline("How many tasks at once.", "N", "enough", min=1)] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Say what a campaign would read, the buffer it needs, when it would end, and whom it delays.

    Nothing is submitted. Exits with 1 if it would be refused, or would miss its deadline.
    """
    from carousel.inputs.campaign import read

    if inventory:
        usual = LibraryConfig()
        speed = _positive(drive_speed) if drive_speed else usual.drive_bytes_per_s
        keys = {"drives": drives or usual.drives, "drive": drive, "drive_bytes_per_s": speed}
        if serpentine:
            keys |= {"wraps": serpentine[0], "cartridge_bytes": _positive(serpentine[1])}
        try:
            library = msgspec.convert(keys, LibraryConfig)
        except msgspec.ValidationError:
            raise BadInput("--serpentine takes a multiple of 4 wraps, such as 112 or 208") from None
        buffer_bytes = _positive(buffer) if buffer else None
        paths = [*(beside or []), campaign]
        answer = _from_files(inventory, paths, skip_unknown, library, buffer_bytes, slots or 0)
    elif beside or drives or drive or drive_speed or serpentine or buffer or slots:
        raise BadInput(
            "a cluster knows its own drives, buffer, slots and campaigns: add --inventory"
        )
    else:
        spec, selection = read(campaign)
        with common.connect(cluster) as client:
            answer = client.plan(spec, selection, Forecast, skip_unknown)
    common.emit(answer, as_json, describe(answer))
    if answer.refusal or _late_s(answer) > 0:
        raise typer.Exit(common.Exit.FAILED)


def _positive(text: str) -> int:
    if not 0 < (size_bytes := parse_size(text, bare=False)) < 2**62:
        raise BadInput(f"{text!r} must be more than nothing, and less than 4 EiB")
    return size_bytes


def _from_files(
    path: Path,
    campaigns: list[Path],
    skip_unknown: bool,
    library: LibraryConfig,
    buffer_bytes: int | None,
    slots: int,
) -> Forecast:
    """The last of `campaigns` is the new one. All pools are taken to be one."""
    import dataclasses

    from msgspec.structs import replace

    from carousel.core.catalog.bulk import FileBatch, TaskBatch
    from carousel.core.catalog.datasets import Datasets
    from carousel.core.forecast import step_proposal
    from carousel.core.forecast.proposal import forecast, of_files
    from carousel.core.steps import raw
    from carousel.inputs import campaign, comparison, inventory, resolve
    from carousel.inputs.archive import Archive
    from carousel.inputs.unplaced import Shape
    from carousel.tape.simulator.machine import timing_of

    read = [campaign.read(toml) for toml in campaigns]
    table = comparison.placed(inventory.read(path), Shape({MAIN: library}))
    files, archive = FileBatch(table), Archive.of(table)
    picture = of_files(time.time(), files, timing_of(library), library.drives, buffer_bytes, slots)
    supplies: dict[str, step_proposal.Supply] = {}
    on_tape, datasets = dict[str, TaskBatch](), Datasets()
    datasets.extend(files.datasets)
    for place, (spec, selection) in enumerate(read, 1):
        spec, last = replace(spec, pools=[]), place == len(read)
        if picture.site.named(spec.name):
            raise BadInput(f"{spec.name} is named twice: give each campaign's file once")
        if (reading := spec.outputs_of) and reading.campaign not in supplies:
            raise BadInput(f"name the file of {reading.campaign} first, with --beside")
        if reading and not reading.with_raw:
            step = picture, spec, reading, supplies[reading.campaign]
            if last:
                return step_proposal.forecast(*step)
            work = step_proposal.work_of(*step)
            picture = dataclasses.replace(picture, site=picture.site.plus(work))
            supplies[spec.name] = step_proposal.Supply(spec.name, 0, work.tasks)
            continue
        if reading:
            if reading.campaign not in on_tape:
                raise raw.reads_no_tape(reading.campaign)
            listed = raw.task_list(on_tape[reading.campaign], reading, datasets)
        else:
            resolved = resolve.resolve_parts(iter([selection]), archive, skip_unknown)
            if len(resolved.unknown) and not skip_unknown:
                raise BadInput(resolve.describe_unknown(resolved.unknown))
            listed = resolved.tasks
        tasks = on_tape[spec.name] = TaskBatch(listed)
        if not last:
            picture = picture.with_campaign(spec, tasks)
            supplies[spec.name] = step_proposal.Supply(spec.name, 0, tasks.count)
    return forecast(picture, spec, tasks)


def _late_s(answer: Forecast) -> float:
    if answer.deadline is None or answer.finish_s is None:
        return 0
    return answer.at + answer.finish_s - answer.deadline


def _finish(answer: Forecast) -> str:
    if answer.finish_s is None:
        return f"never, since it would be refused: {answer.refusal}"
    date = datetime.fromtimestamp(min(answer.at + answer.finish_s, LAST_DATE), UTC)
    text = (
        f"in {duration(answer.finish_s)} ({date:%Y-%m-%d %H:%M} UTC), limited by the {answer.limit}"
    )
    if answer.waits_for:
        names = ", ".join(answer.waits_for)
        if answer.reads:
            return f"unknown while {names} cannot run. If that ended now: {text}"
        return (
            f"unknown while {names} cannot run, since shared files stay on disk for it. "
            f"If that ended now, or after `carousel suspend`: {text}"
        )
    if answer.unknown:
        text = f"unknown, since {answer.unknown}. At the earliest: {text}"
    elif answer.earliest_s is not None and answer.latest_s:
        text += f"; likely in {duration(answer.earliest_s)} to {duration(answer.latest_s)}"
    if answer.deadline is not None and (not answer.unknown or _late_s(answer) > 0):
        late_s = _late_s(answer)
        text += f"; {duration(abs(late_s))} {'PAST' if late_s > 0 else 'before'} its deadline"
        if late_s <= 0 < answer.at + (answer.latest_s or 0) - answer.deadline:
            text += ", which is too close to count on"
    return text


def _end_of(neighbour: Neighbour) -> str:
    return duration(neighbour.finish_s) + " or far more" * bool(neighbour.unknown)


def describe(answer: Forecast) -> str:
    facts = {
        "Tasks": f"{answer.tasks:,}",
        "Reads": f"{size(answer.input_bytes)} in {count(answer.files, 'file')}, "
        f"on {cartridges_text(answer.cartridges, answer.tranches)}",
        "Shares": f"{size(answer.shared_bytes)} of that with other campaigns",
        "Buffer": f"needs {size(answer.least_buffer_bytes)} at the least, and about "
        f"{size(answer.streaming_buffer_bytes)} to keep the drives streaming; "
        f"has {size(answer.buffer_bytes)}",
        "Finishes": _finish(answer),
    }
    if answer.reads:
        amount = f"{size(answer.input_bytes)} in " * bool(answer.input_bytes)
        reads = f"about {amount}{count(answer.files, 'file')} of {answer.reads}, and no tape"
        facts = {"Tasks": f"about {answer.tasks:,}", "Reads": reads, "Finishes": _finish(answer)}
    lines = [f"Plan for {answer.name}", *(f"  {label:<10}{text}" for label, text in facts.items())]
    lines += [f"  {'Assumes':<10}{text}" for text in answer.assumptions]
    if answer.neighbours:
        rows = [
            (n.name, size(n.shared_bytes), _end_of(n), duration(n.delay_s))
            for n in answer.neighbours
        ]
        ends = ">EARLIEST END IN" if answer.unknown else ">WOULD END IN"
        lines += ["", common.table(["CAMPAIGN", ">SHARED", ends, ">DELAYED BY"], rows)]
    return "\n".join(lines)
