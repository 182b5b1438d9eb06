"""Every duration that the core waits for, in seconds. Each means one thing.

Waits that follow the tape library's timing or a campaign's run time are multiples of those, and
stand beside the code that measures them.
"""

from dataclasses import dataclass, replace
from typing import Self

from carousel.common.backoff import Backoff


@dataclass(frozen=True, slots=True)
class Durations:
    # The cluster's settings.
    worker_grace_s: float = 15  # from a lost connection until its attempts run elsewhere
    storage_grace_s: float = 60  # from a lost connection until the node is written off

    # Workers and their attempts.
    workers_back_s: float = 3  # with no hello for so long, a new leader has all its workers
    all_back_s: float = 0.5  # likewise, once as many are back as the last leader had
    detour_s: float = 7.5  # to find a new link: a relay's lease and a dial that times out fit in
    late_answer_s: float = 3.75  # a result or the answer to a poll may be so late through load
    check_call_s: float = 3  # all workers are asked for so long to probe the nodes that one misses
    check_s: float = 15  # from then until those that miss them too have said so
    least_round_s: float = 0.1  # between two looks for stragglers and probes
    idle_round_s: float = 0.6  # likewise, while no run time is known
    due_round_s: float = 5  # at most, from a round until one with a probe or a verdict that is due
    least_run_s: float = 1  # stands in for the run time of a campaign whose tasks fail quickly
    first_retry_s: float = 1.5  # at least, from a failed attempt's start to the next one's
    probe_pause_s: float = 15  # a failing campaign's probes thin out to at least this

    # For each thousand workers.
    crowd_return_s: float = 1  # more, for workers to come back when many have lost their links
    crowd_poll_s: float = 1  # at least, between two polls of a quiet worker
    crowd_look_s: float = 0.1  # at least, between two passes over all workers

    # Storage nodes.
    down_s: float = 11  # at least; a node that only hiccups is back by then, so its copies can wait
    reconnect_s: float = 2  # a node whose link has ended keeps its reads for so long
    first_hello_s: float = 1.5  # at least, after most nodes have found a new leader, for the rest
    relapse_s: float = 3  # a node that fails again so soon has not been back
    flap_s: float = 8  # likewise after complaints, which return only once it has had work again
    probation: Backoff = Backoff(2, 60, factor=3)  # it then stays out so much longer
    absence_note_s: float = 4  # between the log's records of how long a node has been away
    fence_s: float = 4  # new claims wait so long for the deletes of a node that is not up
    refusal_pause_s: float = 2  # a node that refused a copy gets no other for so long
    stray_read_s: float = 15  # a read may outlast its visit by this, beside its time on the drive
    move_check: Backoff = Backoff(0.1, 6)  # between looks for hot files on a node that departs
    mirror_check_s: float = 1  # at least, between two searches for files that need mirrors
    move_s: float = 30  # for their moves to end, beside the time for their bytes
    tidy_stuck_s: float = 5  # a node that has not finished a portion of deletes then gets the next
    tidy_again_s: float = 1  # between two such portions for a node that is down, and yet answers
    shrink_check_s: float = 6  # between asking whether a node has shrunk to its share

    # Tape services.
    relief: Backoff = Backoff(5, 160)  # a fault must last so long, once the duty keeps changing
    failing_file_s: float = 86_400  # at most, between two tries of a file that keeps failing

    # Campaigns.
    start_wait_s: float = 60  # `submit` and `resume` wait so long for room, and then say "queued"
    holdup_note_s: float = 1  # at least, between the log's records of how long others are held up
    hold_look_s: float = 1  # at least, between two looks at the campaigns that held tasks stop
    flood_s: float = 0.5  # after a step with a flood of arrivals, the next ones wait for a step
    crowd_start_s: float = 1  # for each thousand unfinished ones: see `chores_wait_s`
    between_turns_s: float = 0.005  # of a command whose work is too much for one step

    # Outputs.
    repair_retry_s: float = 3
    repair_order_s: float = 300  # other repairs wait for an order, beside the time for its bytes
    garbage_check_s: float = 60  # at least, between two looks for garbage on full nodes
    spare_check_s: float = 3_600  # from a campaign's latest drop until its spares are looked for
    routine_check_s: float = 600_000  # between two checks of every output: about a week
    delivery_order_s: float = 120  # for a node to answer an order, beside the time for its bytes
    # For a node to open a destination, or to see to manifests. The limit doubles when it is missed.
    manifest_order_s: float = 10
    longest_manifest_order_s: float = 640
    delivery_outage: Backoff = Backoff(0.1, 10)  # of a node whose order met an outage
    delivery_archive: Backoff = Backoff(1, 600)  # until a site is asked again what is on tape
    unarchived_s: float = 2 * 86_400  # an output that waits so long for tape raises an alarm
    delivery_refusal: Backoff = Backoff(1, 60)  # until refused outputs are tried again

    # What operators are told.
    supplier_wait_s: float = 1_800  # the most that a parent waits for its new step's shared files
    stall_s: float = 15  # at least so long must a campaign stand still to be called stalled
    first_run_s: float = 6 * 3_600  # the patience for the first tasks, if no estimate is given
    tape_alarm_s: float = 10  # from the tape service's lost connection
    peer_alarm_s: float = 5  # from when something was first found against a node
    barrier_alarm_s: float = 5  # from when something began to wait for a storage node
    yield_alarm_s: float = 30  # at least so long is a campaign said to have given up claims
    release_alarm_s: float = 120  # from an unanswered delete; the promise is 5 minutes

    def chores_wait_s(self, campaigns: int) -> float:
        """Return how long a new leader puts off the passes over them that no task waits for."""
        return min(campaigns // 1_000, 10) * self.crowd_start_s

    def sped_up(self, factor: float) -> Self:
        """For a cluster whose tasks and faults are played faster than life."""
        return replace(self, **{name: getattr(self, name) / factor for name in _FOLLOW_THE_PLAY})


_FOLLOW_THE_PLAY = (
    "workers_back_s", "detour_s", "late_answer_s", "least_round_s", "idle_round_s", "least_run_s",
    "first_retry_s", "probe_pause_s", "refusal_pause_s", "shrink_check_s",
    "repair_retry_s", "all_back_s", "due_round_s", "unarchived_s",
)  # fmt: skip
