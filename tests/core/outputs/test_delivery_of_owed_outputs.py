"""A destination is owed each output that is not lost, and is asked before one is called so."""

import shutil
from collections import Counter

import msgspec
import pytest

from carousel.client import Client
from carousel.core.outputs.delivery import senders
from carousel.protocol.delivery import MANIFESTS, DeliverOutputs
from carousel.protocol.worker import OutputFile
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.sites import eventually
from tests.trials.destinations import Destinations
from tests.trials.trial import Trial

FILES = 12
COPY = ["cat", "{input}", ">", "{input_name}"]


@pytest.fixture
def carousel(tmp_path):
    """Its campaign has committed, and a file stands where its destination is to be."""
    shell = Shell(tmp_path)
    shell.contents = write_files(tmp_path / "raw", FILES, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1, "--storage", 5)
    (tmp_path / "share").touch()
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        destination = {"url": "share/out", "path": "{file}", "drop": True}
        shell(
            "submit", shell.campaign("copy", COPY, {"datasets": ["raw"]}, destination=destination)
        )
        eventually(lambda: shell.client.campaign("copy").committed == FILES, 60)
        yield shell


def test_a_campaign_is_not_done_while_written_off_nodes_have_what_it_owes(carousel):
    client = carousel.client
    holders = client.manifest("copy").to_pylist()[0]["nodes"]
    carousel.local.stop(*holders)
    for node in holders:
        eventually(lambda n=node: {s.name: s.state for s in client.status().storage}[n] == "away")
        carousel("node", "write-off", node)
    (carousel.folder / "share").unlink()
    eventually(
        lambda: (it := client.campaign("copy")).delivered + it.outputs_out_of_reach == FILES, 60
    )
    copy = client.campaign("copy")
    assert not copy.outputs_lost and copy.undelivered and copy.state == "delivering"
    carousel.local.start()
    eventually(lambda: client.campaign("copy").delivered == FILES, 60)
    assert tree(carousel.folder / "share/out") == carousel.contents


def test_after_a_restore_only_what_the_destination_lacks_too_is_lost(carousel):
    client, folder = carousel.client, carousel.folder / "share/out"
    carousel("backup", "catalog.tar")
    (carousel.folder / "share").unlink()
    carousel("wait", "copy")
    eventually(lambda: not any(node.output_bytes for node in client.status().storage), 60)
    (folder / "f000.dat").write_text("spoilt")
    shutil.rmtree(folder / MANIFESTS)  # so the files themselves are looked for
    carousel.local.stop("c1")
    carousel("restore", "catalog.tar", "--yes")
    carousel.local.start()
    carousel.local.wait_ready()
    carousel("accept", "--all", "--yes")
    carousel("wait", "copy", "--timeout", "100s", status=7)
    copy = client.campaign("copy")
    assert (copy.delivered, copy.outputs_lost) == (FILES - 1, 1)
    (folder / "f000.dat").write_bytes(carousel.contents["f000.dat"])
    assert "1 output with no copy will be looked for" in carousel("retry", "copy")
    carousel("wait", "copy")


def test_an_order_is_bounded_by_the_names_that_it_lists(monkeypatch):
    def with_many_files(self, commit, *rest, **more):
        commit.files = files
        queue(self, commit, *rest, **more)

    def measured(self, node, order):
        if isinstance(order, DeliverOutputs):
            sizes.append(len(msgspec.msgpack.encode(order)))
        receive(self, node, order)

    files = [OutputFile("x" * 500, 1, bytes(32))] * 2_000
    queue, receive, sizes = senders.Senders.queue, Destinations.receive, []
    monkeypatch.setattr(senders.Senders, "queue", with_many_files)
    monkeypatch.setattr(Destinations, "receive", measured)
    trials = (Trial(seed, ["delivered", "split"], ["destination_down"]) for seed in range(3))
    assert sum((trial.run() for trial in trials), Counter())["deliveries"]
    assert 1e6 < max(sizes) < 3e6
