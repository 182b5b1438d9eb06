"""Giving a coordinator a new address. Its member is replaced by itself when it next starts."""

import ipaddress
import re

from msgspec.structs import replace

from carousel.config import CoordinatorConfig, Site
from carousel.errors import BadInput
from carousel.site import credentials, init

_HOST_NAME = re.compile(r"[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?")


def relocate(site: Site, name: str, host: str, port: int | None) -> CoordinatorConfig:
    """With a `port`, etcd takes the two after it. Rewrites cluster.toml and the certificates."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        if not _HOST_NAME.fullmatch(host):
            raise BadInput(f"{host!r} is neither a host name nor an IP address") from None
    node = replace(site.coordinator(name), host=host, listen=None)
    if port:
        node = replace(node, port=port, etcd_client_port=port + 1, etcd_peer_port=port + 2)
    nodes = [node if other.name == name else other for other in site.cluster.coordinator]
    cluster = replace(site.cluster, coordinator=nodes)
    cluster.check()
    credentials.issue(site, node)
    init.save(site.folder, cluster)
    return node
