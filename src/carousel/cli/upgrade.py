"""`carousel upgrade`: a release is rolled out node by node."""

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption, YesOption
from carousel.cli.sending import send
from carousel.common.units import count
from carousel.protocol import commands


def upgrade_status(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Which release each node runs, how to restart it, and whether one can still go back."""
    with common.connect(cluster) as client:
        now = client.upgrade_status()
    rows = [[it.name, it.host, it.release, it.restart] for it in now.nodes]
    lines = [common.table(["NODE", "HOST", "RELEASE", "TO RESTART IT"], rows), ""]
    lines += [f"{count(number, 'worker')} of {release}" for release, number in now.workers.items()]
    if any(it.level > now.level for it in now.nodes):
        lines.append(
            "The catalog is stored as the earlier release reads it, so any node may go back. "
            "`carousel upgrade finish` ends that, and allows the new release's features."
        )
    else:
        lines.append("No upgrade waits to be finished.")
    common.emit(now, as_json, "\n".join(lines))


def upgrade_finish(
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Let the catalog store what is new in this release. No coordinator can go back after that."""
    send(cluster, commands.FinishUpgrade(dry_run=dry_run), as_json, ask=not yes)


def register(app: typer.Typer) -> None:
    upgrade = typer.Typer(no_args_is_help=True, help="Roll a release out, node by node.")
    upgrade.command("status")(upgrade_status)
    upgrade.command("finish")(upgrade_finish)
    app.add_typer(upgrade, name="upgrade", rich_help_panel=common.REPAIR)
