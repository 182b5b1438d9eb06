"""Tasks that read in place go to the machines that have their inputs."""

from random import Random

import pytest

from carousel.core.tasks.nearness import machine_of
from carousel.sim import workers
from tests.support.scheduler import Site, each, tidy

FILES = 300


def run(monkeypatch, machines, slots, **spec):
    """Return the share of the tasks that ran beside their input, and when the last ended."""
    hosts, hello, draw = {}, workers.WorkerHello, Random(1)

    def on_a_machine(name, _, *rest, **more):
        hosts.setdefault(name, machines[len(hosts) % len(machines)])
        return hello(name, f"{hosts[name].upper()}.example.org", *rest, **more)

    with monkeypatch.context() as patch:
        patch.setattr(workers, "WorkerHello", on_a_machine)
        site = Site(tidy(FILES), pools={"grid": (len(machines), slots)})
        near = []
        site.started = lambda one: near.append(hosts[one.worker.name] == one.attempt.inputs[0].node)
        seconds = [draw.uniform(30, 90) for _ in range(FILES)]
        site.submit("all", each(range(FILES)), seconds=seconds, **spec)
        site.finish()
    return sum(near) / len(near), site.ends["all"]


@pytest.mark.parametrize("slots", [1, 100], ids=["slots are short", "tape sets the pace"])
def test_most_tasks_run_beside_their_input_and_none_later_for_it(monkeypatch, slots):
    by_chance, end_s = run(monkeypatch, ["s1", "s2", "s3"], slots)
    near, near_end_s = run(monkeypatch, ["s1", "s2", "s3"], slots, in_place=True)
    assert near > 0.9 > by_chance and near_end_s < 1.02 * end_s


def test_the_files_of_a_node_with_no_worker_are_not_left_behind(monkeypatch):
    _, end_s = run(monkeypatch, ["s1"], 3)
    assert run(monkeypatch, ["s1"], 3, in_place=True)[1] < 1.02 * end_s


def test_addresses_are_not_cut_like_names():
    assert machine_of("10.0.0.1") != machine_of("10.0.0.2")
