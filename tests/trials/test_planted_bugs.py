"""Each checker catches the bug that it is there for, planted in the real core."""

import pytest
from msgspec.structs import replace

from carousel.core.buffer.copies import Buffer, Verdict
from carousel.core.buffer.store import STAGED
from carousel.core.campaigns import revisions
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context
from carousel.core.engine import Engine
from carousel.core.outputs.delivery.queue import DeliveryQueue
from carousel.core.outputs.delivery.retractions import RetractionWorker
from carousel.core.outputs.replicas import needs
from carousel.core.outputs.replicas.losses import Losses
from carousel.core.outputs.replicas.manager import ReplicaManager
from carousel.core.outputs.replicas.needs import Need
from carousel.core.outputs.replicas.repair import Repair
from carousel.core.peers import domains
from carousel.core.peers.barriers import Barriers
from carousel.core.peers.presence import Presences
from carousel.core.peers.roster import Roster
from carousel.core.recall.replanning import Replanner
from carousel.core.scheduler import Scheduler
from carousel.errors import TooLarge
from carousel.protocol.delivery import Arrival
from carousel.protocol.storage import CollectOutputs, Delete, OutputKey, OutputsLost
from tests.trials import leaders
from tests.trials.checks import Violation
from tests.trials.trial import Trial

MAX_SEEDS = 150


def wrap(patch, owner, name, instead):
    """`instead` is given the real method, bound, and then the object and the arguments."""
    real = getattr(owner, name)
    patch.setattr(owner, name, lambda self, *args: instead(real.__get__(self), self, *args))


def no_second_look(patch):
    """Else the verdict would save the copies that another bug has marked."""
    wrap(patch, Buffer, "verdict", lambda real, _, copy: (
        Verdict.RELEASED if real(copy) is Verdict.KEEP else real(copy))
    )  # fmt: skip


def release_at_the_first_commit(patch):
    no_second_look(patch)

    def committed(real, catalog, record):
        real(record)
        return sorted(
            {f for x in record.results for f in catalog.campaigns[x.campaign].inputs(x.task)}
        )

    wrap(patch, Catalog, "_committed", committed)


def cancel_takes_the_others_files(patch):
    no_second_look(patch)
    wrap(patch, Catalog, "_unclaim", lambda real, _, inputs: (real(inputs), inputs)[1])


def racks_are_ignored(patch):
    patch.setattr(domains, "draw", lambda nodes, *_: ("storage node", [n.name for n in nodes]))


def absent_nodes_are_not_waited_for(patch):
    real = needs.worth_of
    patch.setattr(
        needs, "worth_of", lambda node, *rest: real(node, *rest) * (node.standing == "good")
    )
    wrap(patch, Losses, "_is_unsearched", lambda real, _, node: node.up and real(node))


def outputs_stay_in_one_rack(patch):
    wrap(
        patch,
        Repair,
        "_batches_for",
        lambda real, _, need: () if need == Need.SPREAD else real(need),
    )


def claims_outlive_a_cancel(patch):
    patch.setattr(Catalog, "_unclaim", lambda _, inputs: [])


def claim_lapses_between_retries(patch):
    no_second_look(patch)

    def applied(real, scheduler, record, unclaimed):
        if isinstance(record, r.Failed):
            campaigns = scheduler._context.catalog.campaigns
            unclaimed = [f for x in record.failures for f in campaigns[x.campaign].inputs(x.task)]
        real(record, unclaimed)

    wrap(patch, Scheduler, "applied", applied)


def deletes_before_the_commit_is_durable(patch):
    wrap(patch, Context, "send", lambda real, context, peer, message: (
        context.send_eager if isinstance(message, Delete) else real)(peer, message)
    )  # fmt: skip


def no_fencing(patch):
    def step(real, _, now):
        ready = real(now)
        ready.eager, ready.sends = ready.eager + ready.sends, []
        return ready

    wrap(patch, Engine, "step", step)


def no_barrier_before_new_claims(patch):
    patch.setattr(Context, "fence", lambda context, then, *_: context.timers.set(context.now, then))


def a_suspect_node_is_given_up_at_once(patch):
    def moved(real, scheduler, presence, before):
        real(presence, before)
        for store in scheduler.buffer.stores:
            if store.node.away:
                scheduler.buffer.removed(
                    store, [*store.copies, *store.table.column("copy").tolist()]
                )

    wrap(patch, Scheduler, "moved", moved)


def complaints_are_ignored(patch):
    patch.setattr(Presences, "complain", lambda *_: None)


def claims_go_ahead_with_no_write_off(patch):
    patch.setattr(Barriers, "_write_off_deletes", lambda *_: None)


def every_result_wins(patch):
    def committed(real, catalog, record):
        fresh = [x for x in record.results if catalog.campaigns[x.campaign].state_at[x.task] == 0]
        return real(r.Committed(record.at, fresh, record.hosts))

    patch.setattr(Campaign, "can_win", lambda *_: True)
    wrap(patch, Catalog, "_committed", committed)


