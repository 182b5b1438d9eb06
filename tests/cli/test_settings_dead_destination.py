"""Attempts that are running when their destination dies leave room and slots for others."""

import time

from carousel.client import Client
from tests.support.clusters import Shell
from tests.support.sites import PATIENCE_S

SICK, OUTPUT_BYTES = 24, 40_000  # more than the output areas hold


def test_running_attempts_fill_neither_the_output_area_nor_the_slots(tmp_path):
    shell, gate, share = Shell(tmp_path), tmp_path / "go", tmp_path / "share"
    (tmp_path / "raw").mkdir()
    for name in [f"s{n}" for n in range(SICK)] + [f"w{n}" for n in range(4)]:
        (tmp_path / "raw" / name).write_text(name)
    shell.init("--coordinators", 1, "--cap", "1MB", "--output-size", "400kB", "--slots", SICK)
    shell("library", "ingest", "raw")
    share.write_text("not a folder")
    make = f"head -c {OUTPUT_BYTES} /dev/zero"
    held = ["sh", "-c", f"until test -e {gate}; do sleep 0.5; done; {make}", ">", "out"]
    destination = {"url": str(share / "sick"), "drop": True}
    with shell.cluster(), Client(tmp_path / "cluster") as client:

        def until(condition):
            deadline = time.monotonic() + 2 * PATIENCE_S
            while not condition(sick := client.campaign("sick")):
                assert time.monotonic() < deadline, sick
                time.sleep(0.1)
            return sick

        shell("inventory", "add", "cluster/raw.csv")
        shell(
            "submit", shell.campaign("sick", held, {"files": ["/raw/s*"]}, destination=destination)
        )
        until(lambda sick: sick.running == SICK)
        gate.touch()
        until(lambda sick: sick.committed >= 5 and sick.why.limit == "outputs")
        shell(
            "submit", shell.campaign("well", ["cat", "{input}", ">", "out"], {"files": ["/raw/w*"]})
        )
        shell("wait", "well", "--timeout", "120s")
        assert client.campaign("sick").committed < 12
        share.unlink()
        assert until(lambda sick: sick.state == "done").failures == 0
    assert len(list(share.rglob("out"))) == SICK
