"""Operators' verbs. Each is recorded in the catalog, and safe to repeat."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Literal

import typer

from carousel.cli import common, settings
from carousel.cli.common import (
    DEFAULT_CLUSTER,
    CampaignArgument,
    ClusterOption,
    DryRunOption,
    JsonOption,
    UndoOption,
    YesOption,
)
from carousel.cli.dashes import TakesCommand
from carousel.cli.sending import send
from carousel.common import units
from carousel.errors import BadInput
from carousel.protocol import commands

TasksArgument = Annotated[
    list[str] | None, typer.Argument(help="The tasks' names.", show_default="the held ones")
]
TasksFileOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="Read the tasks' names here, one a line.")
]
ReasonOption = Annotated[str, typer.Option(help="Shown in `status`.")]
Argv = Annotated[
    list[str] | None, typer.Argument(metavar="-- COMMAND...", help="The new command's words.")
]
PriorityOption = Annotated[
    int | None, typer.Option(min=-1_000, max=1_000, help="Higher goes first.")
]
ScriptOption = Annotated[
    str | None, typer.Option(metavar="LINES", help="Or the new lines of Bash, as in `script`.")
]

CAMPAIGN_VERBS: dict[Literal["pause", "resume", "suspend", "cancel"], str] = {
    "pause": "Start no more of a campaign's tasks. It keeps its claims, and its staged files.",
    "resume": "Let a paused or suspended campaign go on.",
    "suspend": "Withdraw a campaign's claims until `resume`. What it had staged is read again.",
    "cancel": "End a campaign for good, and withdraw its claims. Committed outputs stay.",
}
TASK_VERBS: dict[Literal["retry", "abandon", "defer"], str] = {
    "retry": "Give held and deferred tasks their retries anew; by name, abandoned ones too. "
    "Refused deliveries are tried again.",
    "abandon": "Give tasks up, and withdraw their claims.",
    "defer": "Withdraw tasks' claims now, and run them in a later sweep.",
}
WITHDRAWING = ("suspend", "cancel", "abandon", "defer")

UrlOption = Annotated[
    str | None, typer.Option(metavar="URL", help="Deliver there, also what is still kept.")
]
PathOption = Annotated[
    str | None, typer.Option(metavar="TEMPLATE", help="Of each file at the destination.")
]
DropOption = Annotated[
    bool | None, typer.Option(help="Remove outputs from the nodes once delivered.")
]
RoutesOption = Annotated[
    Path | None, typer.Option(metavar="FILE", help="Take the routes of this campaign file.")
]
NoRoutesOption = Annotated[
    bool, typer.Option("--no-routes", help="Deliver all files to the destination itself.")
]
NoDestinationOption = Annotated[bool, typer.Option("--no-destination", help="Deliver no more.")]
UntilOption = Annotated[commands.Until | None, typer.Option(help="When an output is delivered.")]


def _task_names(tasks: list[str] | None, file: Path | None) -> list[str] | None:
    if file is None:
        return tasks or None
    try:
        lines = file.read_text("utf-8-sig").split("\n")
    except UnicodeDecodeError as error:
        raise BadInput(f"{file} is not UTF-8 text: {error}") from None
    # An empty file must not come to mean every held task.
    if not (names := [*(tasks or []), *filter(None, map(str.strip, lines))]):
        raise BadInput(f"{file} names no task")
    return names


def _campaign_verb(verb: Literal["pause", "resume", "suspend", "cancel"]) -> Callable[..., None]:
    def run(
        campaign: CampaignArgument,
        dry_run: DryRunOption = False,
        yes: YesOption = False,
        cluster: ClusterOption = DEFAULT_CLUSTER,
        as_json: JsonOption = False,
    ) -> None:
        command = commands.ChangeCampaign(campaign=campaign, verb=verb, dry_run=dry_run)
        send(cluster, command, as_json, ask=verb in WITHDRAWING and not yes)

    return run


def _task_verb(verb: Literal["retry", "abandon", "defer"]) -> Callable[..., None]:
    def run(
        campaign: CampaignArgument,
        tasks: TasksArgument = None,
        from_file: TasksFileOption = None,
        dry_run: DryRunOption = False,
        yes: YesOption = False,
        cluster: ClusterOption = DEFAULT_CLUSTER,
        as_json: JsonOption = False,
    ) -> None:
        names = _task_names(tasks, from_file)
        command = commands.ChangeTasks(campaign=campaign, verb=verb, tasks=names, dry_run=dry_run)
        send(cluster, command, as_json, ask=verb in WITHDRAWING and not yes)

    return run


def close(
    campaign: CampaignArgument,
    leave_out: Annotated[
        bool, typer.Option("--leave-out", help="Even if some matching files cannot be taken in.")
    ] = False,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Let an open campaign end: it takes in the files that were added so far, and no more."""
    command = commands.ChangeCampaign(
        campaign=campaign, verb="close", leave_out=leave_out, dry_run=dry_run
    )
    send(cluster, command, as_json)


