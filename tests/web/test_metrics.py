"""The alert rules are tried by promtool on series that `render` itself produced."""

import json
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CoordinatorStatus
from carousel.web import metrics
from tests.support import views

RULES = Path(__file__).parents[2] / "deploy/alerts/carousel.rules.yml"
STEP_S, STEPS = 240, 300  # 20 hours, with the fault from hour 10 and a new leader at hour 19.8
FAULT_STEP, FAILOVER_STEP = 150, 297

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")


def samples(body):
    return [s for family in text_string_to_metric_families(body.decode()) for s in family.samples]


def test_figures_and_labels_survive_the_text_format():
    status = views.status()
    status.pools[0].name = 'a "pool"\n\\'
    found = {(s.name, *sorted(s.labels.values())): s.value for s in samples(metrics.render(status))}
    assert found["carousel_campaign_tasks", "committed", "reco"] == 6_000_000
    assert found["carousel_pool_busy_slots", 'a "pool"\n\\'] == 15_000
    assert found["carousel_tape_mounts_total",] == 1_824
    assert ("carousel_campaign_deadline_timestamp_seconds", "skim-1") not in found


def test_a_follower_says_only_that_it_does_not_lead():
    body = metrics.render(None, CoordinatorStatus(name="c2", role="follower", sequence=7))
    assert [(s.name, s.value) for s in samples(body)] == [
        ("carousel_coordinator_leading", 0),
        ("carousel_coordinator_sequence", 7),
    ]


def promtool(*arguments, given=b""):
    done = subprocess.run(["promtool", *arguments], input=given, capture_output=True, check=False)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()


@needs_promtool
def test_metrics_follow_the_conventions():
    promtool("check", "metrics", given=metrics.render(views.status()))


def scrape(fault, step):
    """What the leader shows at a step, or None if there is none."""
    status, fault = views.status(campaigns=1), fault if step >= FAULT_STEP else None
    reco, good_steps = status.campaigns[0], min(step, FAULT_STEP)
    del status.storage[1:]
    reco.submitted_at, reco.committed = 0, good_steps if fault in ("stall", "pause") else step
    status.tape.read_bytes = (good_steps if fault == "thrash" else step) * views.TB
    status.tape.mounts = step
    match fault:
        case "pause":
            reco.state = "paused"
        case "lag":
            status.buffer.release_lag_s = 200
        case "late":
            reco.forecast_at = reco.deadline + 1
        case "full":
            status.storage[0].output_bytes = 90 * views.TB
        case "coordinator":
            status.coordinators[2].role = "unreachable"
        case "node":
            status.storage[0].state = "away"
            status.add_alarms([Alarm("storage_away", "s0", "nothing is heard from s0")])
        case "tape":
            status.add_alarms([Alarm("tape_down", "", "the tape service is not connected")])
        case "blocked":
            status.add_alarms([Alarm("campaign_stalled", "reco", "reco has not advanced")])
        case "lost":
            reco.outputs_lost = 1
            status.add_alarms([Alarm("outputs_lost", "reco", "every copy is gone")])
        case "outputs_lost" | "outputs_stranded":
            status.add_alarms([Alarm(fault, "unlisted", "its outputs cannot be read")])
    return None if fault in ("quorum", "silence") else status


@needs_promtool
@pytest.mark.parametrize(
    ("fault", "alert"),
    [
        (None, None),
        ("pause", None),
        ("stall", "CampaignStalled"),
        ("tape", "Alarm"),
        ("blocked", "Alarm"),
        ("lag", "ReleaseLag"),
        ("quorum", "QuorumLost"),
        ("silence", "QuorumLost"),
        ("late", "ForecastPastDeadline"),
        ("full", "OutputAreaFilling"),
        ("thrash", "BytesPerMountFalling"),
        ("coordinator", "CoordinatorMissing"),
        ("node", "StorageNodeMissing"),
        ("lost", "OutputsLost"),
        ("outputs_lost", "OutputsLost"),
        ("outputs_stranded", "OutputsOutOfReach"),
    ],
)
def test_each_fault_fires_its_alert_and_no_other(tmp_path, fault, alert):
    leaders = ["c1"] * FAILOVER_STEP + ["c2"] * (STEPS + 1 - FAILOVER_STEP)
    expect(tmp_path, series_of(fault, leaders), alert)


@needs_promtool
@pytest.mark.parametrize(
    ("fault", "alert"),
    [
        ("lag", "ReleaseLag"),
        ("late", "ForecastPastDeadline"),
        ("full", "OutputAreaFilling"),
        ("coordinator", "CoordinatorMissing"),
        ("node", "StorageNodeMissing"),
        ("lost", "OutputsLost"),
    ],
)
def test_an_alert_lasts_through_a_scrape_with_no_leader(tmp_path, fault, alert):
    expect(tmp_path, series_of(fault, ["c1"] * 70 + [None, "c2"], FAULT_STEP), alert, step_s=60)


@needs_promtool
@pytest.mark.parametrize("still_scraped", [True, False])
def test_a_cluster_that_is_down_for_days_beside_another_keeps_its_alert(tmp_path, still_scraped):
    series = {
        'carousel_coordinator_leading{job="other"}': ["1"] * 50,
        'carousel_coordinator_leading{job="helix"}': ["1"],
        'up{job="helix"}': ["1"] + ["0"] * 49 * still_scraped,
    }
    expect(tmp_path, series, still_scraped and "QuorumLost", step_s=3_600)


def series_of(fault, leaders, first_step=0):
    series = defaultdict(lambda: ["stale"] * len(leaders))
    for step, leader in enumerate(leaders):
        status = scrape(fault, first_step + step)
        for instance in () if status is None and fault == "silence" else ("c1", "c2"):
            for sample in samples(metrics.render(status if instance == leader else None)):
                labels = sample.labels | {"job": "helix", "instance": instance}
                inside = ",".join(f'{key}="{value}"' for key, value in labels.items())
                series[f"{sample.name}{{{inside}}}"][step] = f"{sample.value:.0f}"
    return series


def expect(tmp_path, series, alert, step_s=STEP_S):
    """At the last step, this alert fires and no other."""
    check = {
        "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{(max(map(len, series.values())) - 1) * step_s}s",
        "exp_samples": [{"labels": f'{{alertname="Carousel{alert}"}}', "value": 1}] * bool(alert),
    }
    case = {
        "interval": f"{step_s}s",
        "input_series": [{"series": name, "values": " ".join(v)} for name, v in series.items()],
        "promql_expr_test": [check],
    }
    plan = {"rule_files": [str(RULES)], "evaluation_interval": f"{step_s}s", "tests": [case]}
    (tmp_path / "plan.yml").write_text(json.dumps(plan))
    promtool("test", "rules", str(tmp_path / "plan.yml"))
