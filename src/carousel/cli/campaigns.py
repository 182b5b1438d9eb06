"""From an inventory and a campaign file to outputs in a folder."""

import contextlib
import signal
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from carousel.cli import common, trials, views
from carousel.cli.common import DEFAULT_CLUSTER, CampaignArgument, ClusterOption, Exit, JsonOption
from carousel.common import units
from carousel.errors import BadInput
from carousel.protocol.commands import Outcome

if TYPE_CHECKING:
    from carousel.client import Client
    from carousel.client.answers import Books, Fetched
    from carousel.protocol.status import CampaignStatus

DeleteOption = Annotated[
    bool,
    typer.Option("--delete", help="Remove them from the nodes for good; after --fetch, if given."),
]
ManifestOption = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="Write every task, with checksums: .csv or .parquet."),
]
SinceOption = Annotated[
    str | None,
    typer.Option(metavar="CURSOR", help="Write what was delivered since, to a .jsonl manifest."),
]
LinkOption = Annotated[
    Path | None,
    typer.Option(metavar="DIR", help="Make links here to the delivered files that stand."),
]
PathOption = Annotated[
    str,
    typer.Option(
        metavar="TEMPLATE",
        help="Of each fetched or linked file: {campaign} {task} {file} {attempt} {revision} "
        "{output_id} {input_dir} {input_name} {input_stem}.",
    ),
]
UnreplacedOption = Annotated[
    bool,
    typer.Option(
        "--unreplaced", help="Fetch the last superseded output of each task with no valid one."
    ),
]
SupersededOption = Annotated[
    bool, typer.Option("--superseded", help="Delete only those that a redo has superseded.")
]
UncheckedOption = Annotated[
    bool, typer.Option("--unchecked", help="Delete them even if their delivered files are gone.")
]


def submit(
    campaigns: Annotated[list[Path], typer.Argument(help="Each campaign's TOML file.")],
    skip_unknown: Annotated[
        bool,
        typer.Option("--skip-unknown", help="Leave out, on the record, inputs not on tape."),
    ] = False,
    unknown_to: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="Where to list unknown inputs.", show_default="NAME.unknown.txt"
        ),
    ] = None,
    sample: Annotated[
        int | None,
        typer.Option(min=1, metavar="N", help="Only try N tasks, now, and report their cost."),
    ] = None,
    first: Annotated[
        str | None,
        typer.Option(
            metavar="PART",
            help="Run 1%, or 200 tasks, through all steps, report, and await approval.",
        ),
    ] = None,
    wait: Annotated[bool, typer.Option("--wait", help="Then go on as `wait` does.")] = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Submit campaigns. Safe to repeat: the same file a second time changes nothing.

    Several are accepted all or none, and start together, so that they share every read from tape.
    """
    several = len(campaigns) > 1
    if several and (sample or unknown_to):
        raise BadInput("--sample and --unknown-to take one campaign at a time")
    if sample and first is not None:
        raise BadInput("give either --sample or --first")
    lists = [unknown_to or Path(f"{each.stem}.unknown.txt") for each in campaigns]
    with common.connect(cluster) as client:
        if sample:
            accepted = [client.submit(campaigns[0], skip_unknown, sample, lists[0])]
        else:
            accepted = client.submit_together(campaigns, skip_unknown, lists, first)
        text = "\n".join(each.submitted.outcome.message for each in accepted)
        if not (sample or wait or first):
            answers = [
                {"name": each.name, "skipped": each.submitted.unknown}
                | common.fields(each.submitted.outcome)
                for each in accepted
            ]
            common.emit(answers if several else answers[0], as_json, text)
            return
        common.warn(text)
        if sample:
            _report_sample(client, accepted[0].name, as_json)
        elif first:
            trials.show(client, [each.name for each in accepted], True, as_json)
        else:
            _wait(client, [each.name for each in accepted], None, as_json)


def _report_sample(client: "Client", name: str, as_json: bool) -> None:
    from carousel.cli.progress import Bars
    from carousel.protocol.commands import ChangeCampaign

    with Bars() as bars:
        (trial,) = client.wait([name], watch=bars.campaigns, breaker_patience_s=0)
    failures = [group for group in client.failures(name) if group.by in ("input", "cause")]
    worked = 0 < trial.committed == trial.tasks
    if not (worked and trial.ended):
        # A trial must not keep its claims until somebody remembers it.
        client.command(ChangeCampaign(campaign=name, verb="cancel"))
    manifest, counters = client.manifest(name, inputs=False), client.counters(name)
    measures = "seconds", "cpu_seconds", "peak_memory_bytes"
    rows = {key: manifest[key].drop_null().to_pylist() for key in (*measures, "size")}
    answer = {"name": name, "tasks": trial.tasks, "committed": trial.committed}
    answer |= {key: rows[key] for key in measures}
    answer |= {"output_bytes": rows["size"], "counters": counters.sums, "failures": failures}
    parts = [views.sample(trial, rows), views.counters(counters), *map(views.failure, failures)]
    common.emit(answer, as_json, "\n\n".join(filter(None, parts)))
    raise typer.Exit(Exit.OK if worked else Exit.INCOMPLETE)


def wait(
    campaigns: Annotated[
        list[str] | None, typer.Argument(help="Their names.", show_default="all unfinished")
    ] = None,
    timeout: Annotated[
        str | None, typer.Option(metavar="DURATION", help="Stop waiting after this long.")
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Wait for campaigns to end, through any failover.

    Exits with 0 if every task has its output, delivered if there is a destination; 3 if only held
    tasks or refused deliveries are left, or every task has been failing for 30 s; 6 after the
    timeout; and 7 if tasks were given up, outputs were lost, or an input has since changed.
    """
    timeout_s = None if timeout is None else units.parse_duration(timeout)
    with common.connect(cluster) as client:
        _wait(client, campaigns or [], timeout_s, as_json)


