"""A cluster's folder: `cluster.toml`, its secrets, and by default the nodes' data."""

import ipaddress
import logging
import os
from collections import Counter
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Annotated, Any, Literal, get_args
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from carousel.common import files
from carousel.common.units import parse_size
from carousel.errors import BadInput, CarouselError, NotFound, VersionMismatch
from carousel.protocol.commands import Count, Name, PersonRole, Seconds, Strict
from carousel.protocol.drive_kinds import DRIVE_KINDS, DriveKind
from carousel.protocol.location import GRID_URL, place_of
from carousel.protocol.tape import MAIN, MAX_LIBRARIES, TAPE

log = logging.getLogger(__name__)

FORMAT = 1
FILE_NAME = "cluster.toml"
OWN_NAMES = (FILE_NAME, "secrets", "data", "logs", "run")  # in a cluster's folder

Port = Annotated[int, Meta(ge=1, le=65_535)]
Host = Annotated[str, Meta(pattern=r"^[A-Za-z0-9:][A-Za-z0-9_.:-]{0,252}\Z")]
Positive = Annotated[int, Meta(ge=1)]
Words = Annotated[list[str], Meta(min_length=1)]  # of a command
Wait = Annotated[float, Meta(ge=0, le=1e9)]
Wraps = Annotated[int, Meta(ge=4, le=100_000, multiple_of=4)]  # in four bands
Role = Literal["operator", "worker", "node", "viewer"]
ROLES: tuple[Role, ...] = get_args(Role)
SITE_MOUNT_AGE_S = 3_600.0
SHELF = "tape"
# The key under which a simulated library's `time_scale` is written. No other kind takes it, so it
# cannot be left in force when the table is edited for a real site.
SIMULATED_SCALE = "simulated_time_scale"
RETIRED_TAPE_KEYS = ("movers", "mover_hosts")  # a stored cluster.toml may have them


class Listener(Strict, frozen=True, kw_only=True):
    name: Name  # the node's name
    host: Host = "127.0.0.1"  # where the others reach it. After a change, run `carousel renew`
    port: Port  # for all of the node's traffic
    listen: Host | None = None  # the address to bind, if not `host`, as behind NAT

    @property
    def ports(self) -> tuple[int, ...]:
        return (self.port,)

    @property
    def on_loopback(self) -> bool:
        return all(is_loopback(host) for host in (self.host, self.listen or self.host))


class CoordinatorConfig(Listener, frozen=True, kw_only=True):
    etcd_client_port: Port  # only the other coordinators need reach it
    etcd_peer_port: Port  # likewise

    @property
    def ports(self) -> tuple[int, ...]:
        return (self.port, self.etcd_client_port, self.etcd_peer_port)


class StorageConfig(Listener, frozen=True, kw_only=True):
    buffer_bytes: Count  # the most that it stages. The cap is split in proportion to these
    output_bytes: Count  # the limit of its output area, which is outside the cap
    rack: Name | None = None  # shared by nodes that can be lost together; by default, its host


class WorkerConfig(Strict, frozen=True, kw_only=True):
    """A worker that `carousel up` starts. Pilots need no entry."""

    name: Name  # what `status` calls it
    pool: Name  # one of `pools`
    slots: Positive  # tasks at a time


class TapeConfig(Strict, frozen=True, kw_only=True, tag_field="kind"):
    """What tape costs at full scale. The cluster sees times divided by `time_scale`, and sizes
    divided by `size_scale`.
    """

    # The tape services of a `[library.NAME]`. By default there is one, of the library's name.
    services: Annotated[list[Name], Meta(min_length=1)] | None = None
    drives: Positive = 4  # at a real site, how many the site gives you
    drive: DriveKind | None = None  # their kind, which fills in the keys that have their defaults
    drive_bytes_per_s: Seconds = 291_666_667  # one drive's speed while it streams
    mount_s: Annotated[float, Meta(ge=0)] = 90  # the time to fetch and load a cartridge
    unmount_s: Annotated[float, Meta(ge=0)] = 20  # the time to unload it, after the rewind
    locate_s: Annotated[float, Meta(ge=0)] = 3  # the fixed part of a seek on linear tape
    locate_bytes_per_s: Seconds = 70e9  # the speed of such a seek
    file_s: Wait = 0  # the time for each file, beside its bytes
    # `init` writes no None, so a table that is edited for a real site gets the gateway's default.
    reorders: bool | None = None  # the library orders a cartridge's reads itself
    wraps: Wraps | None = None  # makes the tape serpentine, in place of the two `locate` keys
    cartridge_bytes: Positive | None = None  # what a cartridge holds. It also sizes tranches
    mount_bytes: Positive = 500 * 10**9  # a cartridge is mounted once this much is queued for it
    mount_files: Positive = 10_000  # or once this many files are queued
    mount_age_s: Wait | None = None  # or once a request is this old
    time_scale: Seconds = 1  # tape runs this many times faster than the wall clock
    size_scale: Positive = 1  # a real byte stands for this many. Set it before any ingest

    def __post_init__(self) -> None:
        for key, figure in DRIVE_KINDS[self.drive].items() if self.drive else ():
            if getattr(self, key) == getattr(TapeConfig(), key):
                msgspec.structs.force_setattr(self, key, figure)
        if self.wraps and not self.cartridge_bytes:
            raise ValueError("serpentine tape needs both `wraps` and `cartridge_bytes`")


