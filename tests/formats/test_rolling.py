"""A later release is rolled out under load, rolled back, rolled out again, and finished."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from carousel.client import Client
from carousel.errors import Conflict
from carousel.protocol.commands import DrainWorker
from carousel.site.local import CAROUSEL, NodeDied
from tests.formats import schemas
from tests.support import later_release
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

FILES = 600


def test_the_later_release_only_adds(tmp_path):
    *python, _, _, _ = later_release.build(tmp_path)
    script = "import json, tests.formats.schemas as it; print(json.dumps(it.current()))"
    shown = subprocess.check_output([*python, "-c", script], cwd=Path(__file__).parents[2])
    later = json.loads(shown)
    assert later["since"].keys() == {
        "core.catalog.records.scheduling.Labelled",
        "core.catalog.site_facts.SiteFacts.label",
        "protocol.commands.CampaignSpec.label",
    }
    assert schemas.unversioned(schemas.current(), later) == {}
    for mark in later["since"]:
        unmarked = later | {"since": later["since"] | {mark: 0}}
        assert "files.FORMAT" in schemas.unversioned(schemas.current(), unmarked)


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_no_pilot_or_task_is_lost_and_the_way_back_ends_only_at_finish(tmp_path):
    carousel, later = Shell(tmp_path), later_release.build(tmp_path / "later")
    contents = write_files(tmp_path / "raw", FILES, 1_000)
    carousel.init("--archive", "raw", "--cap", "50kB", "--coordinators", 3, "--slots", 2)
    script = f"""echo $CAROUSEL_TASK >> {tmp_path}/started
    [ -e {tmp_path}/hurry ] || sleep 2
    cp {{input}} {{output}}/{{input_name}}"""
    label = DrainWorker(host="label", reason="new")
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        carousel("submit", carousel.campaign("reco", ["sh", "-c", script], {"files": ["*"]}))
        local.add("pilot", [*later, "worker", "--slots", "2", "-c", carousel.site.folder])
        local.start("pilot")
        pilots = local.pid("w1"), local.pid("pilot")

        def goes_on():
            before = client.campaign("reco").committed
            eventually(lambda: client.campaign("reco").committed > before)

        for name in later_release.roll(carousel, local, later):
            goes_on()
            if name == "s1":
                assert "nothing to change" in carousel("upgrade", "finish", "--yes")
        with pytest.raises(Conflict, match=r"Labelled is new .* `carousel upgrade finish`"):
            client.command(label)
        eventually(lambda: "any node may go back" in carousel("upgrade", "status"))
        assert len(carousel.json("upgrade", "status")["workers"]) == 2

        roles = {it.role: it.name for it in client.status().coordinators}
        later_release.restart(local, back := roles["follower"], [*CAROUSEL])
        assert f"{back} runs another release" in carousel("upgrade", "finish", "--yes", status=2)
        for name in {"c1", "c2", "c3", "s1"} - {back}:
            later_release.restart(local, name, [*CAROUSEL])
        goes_on()
        for name in ("c1", "c2", "c3"):
            later_release.restart(local, name, later)
        assert "level 2" in carousel("upgrade", "finish", "--yes")
        assert client.command(label).changed

        goes_on()
        started = (tmp_path / "started").read_text().split()
        assert len(started) == len(set(started))
        (tmp_path / "hurry").touch()  # the tasks that still sleep may now get duplicates
        carousel("wait", "reco")
        assert (local.pid("w1"), local.pid("pilot")) == pilots
        assert client.campaign("reco").failures == 0
        carousel("outputs", "reco", "--fetch", "out")
        assert {it.name: it.read_bytes() for it in tmp_path.glob("out/**/*.dat")} == contents
        with pytest.raises(NodeDied, match="install the newer release here"):
            later_release.restart(local, back, [*CAROUSEL])