def _wait(client: "Client", names: list[str], timeout_s: float | None, as_json: bool) -> None:
    from carousel.cli.progress import Bars
    from carousel.client.answers import ending
    from carousel.errors import Unavailable

    latest: list[CampaignStatus] = []

    def watch(news: "list[CampaignStatus] | Unavailable") -> None:
        bars.campaigns(news)
        if not isinstance(news, Unavailable):
            latest[:] = news

    try:
        with Bars() as bars:
            endings = set(map(ending, client.wait(names, timeout_s, watch)))
        code = Exit.INCOMPLETE if "incomplete" in endings else Exit.OK
        # None is for one whose tasks all keep failing.
        code = Exit.HELD if endings & {"held", None} else code
    except TimeoutError:
        fate = "; the campaigns go on" if latest else " before the cluster had answered"
        common.warn(f"The time ran out{fate}.")
        code = Exit.TIMED_OUT
    common.emit(latest, as_json, "\n".join(map(views.ending, latest)))
    raise typer.Exit(code)


def outputs(
    campaign: CampaignArgument,
    fetch: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Copy the outputs here, and verify them.")
    ] = None,
    link: LinkOption = None,
    path: PathOption = "{task}/{file}",
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace files that differ; remove superseded ones.")
    ] = False,
    manifest: ManifestOption = None,
    since: SinceOption = None,
    remainder: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Write the tasks with no output, as a task table."),
    ] = None,
    unreplaced: UnreplacedOption = False,
    delete: DeleteOption = False,
    superseded: SupersededOption = False,
    unchecked: UncheckedOption = False,
    yes: common.YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Show a campaign's books; write its manifest or remainder; fetch, link or delete outputs."""
    _check_options(fetch, link, delete, superseded, unreplaced)
    if unchecked and not delete:
        raise BadInput("--unchecked goes with --delete")
    if since is not None and not manifest:
        raise BadInput("--since goes with --manifest FILE.jsonl")
    if manifest and remainder and manifest.resolve() == remainder.resolve():
        raise BadInput("--manifest and --remainder name the same file")
    with common.connect(cluster) as client:
        doomed = (
            _agree_to_delete(client, campaign, superseded, bool(fetch), yes) if delete else None
        )
        books = client.books(campaign)
        answer: dict[str, Any] = {"books": books}
        lines = [views.books(campaign, books, _may_have_unreplaced(client, campaign, books))]
        lines += views.flawed(client.campaign(campaign))
        if manifest:
            lines.append(_save_manifest(client, campaign, manifest, since, answer))
        if remainder:
            count = client.save_remainder(campaign, remainder)
            left = units.count(count, "task")
            answer |= {"remainder": remainder, "remainder_tasks": count}
            advice = ": name it as [inputs] tasks"
            if client.campaign(campaign).reads:
                advice = f" at the head of the production{advice} of a new first campaign"
            lines.append(f"{remainder} has {left} left{advice * bool(count)}.")
        if fetch:
            how = path, overwrite, unreplaced
            answer["fetched"] = _fetch(client, campaign, fetch, *how, books.output_bytes)
            lines.append(views.fetched(answer["fetched"], fetch))
        if link:
            answer["linked"] = client.link(campaign, link, path)
            lines.append(views.linked(answer["linked"], link))
        if doomed:
            fetched = answer.get("fetched")
            answer["deleted"] = _delete(client, campaign, superseded, unchecked, doomed, fetched)
            lines.append(answer["deleted"].message)
        if not (manifest or remainder or fetch or link or delete):
            lines.append("--manifest FILE lists them with checksums; --fetch DIR copies them here.")
    common.emit(answer, as_json, "\n".join(lines))
    results = [answer[it] for it in ("fetched", "linked") if it in answer]
    has_failed = any(it.failed > it.withheld for it in results)
    if books.lost or has_failed or (fetch and answer["fetched"].superseded):
        raise typer.Exit(Exit.FAILED)
    if any(it.withheld for it in results):
        raise typer.Exit(Exit.INCOMPLETE)