class LibraryConfig(TapeConfig, frozen=True, kw_only=True, tag="library"):
    """The simulated library."""

    path: str = SHELF  # the cartridges' folder; in a `[library.NAME]`, tape-NAME
    others_mount_s: Wait = 0  # other users take each idle drive, for about this long at a time
    server: list[Listener] | None = None  # the servers that send large files, if not the service
    disk: Annotated[str, Meta(pattern="^/.")] | None = None  # recall to here, and use it as buffer


class GatewayConfig(TapeConfig, frozen=True, kw_only=True):
    """A site's tape system, behind the gateway. Its costs are estimates, for planning.

    Files are named relative to the cluster's folder.
    """

    staged_bytes: Positive  # the most that we keep requested at the site and not yet released
    mount_age_s: Wait | None = SITE_MOUNT_AGE_S  # the age at which a request forces a mount
    reorders: bool | None = True  # the site orders a cartridge's reads itself
    request_files: Positive = 200  # the most files in one stage request
    open_requests: Positive | None = None  # the most unfinished requests; by default 50 at dCache
    poll_s: Seconds = 60  # the least time between two polls for one cartridge
    disk_lifetime_s: Positive = 14_400  # how long a pin lasts if it is never released


class DoorConfig(GatewayConfig, frozen=True, kw_only=True):
    """A site whose staged files are fetched over HTTPS."""

    url: str  # the WebDAV host. A path in it goes before each file's name
    token_file: str | None = None  # a bearer token, read again for each call
    token_command: Words | None = None  # a command that prints a token
    token_hosts: list[str] = []  # patterns of other hosts to which a redirect may take the token
    certificate_file: str | None = None  # an X.509 client certificate or proxy, in PEM
    key_file: str | None = None  # its key, if that is not in `certificate_file`
    authorities: str | None = None  # a PEM file or a hashed folder; default: the system's


class RestConfig(DoorConfig, frozen=True, kw_only=True, tag="rest"):
    """A site that speaks the WLCG Tape REST API."""

    activity: str | None = None  # passed to the site as `targetedMetadata`


class XrootdConfig(DoorConfig, frozen=True, kw_only=True, tag="xrootd"):
    """A site that takes XRootD's `prepare`."""

    server: str  # roots://host:port, on which files have the same paths as under `url`
    one_namespace: bool | None = None  # if `url` redirects, all its servers show the same files
    data_servers: Annotated[int, Meta(ge=1)] | None = None  # or else how many it has


class S3Config(GatewayConfig, frozen=True, kw_only=True, tag="s3"):
    """An S3 store whose archived objects need `RestoreObject`."""

    url: str  # s3://BUCKET/PREFIX; the prefix goes before each file's name
    endpoint: str  # the store's address, with https
    region: str | None = None  # by default, that of the AWS settings or of the store
    profile: str | None = None  # a profile of the AWS settings on the tape service's machine
    authorities: str | None = None  # a PEM file
    # "Bulk", "Standard" or "Expedited"; by default, the store chooses.
    restore_tier: Literal["Bulk", "Standard", "Expedited"] | None = None


