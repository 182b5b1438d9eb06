"""A stall on a real cluster, as an operator and Prometheus see it."""

import time
import urllib.request

from carousel.net import security
from tests.support.clusters import Shell, write_files


def test_unknown_ends_and_a_lost_tape_service_are_told(tmp_path):
    carousel = Shell(tmp_path)
    write_files(tmp_path / "raw", 20, 1_000)
    carousel.init("--coordinators", 1, "--slots", 2, "--time-scale", 2_000)
    carousel("library", "ingest", "raw")
    slow = carousel.campaign("slow", ["sleep", "600"], {"datasets": ["raw"]}, deadline=4e9)
    site = carousel.site
    token = {"Authorization": f"Bearer {security.token(site, 'viewer')}"}
    scrape = urllib.request.Request(f"{site.url(site.coordinator('c1'))}/metrics", headers=token)
    with carousel.cluster() as local:
        carousel("inventory", "add", "cluster/raw.csv")
        carousel("submit", slow)
        while not carousel.json("status", "slow")["running"]:
            time.sleep(0.1)
        assert carousel.json("status", "slow")["forecast_at"] is None
        assert "gives no estimate" in carousel("status")
        local.kill("tape")
        while not carousel.json("status")["alarms"]:
            time.sleep(1)
        assert "ALARM: the tape service is not connected" in carousel("status")
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(scrape) as reply:
            assert (
                b'carousel_alarm{kind="tape_down",severity="critical",subject=""} 1' in reply.read()
            )
        local.start("tape")
        while carousel.json("status")["alarms"]:
            time.sleep(0.1)
