"""Named tokens, owners and the record of decisions, on three coordinators with TLS."""

import random
import shutil

import pytest

from carousel.client import Client, because
from carousel.config import Site
from carousel.errors import Forbidden
from carousel.protocol import commands as c
from carousel.protocol.storage import Address, Directory, OutputKey
from carousel.transfer.client import StorageClient
from tests.support.clusters import Shell, write_files

RAW = {"datasets": ["raw"]}
COPY = ["cp", "{input}", "{output}/{input_name}"]
SLOW = ["sleep", "600"]
BAD_INPUT, FORBIDDEN = 2, 5


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("people"))
    shell.contents = write_files(folder / "raw", 3, 1_000) | {"big": random.randbytes(3_000_000)}
    (folder / "raw/big").write_bytes(shell.contents["big"])
    coordinators = 3 if shutil.which("etcd") else 1
    shell.init("--time-scale", 5_000, "--coordinators", coordinators, "--tls")
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
        for name, role in {"calib": "owner", "survey": "owner", "guest": "reader"}.items():
            shell("token", "create", name, "--role", role, "--to", name)
        shell("submit", shell.campaign("flats", COPY, RAW), "--wait", "-c", "calib")
        yield shell


def fail_over(carousel) -> None:
    members = carousel.client.status().coordinators
    carousel.local.kill(next(member.name for member in members if member.role == "leader"))
    carousel.local.start()
    carousel.local.wait_ready()


def test_an_owner_steers_their_own_campaigns_and_nothing_else(carousel):
    carousel("submit", carousel.campaign("mine", SLOW, {"files": ["/raw/big"]}), "-c", "survey")
    assert carousel.client.campaign("mine").owner == "survey"
    carousel("pause", "mine", "-c", "survey")
    for words in (
        "resume mine",
        "cancel mine --yes",
        "outputs mine --delete --yes",
        "redo mine --name theirs --revision 1 --yes",
        "amend mine --destination /tmp/elsewhere",
        "notify add mine --campaign mine --url http://127.0.0.1:1",
    ):
        assert "belongs to survey" in carousel(*words.split(), "-c", "calib", status=FORBIDDEN)
    for words in (
        "limit --drives 1",
        "node drain s1",
        "assign mine calib",
        "token revoke guest",
        "token create friend --role operator --to friend",
        "notify add all --url http://127.0.0.1:1",
        "notify add run --campaign mine -c survey -- true",
        "audit",
    ):
        first, _, rest = words.partition(" -c survey")
        carousel(*first.split(), "-c", "survey", *rest.split(), status=FORBIDDEN)
    assert not (carousel.folder / "friend").exists()

    carousel("assign", "mine", "guest", status=BAD_INPUT)
    carousel("assign", "mine", "calib")
    carousel("cancel", "mine", "--yes", "-c", "survey", status=FORBIDDEN)
    carousel("cancel", "mine", "--yes", "-c", "calib")


def test_a_redo_is_its_campaigns_owners_whoever_asked_for_it(carousel):
    carousel("submit", carousel.campaign("twice", COPY, RAW), "--wait", "-c", "calib")
    carousel("redo", "twice", "--name", "again", "--revision", 1, "--yes", "--reason", "bad flats")
    carousel("wait", "again", "-c", "guest")
    carousel("outputs", "again", "--delete", "--yes", "-c", "calib")
    told = [(x.who, x.what.split()[0], x.reason) for x in carousel.client.decisions("twice")]
    assert told == [
        ("calib", "submit", ""),
        ("operator", "redo", "bad flats"),
        ("calib", "delete", ""),
    ]
    assert "submitted (operator: bad flats)" in carousel("status", "again")


def test_a_reader_plans_and_fetches_and_changes_nothing(carousel):
    carousel("plan", carousel.campaign("idea", COPY, RAW), "-c", "guest")
    carousel("outputs", "flats", "--fetch", "got", "--path", "{file}", "-c", "guest")
    assert {
        p.name: p.read_bytes() for p in (carousel.folder / "got").iterdir()
    } == carousel.contents
    for words in ("submit idea.toml", "pause flats", "outputs flats --delete --yes"):
        assert "the reader guest may not" in carousel(
            *words.split(), "-c", "guest", status=FORBIDDEN
        )


