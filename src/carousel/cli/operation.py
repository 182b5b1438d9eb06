"""Commands for whoever runs the site: what an alarm means, the cap, and the pools."""

from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DryRunOption, JsonOption
from carousel.cli.sending import send
from carousel.common import units
from carousel.errors import NotFound
from carousel.protocol import commands
from carousel.protocol.alarm_guides import GUIDES, URGENCY


def explain(
    kind: Annotated[
        str | None, typer.Argument(help="An alarm's kind.", show_default="list them all")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """What an alarm means, what is at risk, whether it can wait, and how to cure it."""
    if kind is None:
        rows = [[name, guide.severity, guide.meaning] for name, guide in GUIDES.items()]
        common.emit(GUIDES, as_json, common.table(["KIND", "SEVERITY", "MEANING"], rows))
        return
    if kind not in GUIDES:
        raise NotFound(f"no alarm has the kind {kind!r}: `carousel explain` lists the kinds")
    guide = GUIDES[kind]
    text = (
        f"{kind}: {guide.meaning}\n\nSeverity  {guide.severity}: {URGENCY[guide.severity]}\n"
        f"At risk   {guide.at_risk}\nCure      {guide.cure}"
    )
    common.emit(guide, as_json, text)


def cap(
    size: Annotated[
        str | None, typer.Argument(help="Such as 500TB.", show_default="show the cap")
    ] = None,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Raise or lower the buffer's cap while campaigns run. That overrules cluster.toml."""
    if size is not None:
        cap_bytes = units.parse_size(size, bare=False)
        send(cluster, commands.SetCap(cap_bytes=cap_bytes, dry_run=dry_run), as_json)
        return
    with common.connect(cluster) as client:
        now = client.capacity()
    common.emit(now, as_json, f"The cap is {units.size(now.cap_bytes)}.")


def pool_add(
    name: Annotated[str, typer.Argument(help="The pool's name.")],
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Add a pool of workers. Campaigns that name no pool may run there too."""
    send(cluster, commands.AddPool(name=name, dry_run=dry_run), as_json)


def pool_list(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """The pools that workers may join."""
    with common.connect(cluster) as client:
        pools = client.capacity().pools
    common.emit(pools, as_json, "\n".join(pools))


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.SEE)(explain)
    app.command(rich_help_panel=common.REPAIR)(cap)
    pool = typer.Typer(no_args_is_help=True, help="Add or list pools of workers.")
    pool.command("add")(pool_add)
    pool.command("list")(pool_list)
    app.add_typer(pool, name="pool", rich_help_panel=common.REPAIR)
