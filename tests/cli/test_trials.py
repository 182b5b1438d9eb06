"""A production is tried, amended and approved on a live cluster that loses its leader."""

import pytest

from carousel.client import Client
from carousel.errors import BadInput, Conflict, Forbidden
from carousel.protocol.commands import Approve
from tests.support.clusters import Shell

RUNS, FILES = "abcd", 3
RECO = """
printf "events_in 10\\nevents_out $KEPT\\n" > "$CAROUSEL_COUNTERS"
echo "$(cat {input0}) $(cat {input1})" > {output}/line
"""


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("trials"))
    shell.init("--coordinators", 3, "--slots", 3, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        for run in RUNS:
            (shell.folder / run).mkdir()
            for n in range(FILES):
                (shell.folder / run / f"{run}{n}").write_text(f"{run}{n}")
            listing = shell.json("library", "ingest", run)["inventory"]
            shell.client.add_inventory(shell.folder / listing)
        yield shell


def kill_the_leader(carousel):
    leader = next(it.name for it in carousel.client.status().coordinators if it.role == "leader")
    carousel.local.kill(leader)
    carousel.client.status()
    carousel.local.start(leader)


def copying(name, **keys):
    script = "cp {input} {output}/copy"
    return {"name": name, "script": script, "inputs": {"datasets": "*"}, **keys}


def test_a_trial_catches_a_bad_release_and_only_the_approved_one_is_delivered(carousel):
    client, results = carousel.client, carousel.folder / "results"
    files = [
        carousel.campaign("calib", ["{script}", "echo $SCALE > {output}/scale"], {"datasets": "*"},
                          env={"SCALE": "wrong"}),
        carousel.campaign("reco", ["{script}", RECO], {"outputs_of": "calib", "with_raw": True},
                          env={"KEPT": "9"}, require="events_out == events_in", retries=0,
                          intermediate=True),
        carousel.campaign("merge", ["cat", "{inputs}", ">", "all"],
                          {"outputs_of": "reco", "group_by": "dataset"},
                          destination={"url": "results", "path": "{dataset}/{file}"}),
    ]  # fmt: skip
    report = carousel("submit", *files, "--first", "1%", status=7)
    assert "3 of 12 tasks of calib" in report
    assert "is false, with events_out = 9, events_in = 10" in report
    assert "reco has 3 tasks" in carousel("approve", "calib", "--reason", "blind", status=2)
    kill_the_leader(carousel)
    assert "its trial runs again" in carousel("amend", "reco", "--env", "KEPT=10")
    assert "failed" not in carousel("trial", "reco")
    assert "its trial runs again" in carousel("amend", "calib", "--env", "SCALE=right")
    kill_the_leader(carousel)
    calib, reco, merge = client.trial("merge").campaigns
    assert (calib.revision, calib.committed, merge.committed, merge.scale) == (2, 3, 1, 4)
    assert reco.counters == {"events_in": 30, "events_out": 30}
    assert "carousel approve calib" in carousel("wait", "calib", "reco", "merge", status=3)
    assert not results.exists() and client.campaign("calib").why.limit == "approval"
    assert "9 further tasks" in carousel("approve", "merge", "--reason", "the peak is right")
    kill_the_leader(carousel)
    carousel("wait", "calib", "reco", "merge")
    for run in RUNS:
        lines = [f"{run}{n} right" for n in range(FILES)]
        assert (results / run / "all").read_text().splitlines() == lines
    assert client.counters("reco").sums["events_out"] == 10 * FILES * len(RUNS)
    assert client.decisions("merge")[-1].reason == "the peak is right"
    assert "nothing to change" in carousel("approve", "calib", "--reason", "again")
    assert "submitted before" in carousel("submit", *files)
    carousel("audit")


def test_only_the_owner_approves_and_repeats_keep_to_the_trial(carousel):
    client, approve = carousel.client, Approve(campaign="own", reason="fine")
    for name in ("ann", "bob"):
        client.issue_token(name, "owner", carousel.folder / name)
    with Client(carousel.folder / "ann") as ann, Client(carousel.folder / "bob") as bob:
        for wrong in ("0%", "101%", 0, "1.5", "some"):
            with pytest.raises(BadInput, match="neither a part"):
                ann.submit_together([copying("own")], first=wrong)
        ann.submit_together([copying("own")], first=2)
        with pytest.raises(Conflict, match="is on trial"):
            ann.submit(copying("own"))
        report = ann.trial("own")
        assert (report.tasks, report.campaigns[0].committed, report.shortcomings) == (2, 2, [])
        with pytest.raises(Forbidden):
            bob.command(approve)
        assert ann.command(approve).tasks == 10
        with pytest.raises(Conflict, match="past any trial"):
            ann.submit_together([copying("own")], first=2)
    assert client.wait(["own"])[0].committed == 12
