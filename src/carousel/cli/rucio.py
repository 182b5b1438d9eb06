"""`register`, which enters a campaign's delivered files in Rucio."""

from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, CampaignArgument, ClusterOption, Exit, JsonOption
from carousel.common import units
from carousel.errors import CarouselError

if TYPE_CHECKING:
    from carousel.client.registration import Registered


def register_outputs(
    campaign: CampaignArgument,
    rse: Annotated[str, typer.Option(metavar="NAME", help="Rucio's name for the destination.")],
    dataset: Annotated[
        str, typer.Option(metavar="SCOPE:NAME", help="With {dataset}, one for each of ours.")
    ],
    events: Annotated[
        str | None, typer.Option(metavar="COUNTER", help="It gives each file's events.")
    ] = None,
    files: Annotated[
        list[str] | None, typer.Option(metavar="PATTERN", help="Only these files of each output.")
    ] = None,
    under: Annotated[str, typer.Option(metavar="URL", help="Only the files at this route.")] = "",
    parents: Annotated[
        bool, typer.Option(help="Give each file the names of those on tape that it stems from.")
    ] = True,
    once: Annotated[bool, typer.Option("--once", help="Catch up, and exit.")] = False,
    every: Annotated[str, typer.Option(metavar="DURATION", help="Between two looks.")] = "1m",
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Keep Rucio's datasets in line with a campaign's deliveries, and close them at its end.

    Safe to kill and to repeat. Exits with 7 if the campaign has ended, and some task has no
    delivered output that stands.
    """
    from carousel.client.registration import Registration

    every_s, told = units.parse_duration(every), [""]

    def watch(news: "Registered | CarouselError") -> None:
        text = f"{news}; trying again" if isinstance(news, CarouselError) else _summary(news)
        if text != told[0]:
            common.warn(text)
        told[0] = text

    with common.connect(cluster) as client:
        job = Registration(client, campaign, rse, dataset, events, files or (), under, parents)
        if once:
            job.once()
        else:
            job.follow(every_s, watch)
    state = "closed" if job.done.ending == "complete" else "left open"
    if job.done.ending == "incomplete" and job.done.lacking:
        state += (
            f", since there is no valid delivered output of {units.count(job.done.lacking, 'task')}"
        )
    common.emit(job.done, as_json, f"{_summary(job.done)}. The datasets are {state}.")
    if job.done.ending == "incomplete":
        raise typer.Exit(Exit.INCOMPLETE)
    raise typer.Exit(Exit.FAILED if job.done.at_old_paths else Exit.OK)


def _summary(done: "Registered") -> str:
    words = (
        f"Rucio has {units.count(sum(done.datasets.values()), 'file')} in "
        f"{units.count(len(done.datasets), 'dataset')}: {done.added:,} added, "
        f"{done.detached:,} detached, {done.removed:,} removed"
    )
    if stale := sum(done.at_old_paths.values()):
        words += (
            f". It lists {units.count(stale, 'file')} at their old paths, since it cannot move a "
            "replica: do not remove the earlier destination"
        )
    if gone := sum(done.gone.values()):
        words += (
            f". It has deleted or lost {units.count(gone, 'file')} at this RSE, which are not "
            "entered again: `redo` the tasks of any that it has nowhere else"
        )
    return words


def register(app: typer.Typer) -> None:
    app.command("register", rich_help_panel=common.CAMPAIGNS)(register_outputs)