class CommandsConfig(GatewayConfig, frozen=True, kw_only=True, tag="commands"):
    """A mounted file system, and the site's own commands. Each is given the paths of files.

    With none, it is a plain folder.
    """

    root: Annotated[str, Meta(pattern="^/")]  # goes before each file's name, on every storage node
    stage_command: Words | None = None  # recalls the files that are offline
    poll_command: Words | None = None  # prints each file's state
    release_command: Words | None = None  # frees the disk copies of files that have been read
    cancel_command: Words | None = None  # stops recalls
    # Leave recalled files where they are, and have tasks read them there. That halves the CPU, and
    # needs no second disk. It is off since the site must then have room for the cap, and keep what
    # we recall. Turn it on if workers mount the root. See journal/site-buffer.md.
    root_is_buffer: bool | None = None

    def __post_init__(self) -> None:
        TapeConfig.__post_init__(self)
        needed = self.stage_command, self.poll_command
        if not all(needed) and any([*needed, self.release_command, self.cancel_command]):
            raise ValueError("any command needs both `stage_command` and `poll_command`")


AnyGatewayConfig = RestConfig | XrootdConfig | S3Config | CommandsConfig
AnyTapeConfig = LibraryConfig | AnyGatewayConfig


def _disk_of(tape: AnyTapeConfig) -> Path | None:
    if isinstance(tape, CommandsConfig) and tape.root_is_buffer:
        return Path(tape.root)
    return Path(tape.disk) if isinstance(tape, LibraryConfig) and tape.disk else None


class Endpoint(Strict, frozen=True, kw_only=True):
    """A grid server's folder under which campaigns may deliver, with credentials as for a door."""

    url: Annotated[str, Meta(pattern=GRID_URL)]  # a folder that exists
    groups: list[Annotated[str, Meta(min_length=1)]] = []  # who may use it; "*" is everyone
    one_namespace: bool = False  # if it is a redirector, all its data servers show the same files
    token_file: str | None = None  # a bearer token, which each storage node reads
    token_command: Words | None = None  # a command that prints a token
    token_hosts: list[str] = []  # patterns of other hosts to which a redirect may take the token
    certificate_file: str | None = None  # an X.509 client certificate or proxy, in PEM
    key_file: str | None = None  # its key, if that is not in `certificate_file`
    authorities: str | None = None  # a PEM file or a hashed folder; default: the system's

    def admits(self, group: str) -> bool:
        return not {group, "*"}.isdisjoint(self.groups)


class Grant(Strict, frozen=True, kw_only=True):
    role: PersonRole
    group: Name | None = None

    def __post_init__(self) -> None:
        if self.group and self.role != "owner":
            raise ValueError("only the role owner has a `group`")


class Login(Strict, frozen=True, kw_only=True):
    """The site's OpenID Connect issuer. A person in none of `groups` cannot sign in."""

    issuer: str  # its https address
    client_id: Annotated[str, Meta(min_length=1)]  # the cluster's name at the issuer
    groups: dict[str, Grant]  # a `role` and `group` for each of the issuer's groups
    groups_claim: str = "groups"  # the claim of the ID token that lists a person's groups
    name_claim: str = "preferred_username"  # the claim that names the person
    # Asked for beside openid.
    scopes: list[str] = msgspec.field(default_factory=lambda: ["profile"])
    lifetime_s: Annotated[float, Meta(gt=0, le=366 * 86_400)] = 86_400  # how long a sign-in lasts
    authorities: str | None = None  # a PEM file; default: the system's

    def __post_init__(self) -> None:
        parts = urlsplit(self.issuer)
        is_local = parts.scheme == "http" and is_loopback(parts.hostname or "")
        if parts.scheme != "https" and not is_local:
            raise ValueError("`issuer` must begin with https://")


class Timers(Strict, frozen=True, kw_only=True):
    """In wall seconds."""

    leader_lease_s: Seconds = 2.6  # a silent leader is replaced after this
    link_lease_s: Seconds = 15  # a silent connection is closed after this
    worker_grace_s: Seconds = 15  # from a lost connection until its attempts run elsewhere
    storage_grace_s: Seconds = 60  # from a lost connection until the node is written off
    # Divides the pauses between attempts and the like, where tasks are played faster than life.
    speedup: Annotated[float, Meta(ge=1, le=1_000)] = 1


