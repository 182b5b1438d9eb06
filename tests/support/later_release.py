"""A build of this source as a later release might be, and a cluster that is rolled to it."""

import shutil
import urllib.error
import urllib.request
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import carousel
from carousel.client import Client
from carousel.net import security
from carousel.site.local import CAROUSEL, READY_TIMEOUT_S, LocalCluster, _commands
from tests.support.clusters import Shell
from tests.support.sites import eventually

RELEASE = "99.0"
_MARK = "from typing import Annotated, ClassVar\nfrom carousel.protocol.levels import since\n"
# It has a new record, message, key of a campaign, and field in a message and in the catalog.
ADDITIONS = [
    ("__init__.py", 'return version("tape-carousel")', f"return {RELEASE!r}"),
    ("protocol/levels.py", "\nLEVEL = 1\n", "\nLEVEL = 2\n"),
    (
        "protocol/worker.py",
        '    release: str = ""\n',
        '    release: str = ""\n    zone: str = "a"\n',
    ),
    ("protocol/worker.py", "class AskLog(", "class Greeting(Message):\n    pass\n\nclass AskLog("),
    (
        "core/tasks/workforce.py",
        "        self._by_peer[peer] = worker\n",
        "        self._by_peer[peer] = worker\n"
        "        from carousel.protocol.worker import Greeting\n"
        "        context.send_eager(peer, Greeting())\n",
    ),
    ("protocol/commands.py", "MAX_INPUTS_PER_TASK = ", f"{_MARK}MAX_INPUTS_PER_TASK = "),
    (
        "protocol/commands.py",
        "    gpus: Gpus = 0\n",
        "    gpus: Gpus = 0\n"
        "    label: Annotated[str | msgspec.UnsetType, since(2)] = msgspec.UNSET\n",
    ),
    (
        "core/catalog/records/scheduling.py",
        "AnySchedulingRecord = (\n",
        f"{_MARK}class Labelled(Record):\n    since: ClassVar[int] = 2\n    label: str\n"
        "AnySchedulingRecord = (\n    Labelled |\n",
    ),
    ("core/catalog/site_facts.py", "class FilesChange(", f"{_MARK}class FilesChange("),
    (
        "core/catalog/site_facts.py",
        "    level: int = 1",
        '    label: Annotated[str, since(2)] = ""\n    level: int = 1',
    ),
    (
        "core/catalog/state.py",
        "            r.Limited: ",
        '            r.Labelled: lambda it: setattr(self.site, "label", it.label),\n'
        "            r.Limited: ",
    ),
    (
        "core/campaigns/controls.py",
        "        record = r.HostDrained(",
        '        if drain.host == "label":\n'
        '            return _Change("labelled", [r.Labelled(self._context.now, drain.reason)])\n'
        "        record = r.HostDrained(",
    ),
]


def build(folder: Path) -> list[str]:
    """Return the words that run the later release's `carousel`."""
    shutil.copytree(Path(carousel.__file__).parent, source := folder / "carousel")
    for name, old, new in ADDITIONS:
        text = (source / name).read_text()
        assert text.count(old) == 1, (name, old)
        (source / name).write_text(text.replace(old, new))
    return ["env", f"PYTHONPATH={folder}", *CAROUSEL]


def restart(local: LocalCluster, name: str, command: list[str]) -> None:
    """Stop a node as systemd does, start it with this `carousel`, and wait until it is back."""
    local.stop(name)
    local.add(name, [*command, *_commands(local.site, None)[name][len(CAROUSEL) :]])
    local.start(name)
    for node in local.site.cluster.listeners:
        if node.name == name:
            eventually(partial(_is_ready, local, local.site.url(node)), READY_TIMEOUT_S)
    local.wait_ready()


def _is_ready(local: LocalCluster, url: str) -> bool:
    local.check()
    trust = security.client_ssl(local.site) if local.site.cluster.tls else None
    try:
        urllib.request.urlopen(f"{url}/readyz", context=trust).close()
    except urllib.error.HTTPError as error:
        error.close()
        return False
    except OSError:
        return False
    return True


def roll(shell: Shell, local: LocalCluster, command: list[str]) -> Iterator[str]:
    """Restart each node but the workers, in the manual's order. Yield each name when it is back."""
    cluster = shell.site.cluster
    with Client(shell.site) as client:
        roles = {it.name: it.role for it in client.status().coordinators}
        coordinators = sorted(roles, key=lambda name: roles[name] == "leader")
        for name in [*(node.name for node in cluster.storage), *cluster.services, *coordinators]:
            restart(local, name, command)
            eventually(lambda: not client.status().settling)
            yield name