def every_node_gets_all_it_can_hold(patch):
    def adjust(real, roster, node):
        node.target_bytes = node.facts.most_bytes
        if node.facts.share_bytes < node.target_bytes:
            roster._context.record(r.ShareChanged(0, node.facts.id, node.target_bytes))
        real(node)

    wrap(patch, Roster, "_adjust", adjust)


def space_is_credited_twice(patch):
    def release(real, buffer, files):
        for copy in (buffer.by_file[file] for file in files if buffer.servable[file]):
            copy.store.used_bytes -= copy.size
        real(files)

    wrap(patch, Buffer, "release", release)


def a_failed_recall_leaks_its_space(patch):
    def give_up(real, buffer, copy):
        real(copy)
        if len(buffer.deleting) == 1:  # seldom, so that the rest can finish
            copy.store.marked.pop(copy.id, None)

    wrap(patch, Buffer, "give_up", give_up)


def a_lost_delete_is_never_sent_again(patch):
    def hello(real, buffer, store, message, expected):
        sent = [number for number in buffer.deleting if number not in store.marked]
        staged = real(store, message, expected)
        store.marked = {number: c for number, c in store.marked.items() if number not in sent}
        return staged

    wrap(patch, Buffer, "hello", hello)


def a_new_leader_ignores_the_disks(patch):
    def hello(real, buffer, store, message, expected):
        return real(store, replace(message, staged=b""), expected)

    wrap(patch, Buffer, "hello", hello)


def the_only_copy_is_taken_for_a_spare_after_a_rollback(patch):
    def take_in(real, buffer, store, most):
        back, arrived = store.listed[:most].tolist(), real(store, most)
        for number, file, _ in back:
            if (copy := buffer.by_file.find(store, number, file)) and copy.state is STAGED:
                buffer.evict(copy)
        return arrived

    wrap(patch, Buffer, "_take_in", take_in)


def a_spare_stays_condemned_when_the_other_copy_is_gone(patch):
    wrap(patch, Buffer, "verdict", lambda real, _, copy: (
        Verdict.LOST if real(copy) is Verdict.KEEP else real(copy))
    )  # fmt: skip


def a_written_off_node_is_emptied_when_it_returns(patch):
    wrap(patch, Buffer, "_is_valid", lambda real, _, copy: (
        real(copy) and copy.id >= copy.store.node.facts.write_off_floor)
    )  # fmt: skip


def a_winners_output_is_collected(patch):
    def applied(real, outputs, record, unclaimed):
        real(record, unclaimed)
        for x in record.results if isinstance(record, r.Committed) else ():
            for peer in outputs._context.node_at:
                outputs._context.send(
                    peer, CollectOutputs([OutputKey(x.campaign, x.task, x.attempt)])
                )

    wrap(patch, ReplicaManager, "applied", applied)


def lost_outputs_are_not_repaired(patch):
    wrap(patch, ReplicaManager, "receive", lambda real, _, peer, message: (
        isinstance(message, OutputsLost) or real(peer, message))
    )  # fmt: skip


def a_refused_output_counts_as_delivered(patch):
    def answered(real, _, node, order, answer):
        refused = [Arrival(refusal.attempt, "{file}") for refusal in answer.refused]
        real(node, order, replace(answer, arrived=answer.arrived + refused, refused=[]))

    wrap(patch, DeliveryQueue, "answered", answered)


def files_are_removed_with_no_tombstone(patch):
    def read(real, retractor, commits):
        post, retractor._writer.post = (
            retractor._writer.post,
            lambda posting: posting.then(posting.entries),
        )
        real(commits)
        retractor._writer.post = post

    wrap(patch, RetractionWorker, "_read", read)


def the_manifests_never_hear_of_a_redo(patch):
    patch.setattr(RetractionWorker, "advance", lambda _: None)


def a_returning_node_starts_no_sweep(patch):
    patch.setattr(DeliveryQueue, "sweep_soon", lambda _: None)


def any_plan_counts_as_certified(patch):
    def propose(real, replanner, *arguments):
        real(*arguments)
        for queue in replanner._queues.all.values():
            if queue.campaign.facts.phase == r.Phase.QUEUED:
                replanner._context.set_phase(queue.id, r.Phase.ACTIVE)
                replanner.replan()

    patch.setattr(Replanner, "review", lambda _, spec, tasks, then: then(None))
    wrap(patch, Replanner, "_planned", propose)


def the_census_forgets_the_copies_of_an_absent_node(patch):
    def set_aside(real, buffer, store):
        real(store)
        store.aside = store.aside[:0]

    wrap(patch, Buffer, "set_aside", set_aside)


def everything_is_refused(patch):
    patch.setattr(Replanner, "review", lambda _, spec, tasks, then: then(TooLarge("too large")))


def broken_rule(seed, traits, faults):
    try:
        Trial(seed, traits, faults).run()
    except Violation as violation:
        assert violation.__notes__[0].startswith(f"seed {seed} ")
        return violation.rule
    return None


def a_withdrawn_revision_may_still_win(patch):
    wrap(
        patch,
        Catalog,
        "_revision_withdrawn",
        lambda real, _, record: real(replace(record, floor=0)),
    )


