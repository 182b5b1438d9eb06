"""Questions about a running cluster. None changes anything."""

from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from carousel.cli import common, views
from carousel.cli.common import DEFAULT_CLUSTER, CampaignArgument, ClusterOption, JsonOption
from carousel.errors import BadInput
from carousel.protocol.status import (
    MAX_PAGE_CAMPAIGNS,
    PAGE_CAMPAIGNS,
    CampaignQuery,
    CampaignStatus,
)

if TYPE_CHECKING:
    from carousel.client import Client

HELD_ROWS = 10

SomeCampaign = Annotated[str | None, typer.Argument(help="Only this campaign.", show_default="all")]


def status(
    campaign: SomeCampaign = None,
    everything: Annotated[
        bool, typer.Option("--all", help="Every campaign, queued cartridge and storage node.")
    ] = False,
    search: Annotated[
        str,
        typer.Option(metavar="TEXT", help="Only names that have this in them, or match this glob."),
    ] = "",
    state: Annotated[
        str | None, typer.Option(help="Only those in this state, or `unfinished`, or `ended`.")
    ] = None,
    owner: Annotated[str | None, typer.Option(help="Only this owner's.")] = None,
    group: Annotated[str | None, typer.Option(help="Only this group's.")] = None,
    sort: Annotated[
        str | None,
        typer.Option(
            help="oldest, newest, name, size, priority, progress or failures.",
            show_default="urgent",
        ),
    ] = None,
    page: Annotated[int | None, typer.Option(min=1, help="Which page of campaigns.")] = None,
    limit: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=MAX_PAGE_CAMPAIGNS,
            help="Campaigns on a page.",
            show_default=str(PAGE_CAMPAIGNS),
        ),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Each campaign's progress, rate and finish; the buffer, the drives, slots and nodes."""
    rows = PAGE_CAMPAIGNS if limit is None else limit
    keys = {"search": search, "state": state, "owner": owner, "group": group}
    keys |= {"sort": sort or "urgent"}
    try:
        query = msgspec.convert(
            keys | {"offset": ((page or 1) - 1) * rows, "limit": rows}, CampaignQuery
        )
    except msgspec.ValidationError as error:
        raise BadInput(str(error).replace(" - at `$.", " for `--")) from None
    paged = page is not None or limit is not None
    if campaign is not None and (paged or query != CampaignQuery()):
        raise BadInput("give a campaign's name, or options that choose campaigns, but not both")
    if everything and paged:
        raise BadInput("--all shows every page: leave out --page and --limit")
    with common.connect(cluster) as client:
        if campaign is None:
            now = client.status(query)
            if (everything or as_json) and not paged and now.campaigns_matching > rows:
                now.campaigns = client.campaigns(query)
            common.emit(now, as_json, views.status(now, everything, query))
            _warn_of_local_edits(client)
        else:
            one, detail = client.campaign(campaign), client.detail(campaign)
            common.emit(
                common.fields(one) | {"detail": detail}, as_json, views.campaign(one, detail)
            )


def _warn_of_local_edits(client: "Client") -> None:
    """In the folder where `init` ran, name the edits of cluster.toml that the nodes lack."""
    from carousel.net import node_reports, security

    if security.authority_files(client.site, security.AUTHORITY).key.exists():
        reports, capacity = client.node_reports(), client.capacity()
        for edit in node_reports.unsent_edits(client.site.cluster, reports, capacity):
            common.warn(f"The cluster.toml in {client.site.folder} {edit}.")


def why(
    campaign: CampaignArgument,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """What limits a campaign now, and the command that would help."""
    with common.connect(cluster) as client:
        now = client.campaign(campaign)
    common.emit(now.why, as_json, views.why(now))


def story(
    subject: Annotated[
        str, typer.Argument(metavar="FILE|CAMPAIGN", help="A file's name on tape, or a campaign.")
    ],
    task: Annotated[str | None, typer.Argument(help="After a campaign: one of its tasks.")] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """One file's history, with who claims it; or one task's."""
    with common.connect(cluster) as client:
        if task is None and subject in [
            c.name for c in client.campaigns(CampaignQuery(search=subject[:255]))
        ]:
            raise BadInput(f"name a task of {subject} too, or try `carousel status {subject}`")
        told = client.file_story(subject) if task is None else client.task_story(subject, task)
    common.emit(told, as_json, views.story(told))


def failures(
    campaign: SomeCampaign = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Failures by cause, host and cartridge, with the ends of their logs."""
    with common.connect(cluster) as client:
        held = ""
        if campaign is None:
            names = [c.name for c in client.campaigns() if c.failures or c.unreadable]
        else:
            names = [(now := client.campaign(campaign)).name]
            held = _held_tasks(client, now) if now.held and not (as_json or now.ended) else ""
        groups = {name: client.failures(name) for name in names}
    parts = [*(views.failures(name, found) for name, found in groups.items()), held]
    text = "\n\n".join(filter(None, parts))
    common.emit(groups, as_json, text or "No campaign has had a failure.")


def _held_tasks(client: "Client", now: CampaignStatus) -> str:
    import pyarrow.compute as pc

    if now.tasks > common.MAX_SEARCHED_TASKS:
        return views.held_tasks(now, [])
    held = client.manifest(now.name, part="left").filter(pc.field("state") == "held")
    return views.held_tasks(now, held.select(["task", "inputs"])[:HELD_ROWS].to_pylist())


def audit(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Compare the catalog with the storage nodes' disks. Exits with 1 if they disagree."""
    with common.connect(cluster) as client:
        found = client.audit()
    common.emit(found, as_json, views.audit(found))
    raise typer.Exit(common.Exit.FAILED if found.problems else common.Exit.OK)


def counters(
    campaign: CampaignArgument,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Sum what a campaign's tasks wrote to `$CAROUSEL_COUNTERS`, over the outputs that stand."""
    with common.connect(cluster) as client:
        found = client.counters(campaign)
        lines = [views.counters(found) or f"No output of {campaign} has counters."]
        if found.withheld:
            lines += ["INCOMPLETE: the sums lack these.", *views.flawed(client.campaign(campaign))]
    common.emit(found, as_json, "\n".join(lines))
    if found.withheld:
        raise typer.Exit(common.Exit.INCOMPLETE)


def register(app: typer.Typer) -> None:
    for command in (status, why, story, failures, counters, audit):
        app.command(rich_help_panel=common.SEE)(command)
