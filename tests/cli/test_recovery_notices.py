"""A backup may hold notices that were sent after it."""

import json

from carousel.client import Client
from carousel.protocol import commands as c
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

NOTICES = 3
FILE, COPY = "/raw/f000.dat", ["cp", "{input}", "{output}/out"]
RECORD = 'test "$1" = mended && cat >> "$0/told"'


def test_each_notice_that_a_restore_brings_back_says_that_it_may_be_a_repeat(tmp_path):
    def told(count: int) -> list[dict]:
        def notices() -> list[dict]:
            lines = (tmp_path / "told").read_text().rpartition("\n")[0].splitlines()
            return [json.loads(line) for line in lines]

        eventually(lambda: len(notices()) >= count, 120)
        return notices()

    (tmp_path / "told").touch()
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 1, 1_000)
    carousel.init("--time-scale", 5_000, "--coordinators", 1)
    with carousel.cluster() as local, Client(carousel.site) as client:
        program = ["sh", "-c", RECORD, str(tmp_path)]
        client.command(c.SetHook(name="log", program=program, on=["ends"]))
        client.add_inventory(tmp_path / carousel.json("library", "ingest", "raw")["inventory"])
        for number in range(NOTICES):
            carousel("submit", carousel.campaign(f"c{number}", COPY, {"files": [FILE]}))
        eventually(lambda: client.hooks()[0].waiting == NOTICES, 120)
        carousel("backup", "catalog.tar")
        mended = c.SetHook(name="log", program=[*program, "mended"], on=["ends"])
        client.command(mended)
        first = told(NOTICES)
        local.stop("c1")
        carousel("restore", "catalog.tar", "--yes")
        local.start()
        local.wait_ready()
        client.command(mended)
        carousel("notify", "test", "log")
        *again, new = told(2 * NOTICES + 1)[NOTICES:]
        assert again == [notice | {"maybe_repeat": True} for notice in first]
        assert not new["maybe_repeat"]