def a_redo_counts_its_revisions_from_one(patch):
    patch.setattr(revisions, "revision_for", lambda campaign, command, above: above + 1)


def a_cancelled_redo_is_taken_over_twice(patch):
    def flagged(real, catalog, record):
        if isinstance(record, r.OutputsFlagged):
            record = replace(record, flags=record.flags & ~r.TaskFlag.HANDED_ON)
        real(record)

    wrap(patch, Catalog, "_delivery_changed", flagged)


def a_delete_of_superseded_outputs_takes_all(patch):
    def delete(real, engine, now, request, command, outputs):
        real(now, request, replace(command, superseded=False), outputs)

    wrap(patch, Engine, "delete_outputs", delete)


def a_retry_is_only_answered(patch):
    patch.setattr(Scheduler, "retry", lambda scheduler, campaign, tasks, then: then())


BUGS = [
    (a_withdrawn_revision_may_still_win, [], ["releases"], "a redone revision stands"),
    (a_redo_counts_its_revisions_from_one, [], ["releases"], "two commands under one revision"),
    (a_cancelled_redo_is_taken_over_twice, [], ["releases"], "two campaigns stand for a task"),
    (a_delete_of_superseded_outputs_takes_all, [], ["releases"], "deleted unasked"),
    (a_retry_is_only_answered, ["doomed"], ["releases"], "a retried task is held"),
    (release_at_the_first_commit, ["hot"], [], "early delete"),
    (cancel_takes_the_others_files, ["joins", "stalls"], ["cancel"], "early delete"),
    (claims_outlive_a_cancel, ["joins"], ["cancel"], "slow release"),
    (claim_lapses_between_retries, ["flaky"], [], "early delete"),
    (deletes_before_the_commit_is_durable, [], ["deposed"], "early delete"),
    (no_fencing, [], ["deposed"], "accepted but not durable"),
    (no_barrier_before_new_claims, ["late", "crowd"], ["late"], "early delete"),
    (a_suspect_node_is_given_up_at_once, ["split"], ["node_restart"], "recalled twice"),
    (complaints_are_ignored, ["split"], ["node_obstructed"], "slow to avoid"),
    (
        claims_go_ahead_with_no_write_off,
        ["late", "split"],
        ["node_hung", "commands"],
        "early delete",
    ),
    (
        the_census_forgets_the_copies_of_an_absent_node,
        ["joins", "hot", "split", "late", "crowd"],
        ["node_cut"],
        "false census",
    ),
    (every_result_wins, [], ["repeats", "worker_pause"], "two winners"),
    (every_node_gets_all_it_can_hold, ["split"], [], "over the cap"),
    (space_is_credited_twice, ["tiny"], [], "space credited twice"),
    (a_failed_recall_leaks_its_space, [], ["library_restart"], "space leaked"),
    (a_lost_delete_is_never_sent_again, [], ["lost", "late"], "slow release"),
    (a_new_leader_ignores_the_disks, [], ["failover"], "recalled twice"),
    (
        the_only_copy_is_taken_for_a_spare_after_a_rollback,
        ["late", "crowd"],
        ["node_rollback"],
        "early delete",
    ),
    (
        a_spare_stays_condemned_when_the_other_copy_is_gone,
        ["hot", "split", "stalls"],
        ["node_turns"],
        "early delete",
    ),
    (a_written_off_node_is_emptied_when_it_returns, ["split"], ["node_cut"], "early delete"),
    (a_winners_output_is_collected, [], [], "winner collected"),
    (lost_outputs_are_not_repaired, [], ["rot"], "outputs not repaired"),
    (racks_are_ignored, [], ["rack_lost"], "commit in one rack"),
    (absent_nodes_are_not_waited_for, [], ["rack_lost", "node_cut"], "false loss"),
    (outputs_stay_in_one_rack, [], ["rack_lost"], "outputs not spread"),
    (a_refused_output_counts_as_delivered, ["delivered"], ["in_the_way"], "false delivery"),
    (
        files_are_removed_with_no_tombstone,
        ["delivered"],
        ["releases", "redirect"],
        "removed with no tombstone",
    ),
    (the_manifests_never_hear_of_a_redo, ["delivered"], ["releases"], "superseded outputs stand"),
    (a_returning_node_starts_no_sweep, ["delivered"], ["failover"], "outputs not delivered"),
    (any_plan_counts_as_certified, ["joins", "hot", "strays", "tiny", "late"], [], "gridlock"),
    (everything_is_refused, [], [], "false refusal"),
]


@pytest.mark.parametrize(
    ("plant", "traits", "faults", "rule"), BUGS, ids=[b[0].__name__ for b in BUGS]
)
def test_a_planted_bug_is_caught(monkeypatch, plant, traits, faults, rule):
    with monkeypatch.context() as patch:
        patch.setattr(leaders, "validate", lambda _: None)  # it would often be first
        plant(patch)
        seed = next((s for s in range(MAX_SEEDS) if broken_rule(s, traits, faults) == rule), None)
    assert seed is not None
    assert broken_rule(seed, traits, faults) is None, "the seed fails without the bug too"
