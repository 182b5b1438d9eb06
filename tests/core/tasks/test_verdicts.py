"""The pure rules of blame, and the table that they read."""

import msgspec

from carousel.core.catalog.suspicion import Evidence, HostState, Uncharged
from carousel.core.tasks.verdicts import Case, task_verdict
from tests.support.scheduler import Site, each, tidy


def failure(host: str, attempt: int, *, is_excused: bool = False) -> Uncharged:
    return Uncharged(host, True, is_excused, attempt=attempt)


def test_only_a_later_success_on_its_own_host_charges_a_failure():
    evidence = Evidence({"a": 5, "b": 9}, latest=9)
    for host, attempt, is_charged in ("a", 4, True), ("a", 6, False), ("c", 4, False):
        verdict = task_verdict(evidence, Case((failure(host, attempt),), 0, 3), list)
        assert (bool(verdict.charged), bool(verdict.uncharged)) == (is_charged, not is_charged)


def test_a_failure_on_a_barred_host_is_dropped_once_the_host_has_recovered():
    case = Case((failure("a", 4, is_excused=True),), 0, 0)
    assert task_verdict(Evidence({"a": 5}, latest=5), case, list) == ((), (), ())


def test_a_failure_that_release_0_5_stored_is_not_charged_for_a_success_that_may_be_older():
    old = msgspec.convert(["a", True, False], Uncharged)
    case = Case((old,), 0, 0, is_last_word=True)
    verdict = task_verdict(Evidence({"a": 5}, latest=5), case, lambda: [("b", HostState.GOOD)])
    assert verdict == ((), (old,), ("b",))


def test_a_task_is_judged_though_its_retries_were_lowered_below_its_charges():
    case = Case((failure("a", 4),), charged=3, retries=1, is_last_word=True)
    assert task_verdict(Evidence(), case, list).charged == case.failures


def test_the_table_ends_with_its_campaign():
    site = Site(tidy(2))
    site.submit("reco", each([0] * 40), fails={3: 1})
    site.until(lambda: site.status("reco").committed > 20)
    assert len(site.catalog.site.evidence[0].successes) == 3
    site.finish()
    assert not site.catalog.site.evidence