class Cluster(Strict, frozen=True, kw_only=True):
    format: int = FORMAT  # the version of this file
    id: str  # drawn by `init`, so that a node never joins the wrong cluster
    name: Name | None = None  # what notices and the page call the cluster
    cap_bytes: Annotated[int, Meta(ge=1, le=2**62)]  # the cap, until `carousel cap` changes it
    pools: list[Name]  # the names that workers may join and campaigns may ask for
    consensus: Literal["etcd", "local"]  # "etcd" for several coordinators, or "local" for one
    tls: bool = False  # must be true if any node is off loopback
    # Large files go to and from these networks authenticated, but not encrypted, which saves a
    # third of their CPU. It is off since a listener could read them. Name the networks that only
    # the site can listen on, if CPU is short. See journal/open-data-channel.md.
    open_data_networks: list[str] | None = None
    coordinator: list[CoordinatorConfig]
    storage: list[StorageConfig]
    witnesses: list[Name] = []  # the storage nodes that keep the log's mark
    gone_witnesses: list[Name] | None = None  # former ones that a change does not wait for
    worker: list[WorkerConfig] = []
    # The names of the tape services. One is on duty, and the others stand by.
    tape_services: Annotated[list[Name], Meta(min_length=1)] = msgspec.field(
        default_factory=lambda: [TAPE]
    )
    tape: AnyTapeConfig
    library: dict[Name, AnyTapeConfig] | None = None  # further ones, beside `tape`
    endpoint: list[Endpoint] | None = None
    login: Login | None = None
    timers: Timers = msgspec.field(default_factory=Timers)

    @property
    def label(self) -> str:
        return self.name or f"{self.id[:8]} at {self.coordinator[0].host}"

    @property
    def libraries(self) -> dict[str, AnyTapeConfig]:
        """Every library by its name, the one in `[tape]` first."""
        return {MAIN: self.tape} | (self.library or {})

    @property
    def services(self) -> dict[str, str]:
        """The library of each tape service."""
        return {name: library for library in self.libraries for name in self.services_of(library)}

    def services_of(self, library: str) -> list[str]:
        return (
            self.tape_services if library == MAIN else self.tape_of(library).services or [library]
        )

    def tape_of(self, library: str) -> AnyTapeConfig:
        if library not in self.libraries:
            known = ", ".join(self.libraries)
            raise NotFound(f"{FILE_NAME} has no library named {library!r}: it has {known}")
        return self.libraries[library]

    @property
    def simulated(self) -> list[LibraryConfig]:
        return [tape for tape in self.libraries.values() if isinstance(tape, LibraryConfig)]

    @property
    def archives(self) -> list[Path]:
        """The mounted folders with files on tape. A `root` of / does not say where they are."""
        mounted = [tape for tape in self.libraries.values() if isinstance(tape, CommandsConfig)]
        return [Path(tape.root) for tape in mounted if tape.root.strip("/")]

    @property
    def site_buffer(self) -> Path | None:
        """The site's own disk, if staged files stay there."""
        return _disk_of(self.tape)

    @property
    def tape_servers(self) -> list[Listener]:
        return [server for tape in self.simulated for server in tape.server or []]

    @property
    def listeners(self) -> list[Listener]:
        return [*self.coordinator, *self.storage, *self.tape_servers]

    def named_rack(self, node: StorageConfig) -> str | None:
        """Return the node's `rack`, or else that of another node on its host."""
        neighbours = (other.rack for other in self.storage if other.host == node.host)
        return node.rack or next(filter(None, neighbours), None)

    def require_tls(self, node: Listener) -> None:
        if not (self.tls or node.on_loopback):
            raise BadInput(f"{node.name} is not on loopback, so the cluster needs `tls = true`")

    def _check_open_data(self) -> None:
        for network in self.open_data_networks or ():
            try:
                ipaddress.ip_network(network)
            except ValueError as error:
                advice = 'give networks such as "10.1.0.0/16"'
                raise BadInput(f"in `open_data_networks`, {error}: {advice}") from None
            if not self.tls:
                raise BadInput("`open_data_networks` needs `tls = true`, which carries the keys")

    def check(self) -> None:
        """Refuse what each key allows, but the whole does not."""
        self._check_libraries()
        services = [name for library in self.libraries for name in self.services_of(library)]
        nodes = [*services, *(node.name for node in self.listeners)]
        names = [*nodes, *(worker.name for worker in self.worker)]
        if taken := set(ROLES) & set(nodes):
            raise BadInput(f"{min(taken)} is the name of a role, so no node may have it")
        addresses = [f"{node.host}:{port}" for node in self.listeners for port in node.ports]
        for kind, values in (("name", names), ("address", addresses), ("pool", self.pools)):
            for value, count in Counter(values).items():
                if count > 1:
                    raise BadInput(f"the {kind} {value} is used {count} times")
        if not self.coordinator or not self.pools:
            raise BadInput("a cluster needs a coordinator and a pool")
        if self.consensus == "local" and len(self.coordinator) > 1:
            raise BadInput('consensus = "local" allows one coordinator only')
        for node in self.listeners:
            if node.host.count(":") == 1:
                raise BadInput(f"the host {node.host} of {node.name} must come without a port")
            self.require_tls(node)
        self._check_open_data()
        for worker in self.worker:
            if worker.pool not in self.pools:
                raise BadInput(f"worker {worker.name} is in {worker.pool}, which `pools` lacks")
        if strangers := set(self.witnesses) - {node.name for node in self.storage}:
            raise BadInput(f"the witness {min(strangers)} is not a storage node")
        if both := set(self.witnesses) & set(self.gone_witnesses or ()):
            raise BadInput(f"{min(both)} is in `gone_witnesses`, so take it out of `witnesses`")

    def _check_libraries(self) -> None:
        if MAIN in (self.library or ()):
            raise BadInput(f"{MAIN} is the library in [tape], so no other may have that name")
        if len(self.libraries) > MAX_LIBRARIES:
            raise BadInput(f"a cluster has {MAX_LIBRARIES} libraries at most, [tape] included")
        if self.library and any(map(_disk_of, self.libraries.values())):
            raise BadInput("with several libraries, no site's disk can be the buffer")
        if self.site_buffer == Path("/"):
            raise BadInput("`root_is_buffer` makes the root read-only for tasks, so it cannot be /")
        if self.tape.services:
            raise BadInput("the services of [tape] are named in `tape_services`, at the top")
        if len({Path(tape.path) for tape in self.simulated}) < len(self.simulated):
            raise BadInput("two simulated libraries have the same `path`")


