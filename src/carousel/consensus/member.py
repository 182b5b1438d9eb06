"""A coordinator's etcd process. It always starts on an empty folder, and dies with its parent."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

from carousel.config import CoordinatorConfig, Site
from carousel.consensus import die_with_parent, versions
from carousel.consensus.binary import find_etcd
from carousel.consensus.folder import Folder
from carousel.consensus.identity import Identity
from carousel.errors import NotFound, Unavailable, VersionMismatch
from carousel.net import http, ports

MAX_LOG_BYTES = 10 * 2**20
LOG_TAIL_BYTES = 600
EXIT_POLL_S = 0.05
ROOM_BYTES = 200 * 10**6  # etcd begins by setting aside two files of 64 MB
QUOTA_BYTES = 8 * 2**30
QUOTA_PER_SEED_BYTE = 4  # at least, so that a log that has filled one database fits in the next
SILENCE_S = 1.5  # three election timeouts, within which the other members choose a new leader
FLAGS = (
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote=true",
    "--snapshot-count=1000",  # the default keeps 100,000 entries in memory
    f"--max-request-bytes={8 * 2**20}",
    "--max-txn-ops=1024",
    "--auto-compaction-mode=revision",  # for the heartbeats of an idle cluster
    "--auto-compaction-retention=1000",
    # etcd's own check refuses to add a learner while any member is down. The seat stands in for it.
    "--strict-reconfig-check=false",
    "--logger=zap",
    "--log-level=warn",
)
# A peer may dial from another address than the one in its certificate. Their authority signs for
# coordinators alone, so the check adds nothing. Unlike a flag, a variable may be unknown to etcd.
ANY_PEER_ADDRESS = "PEER_SKIP_CLIENT_SAN_VERIFICATION"
RENAMED_IN = 6  # which takes either name but not both; later versions ignore the old one


def peer_url(node: CoordinatorConfig) -> str:
    return _url(node.host, node.etcd_peer_port)


def client_url(node: CoordinatorConfig) -> str:
    return _url(node.host, node.etcd_client_port)


class Process:
    def __init__(self, site: Site, name: str, folder: Folder) -> None:
        self.node = site.coordinator(name)
        self.identity = Identity(site, name)
        self.trusted = self.identity.trusted  # the authorities that the member was started with
        self._folder = folder
        self._binary, self.version = _checked_binary()
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int | None:
        return self._child.pid if self._child and self._child.returncode is None else None

    @property
    def quota_bytes(self) -> int:
        seed = self._folder.seed
        return max(QUOTA_BYTES, QUOTA_PER_SEED_BYTE * seed.stat().st_size if seed.exists() else 0)

    def find_again(self) -> None:
        """The program may have been upgraded while this coordinator ran."""
        try:
            self._binary, self.version = _checked_binary()
        except (NotFound, VersionMismatch) as error:
            raise Unavailable(f"an etcd that it can run ({error})") from None

    def check_ports(self) -> None:
        """Raises BadInput, where etcd would only exit."""
        host = self.node.listen or self.node.host
        for port in (self.node.etcd_client_port, self.node.etcd_peer_port):
            try:
                ports.bind(host, port).close()
            except OSError as error:
                raise http.cannot_listen(f"{self.node.name}'s etcd", host, port, error) from None

    def start(self, token: str, members: Iterable[tuple[str, str]], joining: bool) -> None:
        """`members` are names and peer URLs. The member dies with the calling thread."""
        self.trusted = self.identity.trusted
        flags = [
            f"--name={self.node.name}",
            f"--data-dir={self._folder.live}",
            f"--initial-cluster={','.join(f'{name}={url}' for name, url in members)}",
            f"--initial-cluster-state={'existing' if joining else 'new'}",
            f"--initial-cluster-token={token}",
            f"--quota-backend-bytes={self.quota_bytes}",
            *self._network_flags(),
            *FLAGS,
        ]
        command = [
            sys.executable,
            "-I",
            "-S",
            die_with_parent.__file__,
            str(os.getpid()),
            str(self._binary),
        ]
        prefix = "ETCD_" if self.version >= RENAMED_IN else "ETCD_EXPERIMENTAL_"
        with self._folder.etcd_log.open("ab") as output:
            self._child = subprocess.Popen(
                [*command, *flags],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={prefix + ANY_PEER_ADDRESS: "true"},
                start_new_session=True,  # or a Ctrl-C would end it before the hand-over
            )

    async def watch(self) -> None:
        """Raises Unavailable once a started member has exited."""
        log = self._folder.etcd_log
        while self._child is None or self._child.poll() is None:
            await asyncio.sleep(EXIT_POLL_S)
            if self._child and log.exists() and log.stat().st_size > MAX_LOG_BYTES:
                os.truncate(log, 0)
        if self._child.returncode < 0:
            raise Unavailable(f"a new etcd member: signal {-self._child.returncode} ended the last")
        tail = log.read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace") if log.exists() else ""
        raise Unavailable(f"etcd, which exited with {self._child.returncode} ({log}: {tail})")

    async def fall_silent(self) -> None:
        """Pause the member for an election. It loses nothing, even if the others can hold none."""
        if child := self._child:
            child.send_signal(signal.SIGSTOP)
            try:
                await asyncio.sleep(SILENCE_S)
            finally:
                child.send_signal(signal.SIGCONT)

    async def stop(self) -> None:
        """There is nothing to shut down for, since its folder is only ever read again."""
        if child := self._child:
            child.kill()
            await asyncio.to_thread(child.wait)
            self._child = None

    def _network_flags(self) -> list[str]:
        node, tls = self.node, self.identity.files
        # etcd binds to addresses only, not names.
        host = str(socket.getaddrinfo(node.listen or node.host, None, _family(node))[0][4][0])
        flags = [
            f"--listen-client-urls={_url(host, node.etcd_client_port)}",
            f"--listen-peer-urls={_url(host, node.etcd_peer_port)}",
            f"--advertise-client-urls={client_url(node)}",
            f"--initial-advertise-peer-urls={peer_url(node)}",
        ]
        for side in ("--", "--peer-"):
            flags += [
                f"{side}client-cert-auth=true",
                f"{side}trusted-ca-file={tls.authority}",
                f"{side}cert-file={tls.certificate}",
                f"{side}key-file={tls.key}",
            ]
        return flags


def _family(node: CoordinatorConfig) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in (node.listen or node.host) else socket.AF_INET


def _url(host: str, port: int) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def _checked_binary() -> tuple[Path, int]:
    binary = find_etcd()
    if binary is None:
        raise NotFound(
            f"several coordinators need {versions.SUPPORTED}, and there is none "
            f"beside {sys.executable} or on PATH"
        )
    try:
        done = subprocess.run([binary, "--version"], capture_output=True, text=True, env={})
    except OSError as error:
        raise NotFound(f"{binary} does not run: {error.strerror}") from None
    said = done.stdout + done.stderr
    version = versions.minor(release := said.partition("etcd Version: ")[2])
    if flaw := versions.flaw(release):
        raise VersionMismatch(f"{binary} is {flaw}")
    if not versions.OLDEST <= version <= versions.NEWEST:
        first_line = said.partition("\n")[0]
        raise VersionMismatch(f"{binary} is not {versions.SUPPORTED}: it says {first_line!r}")
    return binary, version
