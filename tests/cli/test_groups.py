"""Groups, their members and their limits, on a running cluster."""

import pytest

from carousel.client import Client
from carousel.errors import BadInput, Conflict
from carousel.net.ports import free_port
from carousel.protocol import commands as c
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

RAW = {"datasets": ["raw"]}
COPY = ["cp", "{input}", "{output}/{input_name}"]
SLOW = ["sleep", "600"]
BAD_INPUT, FORBIDDEN = 2, 5


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("groups"))
    write_files(folder / "raw", 3, 1_000)
    shell.init("--time-scale", 5_000)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        shell("group", "set", "students", "--share", "10%", "--max-priority", "0")
        shell.client.command(c.SetGroup(name="reco", share=0.7))
        shell("token", "create", "ann", "--role", "owner", "--group", "students", "--to", "ann")
        shell.client.issue_token("bob", "owner", folder / "bob", group="reco")
        yield shell


def test_a_group_keeps_the_settings_that_are_not_given(carousel):
    carousel("group", "set", "guests", "--share", "20%", "--max-priority", "-5")
    assert "nothing to change" in carousel("group", "set", "guests")
    carousel("group", "set", "guests", "--share", "none")
    guests, _, students, *_ = carousel.client.groups()
    assert (guests.share, guests.max_priority, students.members) == (None, -5, ["ann"])
    assert "10%" in carousel("group", "list", "-c", "ann")
    carousel("group", "remove", "guests")
    assert "guests" not in [group.name for group in carousel.client.groups()]


def test_what_cannot_hold_is_refused(carousel):
    with pytest.raises(Conflict, match=r"can have (15|20)% at most"):
        carousel.client.command(c.SetGroup(name="greedy", share=0.21))
    with pytest.raises(Conflict, match="tokens of ann"):
        carousel.client.command(c.RemoveGroup(name="students"))
    with pytest.raises(BadInput, match="no group named 'studnets'"):
        carousel.client.issue_token("cy", "owner", carousel.site.folder / "cy", group="studnets")
    assert "10%" in carousel("group", "set", "reco", "--share", "0.5", status=BAD_INPUT)
    carousel("group", "set", "students", "--share", "30%", "-c", "ann", status=FORBIDDEN)


def test_only_an_operator_names_a_group_and_a_member_brings_their_own(carousel):
    named = carousel.campaign("named", COPY, RAW, group="reco")
    assert "takes an operator" in carousel("submit", named, "-c", "ann", status=FORBIDDEN)
    carousel("submit", carousel.campaign("typo", COPY, RAW, group="rcco"), status=BAD_INPUT)
    carousel("submit", named, "--wait")
    assert carousel.client.campaign("named").group == "reco"
    carousel("assign", "named", "ann")
    carousel("redo", "named", "--name", "again", "--revision", 1, "--yes", "-c", "ann")
    assert {carousel.client.campaign(name).group for name in ("named", "again")} == {"students"}


def test_a_sample_goes_ahead_as_far_as_its_group_allows(carousel):
    carousel("submit", carousel.campaign("new", COPY, RAW), "--sample", 1, "--wait", "-c", "ann")
    assert carousel.client.campaign("new-sample-1").priority == 0


def test_usage_is_summed_by_group_and_owner(carousel):
    carousel("group", "set", "visitors", "--share", "5%", "--outputs", "1MB")
    carousel("token", "create", "eve", "--role", "owner", "--group", "visitors", "--to", "eve")
    carousel("submit", carousel.campaign("eves", COPY, RAW), "--wait", "-c", "eve")
    carousel("submit", carousel.campaign("for-eve", COPY, RAW, group="visitors"), "--wait")
    carousel("outputs", "eves", "--delete", "--yes")
    group = carousel.client.usage().groups[-1]
    assert (group.share, group.may_keep_bytes, group.total.tasks) == (0.05, 10**6, 6)
    assert group.owners["eve"].input_bytes == group.owners[""].input_bytes > 0
    assert group.owners["eve"].kept_bytes == 0 < group.owners[""].kept_bytes
    assert "(operators)" in carousel("usage", "-c", "eve")


def test_a_priority_above_the_groups_highest_is_refused(carousel):
    eager = carousel.campaign("eager", SLOW, RAW, priority=5)
    assert "highest is 0" in carousel("submit", eager, "-c", "ann", status=BAD_INPUT)
    carousel("submit", eager, "-c", "bob")
    assert "highest is 0" in carousel("assign", "eager", "ann", status=BAD_INPUT)
    carousel("amend", "eager", "--priority", 0, "-c", "bob")
    carousel("assign", "eager", "ann")
    carousel("amend", "eager", "--priority", 1, "-c", "ann", status=BAD_INPUT)
    carousel("cancel", "eager", "--yes")


def test_one_groups_unfetched_outputs_do_not_stop_anothers(tmp_path):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 60, 1_000)
    carousel.init("--time-scale", 5_000, "--output-size", "10MB", "--slots", 2)
    with carousel.cluster(), Client(carousel.site) as client:
        client.add_inventory(tmp_path / carousel.json("library", "ingest", "raw")["inventory"])
        client.command(c.SetGroup(name="students"))
        client.issue_token("ann", "owner", tmp_path / "ann", group="students")
        skim = ["sh", "-c", "head -c 500000 /dev/urandom > {output}/o"]
        carousel("submit", carousel.campaign("skim", skim, RAW), "-c", "ann")
        eventually(
            lambda: (row := client.campaign("skim")).why.limit == "outputs" and row.why.blocked
        )
        destination = {"url": str(tmp_path / "out"), "drop": True}
        reco = carousel.campaign("reco", COPY, RAW, destination=destination)
        carousel("submit", reco)
        carousel("wait", "reco", "--timeout", "60s")
        stopped = client.campaign("skim")
        assert "group students" in stopped.why.message and not stopped.failures
        carousel("outputs", "skim", "--delete", "--yes", "-c", "ann")
        eventually(lambda: client.campaign("skim").committed > stopped.committed)


def test_an_endpoint_lends_its_credentials_only_to_its_groups(carousel):
    """The campaigns make no output, so nothing connects to the endpoints."""
    site = f"davs://localhost:{free_port()}"
    with (carousel.site.folder / "cluster.toml").open("a") as file:
        for folder, groups in {"closed": [], "reco": ["reco"], "open": ["*"]}.items():
            file.write(f'\n[[endpoint]]\nurl = "{site}/{folder}"\n')
            file.write(f"groups = {groups}\n" * bool(groups))

    def submit(name, folder, *who, status=0):
        spec = carousel.campaign(name, ["false"], RAW, destination={"url": f"{site}/{folder}/x"})
        return carousel("submit", spec, *who, status=status)

    assert "students may not use" in submit("anns", "reco", "-c", "ann", status=FORBIDDEN)
    submit("bobs", "closed", "-c", "bob", status=FORBIDDEN)
    submit("bobs", "reco", "-c", "bob")
    submit("anns", "closed")
    carousel("assign", "anns", "ann")
    amend = "amend", "anns", "-c", "ann"
    carousel(*amend, "--destination-path", "theirs/{task}", status=FORBIDDEN)
    carousel(*amend, "--destination", f"{site}/open/x")
    carousel(*amend, "--destination", f"{site}/reco/x", status=FORBIDDEN)
    for name in ("anns", "bobs"):
        carousel("cancel", name, "--yes")
