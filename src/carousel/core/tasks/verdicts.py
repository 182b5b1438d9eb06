"""Three pure functions that judge a host, a campaign and a task by the catalog's `Evidence`.

journal/blame-from-evidence.md has the reasons.
"""

from collections.abc import Callable, Collection, Iterable
from enum import Enum, auto
from itertools import islice
from typing import NamedTuple

from carousel.core.catalog.suspicion import MOST_LOSSES, Evidence, HostState, Uncharged

MOST_HOSTS_TRIED = 8  # before a task, or a release, is taken to fail everywhere
MOST_HOSTS_ASKED = 16  # for one slot. No task is tried on more hosts than this either


def host_state(evidence: Evidence, host: str, elsewhere: HostState) -> HostState:
    """`elsewhere` is BAD, UNKNOWN or WORKS, by the host's results with all campaigns."""
    losses = len(evidence.losses(host))
    if losses >= MOST_LOSSES or elsewhere is HostState.BAD:
        return HostState.BAD
    if host in evidence.successes:
        return HostState.WORKS if losses else HostState.GOOD
    return HostState.SUSPECT if losses else elsewhere


class CampaignState(Enum):
    """A host is clean if it has failed no task of the campaign since its last success."""

    SOUND = auto()  # the breaker has not tripped
    PARTLY = auto()  # a clean host is still at work, so the other hosts may be the cause
    UNTRIED = auto()  # a clean host has yet to try the campaign
    FAILING = auto()


def campaign_state(
    evidence: Evidence,
    tripped_from: int,
    at_work: Iterable[str],
    usable: Iterable[str],
    mute: Collection[str],
) -> CampaignState:
    """Judge a campaign whose breaker tripped before the attempt `tripped_from`.

    `mute` has the hosts whose probes have hung, or have ended with no verdict.
    """
    if evidence.latest >= tripped_from:
        return CampaignState.SOUND
    losses = map(evidence.losses, evidence.failures)
    lapses = sum(min(its.values(), default=0) >= tripped_from for its in losses)
    if lapses + len(mute) >= MOST_HOSTS_TRIED:  # so many clean hosts have failed it in their turn
        return CampaignState.FAILING
    if any(not evidence.losses(host) for host in at_work):
        return CampaignState.PARTLY
    if any(host not in mute and not evidence.losses(host) for host in usable):
        return CampaignState.UNTRIED
    return CampaignState.FAILING


class Case(NamedTuple):
    """What is held against one task."""

    failures: tuple[Uncharged, ...]
    charged: int  # its earlier failures, each of which has used a retry
    retries: int
    is_last_word: bool = False  # no further result of other tasks is to be expected
    is_overdue: bool = False  # its hosts have had time enough to succeed with another task
    knows_hosts: bool = True  # False while a new leader awaits the workers

    @property
    def is_out_of_tries(self) -> bool:
        """Whether the task would be given up if all its failures were charged."""
        is_final = any(failure.is_final for failure in self.failures)
        return is_final or self.charged + len(self.failures) > self.retries


class Verdict(NamedTuple):
    charged: tuple[Uncharged, ...]
    uncharged: tuple[Uncharged, ...]  # a failure that is in neither was its host's fault
    hosts: tuple[str, ...] = ()  # the task is to run next on one of these


def task_verdict(
    evidence: Evidence, case: Case, usable: Callable[[], Iterable[tuple[str, HostState]]]
) -> Verdict:
    """Charge a failure once its host has since succeeded, or no other host is left to try.

    `usable` gives the hosts that could run the task, the best first.
    """

    def is_followed(it: Uncharged) -> bool:  # or else the release may have broken since
        return case.is_last_word or it.attempt < evidence.latest

    def host_recovered(it: Uncharged) -> bool:
        return 0 < it.attempt < evidence.successes.get(it.host, 0)

    is_guilty = case.charged or any(host_recovered(it) for it in case.failures if not it.is_excused)
    charged, left = list[Uncharged](), list[Uncharged]()
    for it in case.failures:
        repeats = is_guilty and is_followed(it) and it.host in evidence.successes
        if not it.is_excused and (host_recovered(it) or repeats):
            charged.append(it)
        elif not host_recovered(it):
            left.append(it)
    so_far = Verdict(tuple(charged), tuple(left))
    case = case._replace(failures=tuple(left), charged=case.charged + len(charged))
    if not (left and case.is_out_of_tries) or (charged and case.charged > case.retries):
        return so_far
    believed = [it for it in left if not it.is_excused]
    if believed and not (is_followed(believed[0]) and (case.is_last_word or case.is_overdue)):
        return so_far
    if hosts := _hosts_to_try(left, believed, usable()):
        return so_far._replace(hosts=hosts)
    if not (case.knows_hosts and all(map(is_followed, left))):
        return so_far
    excused = [it for it in left if believed and it.is_excused]
    return Verdict((*charged, *(believed or left)), tuple(excused))


def _hosts_to_try(
    failures: list[Uncharged], believed: list[Uncharged], usable: Iterable[tuple[str, HostState]]
) -> tuple[str, ...]:
    """Return untried hosts. After enough tries, return only hosts in a better state."""
    tried = {it.host for it in failures}
    untried = list(islice((it for it in usable if it[0] not in tried), MOST_HOSTS_ASKED))
    if not untried or len(tried) >= MOST_HOSTS_ASKED:
        return ()
    least = best = untried[0][1]
    may_be_cured = all(it.may_be_cured for it in believed)
    if may_be_cured and len(tried) < MOST_HOSTS_TRIED:
        least = min(best, HostState.UNKNOWN)
    else:
        enough = HostState.UNKNOWN if may_be_cured else HostState.WORKS
        if best <= max([enough, *(it.host_was for it in believed)]):
            return ()
    return tuple(host for host, state in untried if state >= least)