def _may_have_unreplaced(client: "Client", campaign: str, books: "Books") -> bool:
    if not (books.redone or books.superseded):
        return False
    if books.declared <= common.MAX_SEARCHED_TASKS:
        return len(client.manifest(campaign, inputs=False, part="unreplaced")) > 0
    # A step's dissolved tasks are not in its books.
    return books.committed + books.skipped < books.declared or bool(client.campaign(campaign).reads)


def _save_manifest(
    client: "Client", campaign: str, path: Path, since: str | None, answer: dict[str, Any]
) -> str:
    answer["manifest"] = path
    if since is None:
        client.save_manifest(campaign, path)
        return f"The manifest is in {path}."
    answer["cursor"] = client.save_deliveries(campaign, path, since)
    return f"The manifests' entries are in {path}. Read on with --since {answer['cursor']}."


def _check_options(
    fetch: Path | None, link: Path | None, delete: bool, superseded: bool, unreplaced: bool
) -> None:
    if superseded and not delete:
        raise BadInput("--superseded goes with --delete")
    if superseded and fetch:
        raise BadInput(
            "--fetch copies the valid outputs, and --superseded deletes the others: give them in "
            "two commands. `--fetch DIR --unreplaced` saves those that have no successor"
        )
    if unreplaced and (delete or not fetch):
        raise BadInput("--unreplaced goes with --fetch, and not with --delete")
    if link and (fetch or delete):
        raise BadInput("--link goes with neither --fetch nor --delete")


def _agree_to_delete(
    client: "Client", campaign: str, superseded: bool, fetching: bool, yes: bool
) -> Outcome:
    """This comes first, so that an output which commits during the fetch is not among them."""
    effect = client.delete_outputs(campaign, superseded, dry_run=True, keep_unreplaced=fetching)
    if effect.changed:
        common.confirm(f"If you go ahead: {effect.message.removeprefix('dry run: ')}.", yes)
    return effect


def _delete(
    client: "Client",
    campaign: str,
    superseded: bool,
    unchecked: bool,
    agreed: Outcome,
    fetched: "Fetched | None",
) -> Outcome:
    if not agreed.changed:
        return agreed
    if fetched and fetched.failed > fetched.dropped + fetched.deleted + fetched.withheld:
        return Outcome(changed=False, message="Nothing was deleted, since the fetch is not whole.")
    # A redo may have superseded more meanwhile, or outputs that were left out may stand again.
    at_most = agreed.tasks if superseded or agreed.unreplaced else None
    return client.delete_outputs(
        campaign,
        superseded,
        through=agreed.through,
        at_most=at_most,
        keep_unreplaced=fetched is not None,
        unchecked=unchecked,
    )


def _fetch(
    client: "Client",
    campaign: str,
    folder: Path,
    path: str,
    overwrite: bool,
    unreplaced: bool,
    total_bytes: int,
) -> "Fetched":
    from carousel.cli.progress import Bars

    def watch(so_far: "Fetched") -> None:
        note = f"{units.count(so_far.files, 'file')}, {units.size(so_far.bytes)}"
        bars.show(campaign, so_far.bytes, total_bytes, note)

    with Bars() as bars, _interrupted_by_term():
        return client.fetch(campaign, folder, path, overwrite, watch, unreplaced)


@contextlib.contextmanager
def _interrupted_by_term() -> Iterator[None]:
    """So that drafts are cleared away, as at Ctrl-C. Only the main thread can ask for that."""
    with contextlib.ExitStack() as stack:
        if threading.current_thread() is threading.main_thread():
            usual = signal.signal(signal.SIGTERM, signal.default_int_handler)
            stack.callback(signal.signal, signal.SIGTERM, usual)
        yield


def register(app: typer.Typer) -> None:
    for command in (submit, wait, outputs):
        app.command(rich_help_panel=common.CAMPAIGNS)(command)
