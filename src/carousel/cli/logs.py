"""What a task's command has printed."""

from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, CampaignArgument, ClusterOption, JsonOption


def logs(
    campaign: CampaignArgument,
    task: Annotated[str, typer.Argument(help="The task's name.")],
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """The end of a running or failed task's log, or the log that a committed one has kept.

    Exits with 1 if there is none.
    """
    with common.connect(cluster) as client:
        log = client.task_log(campaign, task)
    if not as_json:
        common.warn(log.note)
    if as_json or log.text:
        common.emit(log, as_json, log.text.removesuffix("\n"))
    raise typer.Exit(common.Exit.FAILED if log.source == "none" else common.Exit.OK)


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.SEE)(logs)
