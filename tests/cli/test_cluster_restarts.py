"""A real campaign while every node is restarted in turn, and on workers that misbehave."""

import itertools
import sys
from collections import Counter
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from carousel.client import Client
from carousel.common import eventlog
from carousel.config import Timers
from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster
from tests.support.clusters import Shell, write_files
from tests.support.live_machines import needs_etcd
from tests.support.sites import eventually

FILES = 120
# A task takes a ticket from the folder in $0, so the test sets the pace and the load never ends.
TICKETED = 'until t=$(ls "$0" | head -n 1) && [ "$t" ] && rm "$0/$t"; do sleep 0.1; done; cat "$1"'
SKEWED = """
import runpy, time
wall, steady = time.time, time.monotonic
time.time, time.monotonic = lambda: wall() + {0}, lambda: steady() + abs({0})
runpy.run_module("carousel", run_name="__main__")
"""


class Load:
    def __init__(self, carousel: Shell, local: LocalCluster, client: Client) -> None:
        self.carousel, self.local, self.client = carousel, local, client
        self.tickets, self._numbers = carousel.folder / "tickets", itertools.count()

    def allow(self, count: int) -> None:
        for number in itertools.islice(self._numbers, count):
            (self.tickets / str(number)).touch()

    def committed(self) -> int:
        return self.client.status().campaigns[0].committed

    def advance(self) -> None:
        goal = self.committed() + 4
        self.allow(8)
        eventually(lambda: self.committed() >= goal, 60)

    def events(self, source: str, kind: str) -> list[list]:
        rows = eventlog.read(self.carousel.folder / "journal", source)
        return [row for row in rows if row[0] == kind]


@contextmanager
def under_load(folder, *options, timers=None, reads_once=True):
    """Afterwards the campaign must finish with the right outputs, having staged each file once."""
    carousel, contents = Shell(folder), write_files(folder / "raw", FILES, 10_000)
    carousel.init("--time-scale", 2_000, "--cap", "200kB", "--slots", 4, *options)
    if timers:
        init.save(carousel.site.folder, replace(carousel.site.cluster, timers=timers))
    carousel("library", "ingest", "raw")
    with LocalCluster(carousel.site, folder / "journal") as local, Client(carousel.site) as client:
        load = Load(carousel, local, client)
        load.tickets.mkdir()
        local.start()
        local.wait_ready()
        carousel("inventory", "add", "cluster/raw.csv")
        command = ["sh", "-c", TICKETED, str(load.tickets), "{input}", ">", "{input_name}"]
        keys = {"retries": 0, "may_fail": ["rm:1"]}  # two tasks may reach for one ticket
        carousel("submit", carousel.campaign("all", command, {"datasets": ["raw"]}, **keys))
        load.advance()
        yield load
        assert load.committed() < FILES
        load.allow(3 * FILES)
        carousel("wait", "all")
        carousel("outputs", "all", "--fetch", "out", "--path", "{file}")
        eventually(lambda: not carousel.staged())
        winners = set(client.manifest("all")["attempt"].to_pylist())
        local.check()
    assert {path.name: path.read_bytes() for path in folder.glob("out/f*")} == contents
    verdicts = load.events("worker", "verdict")
    assert {attempt for _, _, attempt, verdict in verdicts if verdict == "accepted"} <= winners
    copies = Counter(file for _, _, _, file, *_ in load.events("storage", "staged"))
    assert copies == Counter(range(FILES)) or not reads_once


@needs_etcd
def test_every_node_is_restarted_in_turn_and_no_file_is_recalled_again(tmp_path):
    with under_load(tmp_path) as load:
        for name in load.local.names:
            load.allow(2)
            load.local.stop(name)
            load.local.start(name)
            load.local.wait_ready()
            load.advance()


def test_a_standby_tape_service_relieves_one_that_is_killed_and_is_relieved_in_turn(tmp_path):
    def on_duty():
        return [s.name for s in load.client.status().tape.services if s.state == "on_duty"]

    with under_load(tmp_path, "--coordinators", 1, "--tape-services", 2, reads_once=False) as load:
        for _ in range(2):
            (first,) = on_duty()
            load.local.kill(first)
            eventually(lambda first=first: on_duty() not in ([], [first]))
            load.advance()
            load.local.start(first)
            load.local.wait_ready()


def other_worker(load: Load, program, name: str) -> None:
    site = load.carousel.site
    words = ["worker", "--name", name, "--slots", "4", "--scratch", site.data("w1")]
    words += ["--cluster", site.folder, "--journal", load.carousel.folder / "journal"]
    load.local.add("other", [*program, *words])
    load.local.start("other")
    eventually(lambda: load.client.status().pools[0].busy == 8)


def test_a_worker_and_its_twin_share_a_name_and_a_scratch_folder(tmp_path):
    with under_load(tmp_path, "--coordinators", 1) as load:
        other_worker(load, CAROUSEL, "w1")
        load.advance()
        load.local.kill("w1")
        load.advance()


@pytest.mark.parametrize("offset_s", [-2 * 86_400, 2 * 86_400])
def test_a_worker_whose_clock_is_days_out_does_its_work(tmp_path, offset_s):
    with under_load(tmp_path, "--coordinators", 1) as load:
        other_worker(load, [sys.executable, "-c", SKEWED.format(offset_s)], "skewed")
        load.local.stop("w1")


def test_a_worker_paused_past_its_lease_comes_back_and_changes_no_winner(tmp_path):
    timers = Timers(link_lease_s=4, worker_grace_s=1)
    with under_load(tmp_path, "--coordinators", 1, timers=timers) as load:
        other_worker(load, CAROUSEL, "w2")
        load.local.pause("w1")
        eventually(lambda: load.client.status().pools[0].workers == 1)
        for _ in range(3):
            load.advance()
        load.local.resume("w1")
        eventually(lambda: load.client.status().pools[0].workers == 2)
        load.local.stop("other")
