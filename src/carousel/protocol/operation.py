"""What the nodes tell the coordinators about how they are run."""

from typing import Annotated

from msgspec import Meta

from carousel.protocol.status import View

REPORTS_PATH = "/v1/nodes"
CAPACITY_PATH = "/v1/capacity"
UPGRADE_PATH = "/v1/upgrade"

Text = Annotated[str, Meta(max_length=4_000)]


class NodeReport(View, kw_only=True):
    name: Text
    host: Text
    restart: Text  # the command that starts it again, on that host
    settings: dict[str, str] = {}  # a digest of each key of cluster.toml that it runs with
    unapplied: list[str] = []  # those of the keys that its cluster.toml now gives otherwise
    unreadable: Text = ""  # why its cluster.toml cannot be read now
    edited_at: float = 0  # this and the next two are as in its cluster.toml now
    cap_bytes: int = 0
    pools: list[str] = []
    release: Text = ""
    level: int = 0  # the highest of the catalog that its release reads


class Upgrade(View, kw_only=True):
    level: int  # of the catalog
    nodes: list[NodeReport]  # those that are up
    workers: dict[str, int]  # how many run each release


class Capacity(View, kw_only=True):
    """What is in force, whether cluster.toml or a command has set it."""

    cap_bytes: int
    pools: list[str]
