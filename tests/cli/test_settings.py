"""Changes in flight, exit codes, and more memory or time on a retry: on a live cluster."""

import pytest

from carousel.client import Client
from carousel.protocol.commands import Amend, SettingsChange
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

ALL = {"datasets": ["raw"]}


def script(text):
    return ["sh", "-c", text, "sh", "{input}", ">", "said"]


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("settings"))
    write_files(shell.folder / "raw", 4, 100)
    options = ("--coordinators", 1, "--slots", 4, "--cap", "1MB", "--time-scale", 2_000)
    shell.init(*options, "--pool", "default", "--pool", "gpu")
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        listing = shell.json("library", "ingest", "raw")["inventory"]
        shell.client.add_inventory(shell.folder / listing)
        yield shell


def said(carousel, name):
    carousel("outputs", name, "--fetch", name)
    return [path.read_text().strip() for path in sorted(carousel.folder.glob(f"{name}/*/said"))]


def test_settings_that_let_no_task_run_can_be_mended_and_outlast_the_leader(carousel):
    keys = {"pools": ["gpu"], "memory": "900 TB", "env": {"A": "old", "B": "gone", "C": "kept"}}
    carousel("submit", carousel.campaign("stuck", script('echo "$A ${B:-no} $C"'), ALL, **keys))
    amend = ("amend", "stuck", "--memory", "1MB", "--env", "A=new", "--unset-env", "B")
    assert "runs revision 2" in carousel(*amend, "--retries", 7, "--time-limit", "1h")
    assert not carousel.json(*amend)["changed"]
    carousel.local.stop("c1")
    carousel.local.start("c1")
    carousel.local.wait_ready()
    spec = carousel.client.detail("stuck").spec
    assert (spec.retries, spec.time_limit_s, spec.memory_bytes) == (7, 3_600, 10**6)
    carousel.client.command(Amend(campaign="stuck", settings=SettingsChange(pools=["default"])))
    carousel("wait", "stuck")
    assert said(carousel, "stuck") == ["new no kept"] * 4
    assert "pools set to default" in carousel("status", "stuck")
    assert "was submitted before" in carousel("submit", "stuck.toml")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--pools", "moon"), "no pool named 'moon'"),
        (("--time-limit", "30"), "needs a unit"),
        (("--env", "A"), "A=VALUE"),
        (("--retries", "101"), "retries"),
        (("--final-exit-codes", "3", "--temporary-exit-codes", "3,4"), "both final and temporary"),
        (("--memory-growth", "2"), "needs a `memory`"),
    ],
)
def test_a_bad_setting_is_refused_and_changes_nothing(carousel, options, cause):
    carousel("submit", carousel.campaign("plain", script("echo x"), ALL))
    before = carousel.client.detail("plain")
    assert cause in carousel("amend", "plain", "--cores", 1, *options, status=2)
    assert carousel.client.detail("plain").spec == before.spec


def test_a_longer_time_limit_reaches_a_worker_that_has_the_old_one(carousel):
    slow = script("case $1 in *f000*) sleep 2;; esac; echo done")
    file = carousel.campaign("slow", slow, ALL, time_limit="1 s", retries=0)
    carousel("submit", file, "--wait", status=3)
    carousel("amend", "slow", "--time-limit", "none")
    carousel("retry", "slow")
    carousel("wait", "slow")
    assert carousel.client.campaign("slow").revision == 1


def test_a_final_code_holds_at_once_and_a_temporary_one_uses_no_retry(carousel, tmp_path):
    text = f"case $1 in *f000*) exit 3;; *f001*) [ -e {tmp_path}/up ] || exit 75;; esac; echo ok"
    keys = {"final_exit_codes": 3, "temporary_exit_codes": [75], "retries": 1}
    carousel("submit", carousel.campaign("codes", script(text), ALL, **keys))

    def failures():
        return {g.key: g.count for g in carousel.client.failures("codes") if g.by == "cause"}

    eventually(lambda: failures().get("exit 75", 0) > 2 and carousel.client.campaign("codes").held)
    (tmp_path / "up").touch()
    carousel("wait", "codes", status=3)
    assert (said(carousel, "codes"), failures()["exit 3"]) == (["ok"] * 3, 1)
    assert "exit 3, which is final" in carousel("status", "codes")


def test_a_task_that_runs_out_of_time_gets_more(carousel):
    keys = {"time_limit": "0.3 s", "time_growth": 30, "retries": 2}
    carousel(
        "submit", carousel.campaign("grows", script("sleep 1; echo ok"), ALL, **keys), "--wait"
    )
    assert carousel.client.campaign("grows").failures == 4


def test_the_failures_of_a_redo_are_listed_and_sorted_as_its_campaigns(carousel):
    def failing(pattern):
        return script(f"case $1 in {pattern}) exit 3;; esac; echo ok")

    for name, pattern in (("kin-other", "*f00[01]*"), ("kin-root", "*f000*")):
        file = carousel.campaign(name, failing(pattern), ALL, final_exit_codes=3)
        carousel("submit", file, "--wait", status=3)
    carousel("redo", "kin-root", "--revision=1", "--name=fix", "-y", "--", *failing("*f00[012]*"))
    eventually(lambda: (row := carousel.client.campaign("kin-root")).held == 3 and not row.open)
    groups = {group.by: group for group in carousel.client.failures("kin-root")}
    assert groups["cause"].count == carousel.client.campaign("kin-root").failures >= 3
    assert groups["host"].count == groups["cause"].count
    for order in ("failures", "progress"):
        table = carousel("status", "--search", "kin-", "--sort", order)
        assert table.index("kin-root") < table.index("kin-other")
