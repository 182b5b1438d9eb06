"""All the outputs of one revision come from one build of its container's image."""

import pytest

from carousel.sim.workers import Worker
from carousel.worker.container import build_of
from tests.support.productions import Works


@pytest.fixture
def builds(monkeypatch):
    """Return the build that each host has. `None` stands for all the others."""
    store, by_host = Worker._store, {None: "first"}

    def storing(worker, run):
        result = store(worker, run)
        result.image = by_host.get(worker.host, by_host[None])
        return result

    monkeypatch.setattr(Worker, "_store", storing)
    return by_host


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_rebuilt_image_commits_only_under_a_new_revision(builds, fails_over):
    site = Works(40, pools={"grid": (2, 1)})
    site.head("reco", container="/images/reco.sif")
    site.until(lambda: site.status("reco").committed >= 3)
    builds[None] = "second"
    if fails_over:
        site.fail_over()
    site.until(lambda: site.status("reco").why.limit == "breaker")
    site.amend("reco", env={"BUILD": "2"})
    site.finish("reco")
    assert {(it.revision, it.image) for it in site.ledger.values()} == {(1, "first"), (2, "second")}


def test_two_builds_that_finish_together_do_not_both_commit(builds):
    site = Works(12, pools={"grid": (2, 1)})
    builds[site.nodes.workers[0].host] = "second"
    site.head("reco", container="/images/reco.sif")
    site.finish("reco")
    assert len({it.image for it in site.ledger.values()}) == 1


def test_a_redo_is_held_to_the_build_of_its_revision(builds):
    site = Works(3)
    site.head("reco", container="/images/reco.sif")
    site.finish("reco")
    builds[None] = "second"
    site.fail_over()
    site.redo("reco", [0])
    site.until(lambda: site.status("fix").held)


def test_a_build_is_told_by_its_bytes_and_not_by_its_place(tmp_path):
    for name, header in (("a", b"id 1"), ("copy", b"id 1"), ("b", b"id 2")):
        (tmp_path / name).write_bytes(header + bytes(9_000))
    first, copy, second = (build_of(f"{tmp_path}/{name}") for name in ("a", "copy", "b"))
    assert first == copy != second and not build_of("docker://alma:9")
