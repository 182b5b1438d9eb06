"""What an operator meets at night: stops, alarms' commands, the cap, pools and cluster.toml."""

import json
import os
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from msgspec.structs import replace

from carousel.client import Client
from carousel.site import init
from carousel.site.local import CAROUSEL
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

EVERY_FILE = {"files": ["*"]}
COPY = ["cp", "{input}", "{output}/out"]
SLEEP = ["sh", "-c", "sleep 1000; cp {input} {output}/out"]
REASON = "disk swap, do not resume before 06:00"


@pytest.fixture
def carousel(tmp_path):
    """Forty files of 1,000 bytes, of which the buffer takes twelve."""
    shell = Shell(tmp_path)
    for path in (tmp_path / "raw" / name for name in write_files(tmp_path / "raw", 40, 1)):
        path.write_bytes(os.urandom(1_000))
    shell.init("--name", "helix", "--archive", "raw", "--cap", "12kB", "--coordinators", 1)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell("inventory", "scan", "raw")
        yield shell


def alarm(carousel, kind):
    def find():
        return next((it for it in carousel.client.status().alarm_details if it.kind == kind), None)

    return eventually(find)


def http_status(url):
    try:
        with urllib.request.urlopen(url) as reply:
            return reply.status
    except urllib.error.HTTPError as error:
        with error:
            return error.code


