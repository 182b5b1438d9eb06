"""One node in the foreground, for systemd or a terminal. Logs go to stderr as JSON lines."""

from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, DataOption, JournalOption

NameArgument = Annotated[str, typer.Argument(help="Its name in cluster.toml.")]


def coordinator(
    name: NameArgument, data: DataOption = None, cluster: ClusterOption = DEFAULT_CLUSTER
) -> None:
    """Run a coordinator, with its etcd member."""
    common.spare_blas_threads()
    from carousel.config import Site
    from carousel.consensus.open import move_founder
    from carousel.coordinator import node
    from carousel.net import process
    from carousel.net.node_reports import reporting

    site = Site(cluster)
    site.coordinator(name)
    if data:
        move_founder(site, name, data)
    process.run(name, reporting(site, name, node.run(site, name, data or site.data(name))))


def storage(
    name: NameArgument,
    data: DataOption = None,
    journal: JournalOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
) -> None:
    """Run a storage node: a share of the buffer, and an output area."""
    from carousel.config import Site
    from carousel.net import process
    from carousel.net.node_reports import reporting
    from carousel.storage import node

    site = Site(cluster)
    site.storage(name)
    running = node.run(site, name, data or site.data(name), journal)
    process.run(name, reporting(site, name, running))


def tape(
    name: Annotated[
        str | None,
        typer.Argument(
            help="A library's service, or a tape server of a simulated library.",
            show_default="the first service",
        ),
    ] = None,
    data: DataOption = None,
    journal: JournalOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
) -> None:
    """Run a tape service: the simulated library, or the gateway to a site's tape."""
    from carousel.config import Site
    from carousel.net import process
    from carousel.net.node_reports import reporting
    from carousel.tape import service
    from carousel.tape.simulator import server as tape_server

    site = Site(cluster)
    name = name or site.cluster.tape_services[0]
    if name in site.cluster.services:
        running = service.run(site, data or site.data(name), journal, name)
        process.run(name, reporting(site, name, running))
    else:
        process.run(name, tape_server.run(site, name))


def register(app: typer.Typer) -> None:
    for command in (coordinator, storage, tape):
        app.command(rich_help_panel=common.NODES)(command)
