"""A calibration outlives its node, on real processes."""

import os

from msgspec.structs import replace

from carousel.site import init
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.hsm import start_on_hsm
from tests.support.sites import eventually


def test_a_new_worker_gets_a_shared_input_whose_node_is_lost_with_no_second_recall(tmp_path):
    carousel, raw = Shell(tmp_path), write_files(tmp_path / "raw", 70, 100)
    dark = os.urandom(2_000_000)
    options = "--coordinators", 1, "--storage", 4, "--slots", 4
    hsm = start_on_hsm(carousel, {"dark": dark, **raw}, *options, root_is_buffer=None)
    timers = replace(carousel.site.cluster.timers, storage_grace_s=2)
    init.save(carousel.site.folder, replace(carousel.site.cluster, timers=timers))
    script = f'cmp "$1" {hsm.folder}/tape/dark && cat "$0"'
    command = ["sh", "-c", script, "{input0}", "{input1}", ">", "{input_name}"]

    def holders():
        copies = tmp_path.glob(f"cluster/data/*/buffer/*-{len(dark)}-*.ok")
        return [it.parents[1].name for it in sorted(copies, key=lambda it: it.name)]

    with carousel.cluster() as local:
        local.stop("w1")
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", carousel.campaign("all", command, {"files": ["*"], "shared": ["/dark"]}))
        eventually(lambda: len(holders()) == 2 and not hsm.online())
        local.kill(lost := holders()[0])
        local.start("w1")
        carousel("wait", "all")
        carousel("outputs", "all", "--fetch", "out", "--path", "{file}")
        eventually(lambda: holders() == [lost])
    assert tree(tmp_path / "out") == raw and hsm.calls("stage").count("dark") == 1
