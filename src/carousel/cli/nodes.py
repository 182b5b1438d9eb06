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
    from carousel.coordinator import node
    from carousel.net import process

    site = Site(cluster)
    site.coordinator(name)
    process.run(name, node.run(site, name, data or site.data(name)))


def storage(
    name: NameArgument,
    data: DataOption = None,
    journal: JournalOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
) -> None:
    """Run a storage node: a share of the buffer, and an output area."""
    from carousel.config import Site
    from carousel.net import process
    from carousel.storage import node

    site = Site(cluster)
    site.storage(name)
    process.run(name, node.run(site, name, data or site.data(name), journal))


def tape(
    server: Annotated[
        str | None, typer.Argument(help="Run only this tape server of the simulated library.")
    ] = None,
    data: DataOption = None,
    journal: JournalOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
) -> None:
    """Run the tape service: the simulated library, or the gateway to a site's tape."""
    from carousel.config import TAPE, Site
    from carousel.net import process
    from carousel.tape import server as tape_server
    from carousel.tape import service

    site = Site(cluster)
    if server is None:
        process.run(TAPE, service.run(site, data or site.data(TAPE), journal))
    else:
        process.run(server, tape_server.run(site, server))


def register(app: typer.Typer) -> None:
    for command in (coordinator, storage, tape):
        app.command(rich_help_panel=common.NODES)(command)
