"""A change of settings never gives a command that was replaced a new lease of life."""

import re

import pytest

from carousel.protocol.commands import Amend, Sent, SettingsChange
from tests.support.productions import Works

ENV = SettingsChange(env={"TAG": "3"})


def with_a_redo():
    site = Works(2)
    site.head("reco", intermediate=True)
    site.step("merge", "reco", {"group_by": "all"})
    site.settle()
    site.redo("reco", [0, 1])
    return site, site.catalog.campaign("reco"), site.catalog.campaign("fix")


@pytest.mark.parametrize("at_once", [True, False])
def test_a_redo_does_not_carry_a_replaced_command_into_a_new_revision(at_once):
    site, reco, fix = with_a_redo()
    site.command(Amend(campaign="reco", command=["good"], settings=ENV if at_once else None))
    site.command(Amend(campaign="reco", settings=ENV))
    assert (fix.facts.commands[-1], fix.revision) == (["good"], reco.revision)


def test_a_redo_keeps_a_command_of_its_own_and_its_new_revision_is_named():
    site, _, fix = with_a_redo()
    site.command(Amend(campaign="fix", command=["special"]))
    answer = site.command(Amend(campaign="reco", command=["good"], settings=ENV))
    assert fix.facts.commands[-1] == ["special"]
    assert f"fix runs revision {fix.revision}" in answer.message


def test_an_amendment_of_the_priority_and_the_environment_names_one_revision():
    site, reco, _ = with_a_redo()
    answer = site.command(Amend(campaign="reco", priority=3, settings=ENV))
    assert re.findall(r"(?:it|and) runs revision (\d+)", answer.message) == [str(reco.revision)]
    assert "priority 3" in answer.message


def test_two_commands_never_get_one_number():
    site, reco, fix = with_a_redo()
    site.command(Amend(campaign="fix", command=["special"], settings=ENV))
    site.command(
        Amend(campaign="reco", command=["new"], settings=SettingsChange(env={"TAG": None}))
    )
    assert reco.facts.commands[-1] == ["new"] and reco.revision not in fix.revisions


@pytest.mark.parametrize("own_command", [False, True])
def test_a_sent_file_does_not_make_a_redo_s_old_command_the_newer(own_command):
    site, _, _ = with_a_redo()
    if own_command:
        site.command(Amend(campaign="fix", command=["special"]))
    site.settle()
    site.command(Amend(campaign="reco", command=["new"]))
    site.amend("reco", sent={"cuts": Sent(sha256="a" * 64, size=1)})
    site.redo("merge", [0], "again")
    assert site.catalog.campaign("again").spec.command == ["new"]