def test_a_stop_shows_who_when_and_why_until_it_is_undone(carousel):
    carousel("token", "create", "olga", "--role", "operator", "--to", "olga")
    carousel("submit", carousel.campaign("reco", SLEEP, EVERY_FILE))
    carousel("pause", "reco", "--reason", REASON, "-c", "olga")
    carousel("drain", "w1", "--reason", "new kernel")
    carousel("limit", "--drives", 1)
    carousel.local.kill("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    why = carousel.json("why", "reco")
    assert "olga paused reco at 20" in why["message"] and REASON in why["message"]
    assert why["commands"] == [] and why["stops"][0]["undo"] == "carousel resume reco"
    stops = [(it["kind"], it["who"], it["reason"]) for it in carousel.json("status")["stops"]]
    assert stops == [
        ("pause", "olga", REASON),
        ("host", "operator", "new kernel"),
        ("limit", "operator", ""),
    ]
    assert '("new kernel")' in carousel("status")
    carousel("resume", "reco")
    carousel("drain", "w1", "--undo")
    carousel("limit", "--lift")
    assert carousel.json("status")["stops"] == []
    carousel("cancel", "reco", "--yes", "--reason", "wrong release")
    assert "operator cancelled reco" in carousel("why", "reco")


def test_the_command_in_a_notice_starts_the_node_with_its_own_folder(carousel, tmp_path):
    """It is run from another folder, and the leader has restarted since the node was last heard."""
    eventually(lambda: len(carousel.client.node_reports()) == 5)
    eventually(lambda: '"s2"' in (carousel.site.data("c1") / "node-reports.json").read_text())
    carousel("notify", "add", "shift", "--", "tee", "-a", tmp_path / "told")
    for name in ("s2", "c1"):
        carousel.local.kill(name)
    carousel.local.start("c1")
    eventually(lambda: (tmp_path / "told").exists() and (tmp_path / "told").read_text(), 120)
    notice = json.loads((tmp_path / "told").read_text().splitlines()[0])
    told = notice["alarm"]
    assert (notice["cluster"], told["kind"], told["host"]) == (
        "helix",
        "storage_awaited",
        os.uname()[1],
    )
    assert notice["help"] == carousel.json("explain", "storage_awaited")
    assert f"[cluster helix; host {told['host']}; critical: act now" in notice["text"]
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    subprocess.run(["sh", "-c", told["commands"][0]], cwd="/", env={"PATH": path}, check=True)
    eventually(lambda: all(node.state == "up" for node in carousel.client.status().storage))


def test_the_cap_changes_while_a_campaign_runs_and_outlasts_a_restart(carousel, tmp_path):
    script = f"until [ -e {tmp_path}/go ]; do sleep 0.1; done; cp {{input}} {{output}}/out"
    carousel("submit", carousel.campaign("reco", ["sh", "-c", script], EVERY_FILE))
    eventually(carousel.staged)
    twenty = {"files": ["/f0[01]*"], "files_per_task": 20}
    wide = carousel.campaign("wide", ["cat", "{inputs}", ">", "all"], twenty)
    assert "raise the cap with `carousel cap`" in carousel("submit", wide, status=2)
    assert "can stage 36 kB in all" in carousel("cap", "37kB", status=2)
    carousel("cap", "36kB")
    eventually(lambda: carousel.client.status().buffer.usable_bytes == 36_000)
    assert "accepted" in carousel("submit", wide)
    assert "need" in carousel("cap", "6kB", status=2)
    (tmp_path / "go").touch()
    carousel("wait", "wide", "reco")
    (tmp_path / "go").unlink()
    carousel("submit", carousel.campaign("again", ["sh", "-c", script], EVERY_FILE))
    eventually(lambda: len(carousel.staged()) > 6)
    carousel("cap", "6kB")
    assert carousel.json("audit")["problems"] == []
    carousel.local.kill("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    assert carousel("cap") == "The cap is 6 kB.\n"
    (tmp_path / "go").touch()
    carousel("wait", "again")
    eventually(lambda: sum(it.share_bytes for it in carousel.client.status().storage) <= 6_000)
    assert carousel.client.status().alarms == []


def test_a_new_pool_needs_no_edit_of_any_folder(carousel):
    carousel.local.stop("w1")
    on_gpu = carousel.campaign("fit", COPY, EVERY_FILE, pools=["gpu"])
    assert "unknown pool" in carousel("submit", on_gpu, status=2)
    assert "carousel pool add" in carousel("worker", "--pool", "gpu", status=2)
    carousel("submit", carousel.campaign("anywhere", COPY, EVERY_FILE))
    eventually(lambda: "the last, on w1, left" in carousel("why", "anywhere"))
    carousel("pool", "add", "gpu")
    carousel("submit", on_gpu)
    words = ["worker", "--pool", "gpu", "--slots", "2", "--cluster", carousel.site.folder]
    carousel.local.add("gpu1", [*CAROUSEL, *words])
    carousel.local.start("gpu1")
    carousel("wait", "anywhere", "fit")
    assert carousel.json("pool", "list") == ["default", "gpu"]


def test_an_edit_of_cluster_toml_that_is_not_in_force_raises_an_alarm(carousel):
    site = carousel.site
    written = (path := site.folder / "cluster.toml").read_text()
    init.save(site.folder, replace(site.cluster, cap_bytes=20_000, pools=["default", "gpu"]))
    raised = alarm(carousel, "settings_not_applied")
    assert raised.commands == ("carousel cap 20000B", "carousel pool add gpu")
    for command in raised.commands:
        carousel(*command.split()[1:])
    assert carousel.client.status().alarms == []
    nodes = [replace(site.cluster.storage[0], output_bytes=10**6), *site.cluster.storage[1:]]
    init.save(site.folder, replace(site.cluster, cap_bytes=20_000, storage=nodes))
    assert (
        "only when it restarts: the entry of s1" in alarm(carousel, "settings_not_applied").message
    )
    path.write_text(written + "\nnot toml")
    eventually(lambda: "s3 cannot be read" in " ".join(carousel.client.status().alarms))


def test_status_names_an_edit_that_was_never_copied_to_the_nodes(carousel, tmp_path):
    eventually(lambda: len(carousel.client.node_reports()) == 5)
    carousel("bundle", "operator", "--to", "own")
    (tmp_path / "own/secrets/ca.key").write_text("as in the folder where init ran")
    assert "cluster.toml" not in carousel("status", "-c", "own")
    cluster = carousel.site.cluster
    timers = replace(cluster.timers, worker_grace_s=99)
    init.save(tmp_path / "own", replace(cluster, cap_bytes=20_000, timers=timers))
    said = carousel("status", "-c", "own")
    assert "in timers: copy it there" in said and "give `carousel cap 20000B`" in said


def test_health_needs_no_token_and_a_node_with_no_leader_is_not_ready(carousel):
    site = carousel.site
    coordinator, storage = site.url(site.coordinator("c1")), site.url(site.storage("s1"))
    for url in (coordinator, storage):
        assert (http_status(f"{url}/healthz"), http_status(f"{url}/readyz")) == (200, 200)
    carousel.local.kill("c1")
    eventually(lambda: http_status(f"{storage}/readyz") == 503)
    assert http_status(f"{storage}/healthz") == 200


def test_a_worker_from_a_persons_folder_says_where_to_run_it(carousel):
    carousel("token", "create", "olga", "--role", "operator", "--to", "olga")
    assert "carousel bundle worker" in carousel("worker", "-c", "olga", status=2)
