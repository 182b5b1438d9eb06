"""Hooks, by which people are told of alarms and of campaigns' ends."""

from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption
from carousel.cli.dashes import TakesCommand
from carousel.cli.sending import send
from carousel.protocol import commands
from carousel.protocol.commands import HookEvent

HookArgument = Annotated[str, typer.Argument(help="The hook's name.")]


def notify_add(
    name: HookArgument,
    program: Annotated[
        list[str] | None,
        typer.Argument(metavar="-- COMMAND...", help="Run on the leader, with JSON on its input."),
    ] = None,
    url: Annotated[str | None, typer.Option(help="Or POST the JSON to this webhook.")] = None,
    proxy: Annotated[
        str | None, typer.Option(metavar="URL", help="Reach the webhook through this HTTP proxy.")
    ] = None,
    campaign: Annotated[
        str | None, typer.Option(help="Only about this campaign.", show_default="everything")
    ] = None,
    only: Annotated[HookEvent | None, typer.Option(help="Only this kind of news.")] = None,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Be told when an alarm rises or clears, and when a campaign ends.

    Example: `carousel notify add shift -- mail -s carousel shift@example.org`
    """
    hook = commands.SetHook(
        name=name,
        url=url,
        proxy=proxy,
        program=program or None,
        campaign=campaign,
        on=[only] if only else ["alarms", "ends"],
        dry_run=dry_run,
    )
    send(cluster, hook, as_json)


def notify_remove(
    name: HookArgument,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Remove a hook, with the notices that it has yet to take."""
    send(cluster, commands.RemoveHook(name=name, dry_run=dry_run), as_json)


def notify_test(
    name: HookArgument, cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False
) -> None:
    """Send a hook a test notice. `notify list` says if it is not taken."""
    send(cluster, commands.TestHook(name=name), as_json)


def notify_list(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """The hooks, and what waits for each."""
    with common.connect(cluster) as client:
        hooks = client.hooks()
    rows = [
        [x.name, x.target, x.campaign or "(all)", ", ".join(x.on), x.waiting, x.trouble]
        for x in hooks
    ]
    text = common.table(["HOOK", "TO", "CAMPAIGN", "ON", ">WAITING", "TROUBLE"], rows)
    common.emit(hooks, as_json, text if rows else "There is no hook.")


def register(app: typer.Typer) -> None:
    notify = typer.Typer(no_args_is_help=True, help="Be told of alarms and of campaigns' ends.")
    notify.command("add", cls=TakesCommand)(notify_add)
    notify.command("list")(notify_list)
    notify.command("remove")(notify_remove)
    notify.command("test")(notify_test)
    app.add_typer(notify, name="notify", rich_help_panel=common.SEE)