def amend(
    campaign: CampaignArgument,
    command: Argv = None,
    script: ScriptOption = None,
    priority: PriorityOption = None,
    destination: UrlOption = None,
    destination_path: PathOption = None,
    drop: DropOption = None,
    until: UntilOption = None,
    routes: RoutesOption = None,
    no_routes: NoRoutesOption = False,
    no_destination: NoDestinationOption = False,
    time_limit: settings.TimeLimit = None,
    cores: settings.Cores = None,
    memory: settings.Memory = None,
    scratch: settings.Scratch = None,
    gpus: settings.Gpus = None,
    env: settings.Env = None,
    unset_env: settings.UnsetEnv = None,
    send_: settings.Send = None,
    unsend: settings.Unsend = None,
    container: settings.Container = None,
    require: settings.Require = None,
    pools: settings.Pools = None,
    retries: settings.Retries = None,
    max_running: settings.MaxRunning = None,
    files_per_task: settings.FilesPerTask = None,
    bytes_per_task: settings.BytesPerTask = None,
    optional_files: settings.OptionalFiles = None,
    final_exit_codes: settings.FinalCodes = None,
    temporary_exit_codes: settings.TemporaryCodes = None,
    may_fail: settings.MayFail = None,
    memory_growth: settings.MemoryGrowth = None,
    time_growth: settings.TimeGrowth = None,
    intermediate: settings.Intermediate = None,
    discard_unread: settings.DiscardUnread = None,
    keep_for: settings.KeepFor = None,
    keep_logs: settings.KeepLogs = None,
    trace_processes: settings.TraceProcesses = None,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Change a campaign's priority, settings or destination, or its command after a bad release.

    Example: `carousel amend reco -- reduce-2.1 {input} {output}`
    """
    delivery = commands.DestinationChange(
        url=_destination_url(destination), path=destination_path, drop=drop, until=until,
        routes=_routes(routes, no_routes), remove=no_destination,
    )  # fmt: skip
    running = settings.change(
        (time_limit, memory, scratch, bytes_per_task), (env, unset_env), (send_, unsend), pools,
        (final_exit_codes, temporary_exit_codes, may_fail), cores=cores, retries=retries,
        intermediate=intermediate, memory_growth=memory_growth, time_growth=time_growth,
        keep_logs=keep_logs, trace_processes=trace_processes, discard_unread=discard_unread,
        max_running=max_running, container=container, gpus=gpus, files_per_task=files_per_task,
        optional_files=optional_files or [], keep_for=keep_for, require=require,
    )  # fmt: skip
    change = commands.Amend(
        campaign=campaign, priority=priority, command=_checked(command, script), settings=running,
        destination=None if delivery == commands.DestinationChange() else delivery, dry_run=dry_run,
    )  # fmt: skip
    if change == commands.Amend(campaign=campaign, dry_run=dry_run):
        raise BadInput("give --priority, a setting, or a new command after --")
    send(cluster, change, as_json, ask=bool(intermediate or discard_unread) and not yes)


def _routes(file: Path | None, none: bool) -> tuple[commands.Route, ...] | None:
    if not file:
        return () if none else None
    if none:
        raise BadInput("give --routes or --no-routes, not both")
    from carousel.inputs.campaign import read_routes

    return read_routes(file)


def _destination_url(text: str | None) -> str | None:
    if text == "":
        raise BadInput("--destination is empty: to deliver no more, give --no-destination")
    return text if text is None or "://" in text else str(Path(text).expanduser().resolve())


def _checked(command: list[str] | None, script: str | None) -> list[str] | None:
    from carousel.protocol import shell

    if script is not None:
        if command:
            raise BadInput("give either --script or a command after --")
        command = [shell.SCRIPT, script]
    return command or None


def redo(
    campaign: CampaignArgument,
    name: Annotated[str, typer.Option(help="A name for the linked campaign.")],
    command: Argv = None,
    script: ScriptOption = None,
    revision: Annotated[
        int | None, typer.Option(min=1, help="The outputs that this revision made.")
    ] = None,
    task: Annotated[list[str] | None, typer.Option(help="Or this task's; repeatable.")] = None,
    from_file: TasksFileOption = None,
    doubtful: Annotated[
        bool, typer.Option("--doubtful", help="Or those that an alarm says may be cut off.")
    ] = False,
    missing_inputs: Annotated[
        bool, typer.Option("--missing-inputs", help="Or, for a step, the inputs that are gone.")
    ] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Supersede outputs of a bad release, and run their tasks again. Shows the cost in tape first.

    Without a new command, it uses the campaign's current one.
    """
    names = _task_names(task, from_file)
    if (revision is not None) + (names is not None) + doubtful + missing_inputs != 1:
        raise BadInput("say which outputs are bad: either --revision, or --task or --from-file")
    change = commands.Redo(
        campaign=campaign,
        name=name,
        revision=revision,
        tasks=names,
        doubtful=doubtful,
        missing_inputs=missing_inputs,
        command=_checked(command, script),
        dry_run=dry_run,
    )
    send(cluster, change, as_json, ask=not yes)


def collect(
    campaign: CampaignArgument,
    unreplaced: Annotated[
        bool, typer.Option("--unreplaced", help="Also those with no delivered successor.")
    ] = False,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Remove superseded outputs from the destination, if their paths have {output_id}."""
    change = commands.Collect(campaign=campaign, unreplaced=unreplaced, dry_run=dry_run)
    send(cluster, change, as_json, ask=not yes)


def limit(
    drives: Annotated[int | None, typer.Option(min=0, help="Use at most this many.")] = None,
    buffer: Annotated[
        str | None, typer.Option(metavar="SIZE", help="Shrink to this, as files are released.")
    ] = None,
    lift: Annotated[bool, typer.Option("--lift", help="Remove those two limits.")] = False,
    yield_after: Annotated[
        str | None,
        typer.Option(
            metavar="TIME",
            help="A campaign that holds others up for so long gives up claims; or `none`.",
        ),
    ] = None,
    keep_for: settings.KeepFor = None,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Lend drives, or shrink the buffer, while campaigns run. With no option, show the limits."""
    buffer_bytes = None if buffer is None else units.parse_size(buffer)
    after: float | Literal["none"] | None = None
    if yield_after is not None:
        after = "none" if yield_after == "none" else units.parse_duration(yield_after, bare=False)
    command = commands.Limit(
        drives=drives,
        buffer_bytes=buffer_bytes,
        lift=lift,
        yield_after_s=after,
        keep_for=keep_for,
        dry_run=dry_run,
    )
    send(cluster, command, as_json)


def hold(
    cartridge: Annotated[str, typer.Argument(help="Its label.")],
    reason: ReasonOption = "",
    undo: UndoOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Keep a cartridge out of the drives. Tasks that need it wait."""
    command = commands.HoldCartridge(cartridge=cartridge, held=not undo, reason=reason)
    send(cluster, command, as_json)


def drain(
    host: Annotated[str, typer.Argument(help="The workers' host, as `failures` names it.")],
    reason: ReasonOption = "",
    undo: UndoOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Give a host's workers no new task. For a storage node, see `node drain`."""
    send(cluster, commands.DrainWorker(host=host, drained=not undo, reason=reason), as_json)


def register(app: typer.Typer) -> None:
    for verb, text in CAMPAIGN_VERBS.items():
        app.command(verb, help=text, rich_help_panel=common.STEER)(_campaign_verb(verb))
    for task_verb, text in TASK_VERBS.items():
        app.command(task_verb, help=text, rich_help_panel=common.STEER)(_task_verb(task_verb))
    for command in (close, amend, redo, collect, limit, hold, drain):
        kind = TakesCommand if command in (amend, redo) else None
        app.command(cls=kind, rich_help_panel=common.STEER)(command)