def test_decisions_keep_their_author_and_reason_through_a_failover(carousel):
    reason = "Größe ≠ 100%\nsee the log"
    campaign = carousel.campaign("told", SLOW, {"files": ["/raw/big"]})
    carousel("submit", campaign, "-c", "calib", "--reason", "a first look")
    with Client(carousel.folder / "calib") as client, because(reason):
        for dry_run in (True, False, False):
            client.command(c.ChangeCampaign(campaign="told", verb="pause", dry_run=dry_run))
    carousel("amend", "told", "--priority", 3)
    carousel("pause", "told", "--reason", "x" * 501, status=BAD_INPUT)
    fail_over(carousel)
    carousel("cancel", "told", "--yes", "-c", "calib")
    assert [(x["who"], x["what"], x["reason"]) for x in carousel.json("decisions", "told")] == [
        ("calib", "submit told", "a first look"),
        ("calib", "pause told", reason),
        ("operator", "amend told priority=3", ""),
        ("calib", "cancel told", ""),
    ]
    history = carousel.client.detail("told").history
    assert [(x.who, x.reason) for x in history if x.what == "paused"] == [("calib", reason)]


async def test_a_revoked_token_is_refused_everywhere_and_for_good(carousel, tmp_path):
    create = ("token", "create", "leaver", "--role", "owner", "--to")
    carousel(*create, "leaver")
    assert not carousel.json(*create, "leaver")["changed"]
    assert "revoke it first" in carousel(*create, "second", status=BAD_INPUT)
    carousel("assign", "flats", "leaver")
    assert "flats" in carousel("token", "revoke", "leaver")
    assert "revoked" in carousel("status", "-c", "leaver", status=FORBIDDEN)

    row, nodes = carousel.client.manifest("flats").to_pylist()[0], carousel.client.status().storage
    key = OutputKey(row["made_by_id"], row["made_by_task_id"], row["attempt"])

    async def read(who: str) -> None:
        async with StorageClient(Site(carousel.folder / who), "personal") as storage:
            storage.update(Directory([Address(node.name, node.url, 0, False) for node in nodes]))
            await storage.save_output(
                key, row["nodes"], bytes.fromhex(row["sha256"]), [(tmp_path / who, row["size"])]
            )

    await read("guest")
    with pytest.raises(Forbidden):
        await read("leaver")

    fail_over(carousel)
    carousel("status", "-c", "leaver", status=FORBIDDEN)
    assert "was revoked" in carousel(*create, "leaver", status=BAD_INPUT)
    carousel(*create, "returner")
    carousel("pause", "flats", "-c", "returner")
    (person,) = (x for x in carousel.client.people() if x.name == "leaver")
    assert (person.revoked_at, person.campaigns) == (None, ["flats"])


@pytest.mark.parametrize("name", ["operator", "a b", "", "Guest"])
def test_a_bad_name_is_refused_and_leaves_no_folder(carousel, name):
    carousel("token", "create", name, "--role", "reader", "--to", "bad", status=BAD_INPUT)
    assert not (carousel.folder / "bad").exists()


def test_a_step_may_not_use_up_the_outputs_of_another_owner(carousel):
    carousel("submit", carousel.campaign("parts", COPY, RAW, intermediate=True), "-c", "calib")
    step = carousel.campaign("whole", COPY, {"outputs_of": "parts"})
    assert "belongs to calib" in carousel("submit", step, "-c", "survey", status=FORBIDDEN)
    carousel("amend", "parts", "--no-intermediate", "--env", "KEY=hush", "-c", "calib")
    carousel("submit", step, "--wait", "-c", "survey")
    told = carousel("decisions", "parts")
    assert "KEY" in told and "hush" not in told
    carousel("outputs", "parts", "--delete", "--yes", "-c", "calib")
    redo = ("redo", "whole", "--name", "anew", "--task", 0, "--yes", "-c", "survey")
    assert "belongs to calib" in carousel(*redo, status=FORBIDDEN)
