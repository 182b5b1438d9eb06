"""`carousel node`: adding storage nodes, and taking them out of service."""

from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import (
    DEFAULT_CLUSTER,
    ClusterOption,
    DryRunOption,
    JsonOption,
    UndoOption,
    YesOption,
)
from carousel.cli.sending import send
from carousel.common import units
from carousel.protocol import commands

NodeArgument = Annotated[str, typer.Argument(help="The storage node's name.")]


def node_add(
    name: NodeArgument,
    host: Annotated[str, typer.Option(help="Where the others reach it.")] = "127.0.0.1",
    rack: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The rack that it is in.", show_default="its host"),
    ] = None,
    port: Annotated[
        int | None, typer.Option(min=1, max=65_535, show_default="the next unused one")
    ] = None,
    buffer: Annotated[
        str | None,
        typer.Option(metavar="SIZE", help="The most it may stage.", show_default="as the last"),
    ] = None,
    output_size: Annotated[
        str | None,
        typer.Option(metavar="SIZE", help="Its output area.", show_default="as the last"),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Add a storage node to cluster.toml, with a certificate. It joins when it starts."""
    from carousel.config import Site
    from carousel.site.credentials import own_certificate
    from carousel.site.init import add_storage

    sizes = [None if text is None else units.parse_size(text) for text in (buffer, output_size)]
    node = add_storage(site := Site(cluster), name, host, port, sizes[0], sizes[1], rack)
    if kept := own_certificate(site, name):
        common.warn(kept)
    next_step = f"up {name}" if node.on_loopback else f"bundle {name} --to DIR"
    common.emit(node, as_json, f"{name} is at {host}:{node.port}. Next: carousel {next_step}")


def node_drain(
    name: NodeArgument,
    undo: UndoOption = False,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Move a node's outputs and its share to the others. Stop it once `status` says drained."""
    command = commands.ChangeNode(node=name, verb="undrain" if undo else "drain", dry_run=dry_run)
    send(cluster, command, as_json)


def node_write_off(
    name: NodeArgument,
    dry_run: DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Go on without an absent node until it returns. While most are away, none is unless asked."""
    send(cluster, commands.ChangeNode(node=name, verb="write_off", dry_run=dry_run), as_json)


def node_destroyed(
    name: NodeArgument,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Declare that a node's disk is gone for good, so that its share can go to the others."""
    command = commands.ChangeNode(node=name, verb="destroyed", dry_run=dry_run)
    send(cluster, command, as_json, ask=not yes)


def node_tidy(
    name: NodeArgument,
    dry_run: DryRunOption = False,
    yes: YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Delete a node's outputs that were made after a backup, and that its restore has forgotten."""
    send(
        cluster, commands.ChangeNode(node=name, verb="tidy", dry_run=dry_run), as_json, ask=not yes
    )


def register(app: typer.Typer) -> None:
    node = typer.Typer(no_args_is_help=True, help="Add, drain or write off a storage node.")
    node.command("add")(node_add)
    node.command("drain")(node_drain)
    node.command("write-off")(node_write_off)
    node.command("destroyed")(node_destroyed)
    node.command("tidy")(node_tidy)
    app.add_typer(node, name="node", rich_help_panel=common.REPAIR)