class Site:
    """A cluster's folder, opened."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder.resolve()
        self._stamp = files.stamp(folder / FILE_NAME)
        self.cluster = self._written = _load(folder / FILE_NAME)
        self.unreadable = ""  # why the last `reread` failed
        self.proxy: str | None = None  # see `net.proxy`
        self.adds_coordinators = True  # a coordinator keeps to those that it started with

    @property
    def secrets(self) -> Path:
        return self.folder / "secrets"

    @property
    def own_paths(self) -> list[Path]:
        """What the cluster itself keeps in its folder, and its credentials, all resolved."""
        names = [*OWN_NAMES, *(tape.path for tape in self.cluster.simulated)]
        for door in (*self.cluster.libraries.values(), *(self.cluster.endpoint or ())):
            if isinstance(door, DoorConfig | Endpoint):
                names += filter(None, (door.token_file, door.certificate_file, door.key_file))
        names += (str(path) for path in self.secrets.rglob("*") if path.is_symlink())
        return [Path(os.path.realpath(self.folder / name)) for name in names]

    def data(self, node: str) -> Path:
        """Where a node keeps its files, unless it is started with another folder."""
        return self.folder / "data" / node

    def url(self, node: Listener) -> str:
        host = f"[{node.host}]" if ":" in node.host else node.host
        return f"{'https' if self.cluster.tls else 'http'}://{host}:{node.port}"

    def reread(self) -> Cluster:
        """Return what cluster.toml last said in good order, and take up its new coordinators."""
        stamp, before = files.stamp(self.folder / FILE_NAME), self._written.coordinator
        if stamp != self._stamp:
            self._stamp = stamp
            try:
                self._written, self.unreadable = _load(self.folder / FILE_NAME), ""
            except (CarouselError, OSError) as error:
                self.unreadable = str(error)
                log.warning("keeping the addresses that were read before", extra={"cause": error})
            self.learn([node for node in self._written.coordinator if node not in before])
        return self._written

    def learn(self, coordinators: list[CoordinatorConfig]) -> None:
        """Take up coordinators that have moved, or have been added."""
        members = {node.name: node for node in self.cluster.coordinator}
        for node in coordinators:
            if self.adds_coordinators or node.name in members:
                members[node.name] = node
                log.info("a coordinator has a new address", extra={"url": self.url(node)})
        self.cluster = msgspec.structs.replace(self.cluster, coordinator=[*members.values()])

    def coordinator_urls(self) -> dict[str, str]:
        """Return where each coordinator is now, by its name. Ask again for each search."""
        self.reread()
        return {node.name: self.url(node) for node in self.cluster.coordinator}

    def coordinator(self, name: str) -> CoordinatorConfig:
        for node in self.cluster.coordinator:
            if node.name == name:
                return node
        raise NotFound(f"{self.folder / FILE_NAME} has no coordinator named {name!r}")

    def storage(self, name: str) -> StorageConfig:
        for node in self.cluster.storage:
            if node.name == name:
                return node
        raise NotFound(f"{self.folder / FILE_NAME} has no storage node named {name!r}")


def shelf_of(library: str) -> str:
    """Return where a simulated library keeps its cartridges by default."""
    return SHELF if library == MAIN else f"{SHELF}-{library}"


def endpoint_of(folder: Path, url: str) -> tuple[Endpoint, str]:
    """Find the nearest endpoint above a grid destination, and the destination's folder under it.

    This reads cluster.toml again, so that a new endpoint needs no restart.
    """
    place, endpoints = place_of(url), _load(folder / FILE_NAME).endpoint or []
    above = {
        it: endpoint for endpoint in endpoints if place.startswith(it := place_of(endpoint.url))
    }
    if not above:
        raise BadInput(
            f"{url} is under no [[endpoint]] of {FILE_NAME}: an operator must add one for a grid "
            "server. An S3 server's address goes in the storage nodes' AWS_ENDPOINT_URL"
        )
    nearest = max(above, key=len)
    return above[nearest], place.removeprefix(nearest)


def closed_endpoint(folder: Path, url: str, path: str) -> Endpoint | None:
    """Find the endpoint that a path under a grid destination leads into, if that is closed to a
    group which may use the destination's own.
    """
    outer, inner = (endpoint_of(folder, it)[0] for it in (url, f"{url}/{path}"))
    return None if all(map(inner.admits, outer.groups)) else inner


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _read_sizes(table: object) -> None:
    """Turn each `..._bytes = "40 TB"` into a number. Other text is left, to be refused."""
    if isinstance(table, list):
        for item in table:
            _read_sizes(item)
    elif isinstance(table, dict):
        for key, value in table.items():
            if key.endswith("_bytes") and isinstance(value, str):
                with suppress(BadInput):
                    table[key] = parse_size(value, bare=False)
            _read_sizes(value)


@lru_cache(maxsize=8)  # for a program that makes a client for each request
def _parsed(path: Path, text: str) -> Cluster:
    keys = msgspec.toml.decode(text)
    if isinstance(keys.get("format"), int) and keys["format"] != FORMAT:
        raise VersionMismatch(f"{path} has format {keys['format']}; this release reads {FORMAT}")
    _read_sizes(keys)
    for key in RETIRED_TAPE_KEYS if isinstance(keys.get("tape"), dict) else ():
        keys["tape"].pop(key, None)
    for name, table in keys["library"].items() if isinstance(keys.get("library"), dict) else ():
        if isinstance(table, dict) and table.get("kind") == "library":
            table.setdefault("path", shelf_of(name))
    for table in simulated_tables(keys):
        if SIMULATED_SCALE in table:
            table.setdefault("time_scale", table.pop(SIMULATED_SCALE))
    return msgspec.convert(keys, Cluster)


def simulated_tables(keys: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the simulated libraries' tables, among keys that may not have been checked."""
    further = keys.get("library")
    tables = [keys.get("tape"), *(further.values() if isinstance(further, dict) else ())]
    return [it for it in tables if isinstance(it, dict) and it.get("kind") == "library"]


def _load(path: Path) -> Cluster:
    try:
        cluster = _parsed(path, path.read_text("utf-8-sig"))
        cluster.check()
        return cluster
    except (FileNotFoundError, NotADirectoryError):
        raise NotFound(
            f"{path} does not exist. Name your cluster's folder with --cluster or "
            "CAROUSEL_CLUSTER, or make a new cluster with `carousel init`"
        ) from None
    except msgspec.ValidationError as error:
        from carousel.inputs.document import Document  # slow to import, and only an error needs it

        raise Document(path).invalid(error) from None
    except (msgspec.DecodeError, UnicodeDecodeError, BadInput) as error:
        from carousel.inputs.document import Document

        Document(path)  # which says more of a file that is not TOML
        raise BadInput(f"{path}: {error}") from None
