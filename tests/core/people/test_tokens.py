"""A name stays with its account, and storage nodes hear which tokens are valid."""

import pytest

from carousel.core.catalog import records as r
from carousel.core.people import logins
from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.storage import Readers
from tests.support.core import Harness


def test_a_restored_catalog_with_no_token_takes_back_those_that_a_node_knows():
    core = Harness()
    core.catalog.apply(r.RestoredFromBackup(0, 1 << 41))
    core.engine.tokens.greet(7)
    assert (7, Readers([])) in core.engine.context.ready.sends


def sign_in(core, name, subject="account-1", role="owner", expires_at=100.0):
    sha256 = f"{len(core.sent) + core.requests:064}"
    said = {"name": name, "subject": subject, "role": role, "group": None}
    assert core.command(logins.SignIn(**said, sha256=sha256, expires_at=expires_at)).changed


def expire(core):
    core.wait(200)
    core.engine.at(core.now).tokens.end_expired()
    core.settle()


@pytest.mark.parametrize("name", ["ann", "Ann"])
def test_no_new_token_takes_the_name_of_an_expired_sign_in_unasked(name):
    sign_in(core := Harness(), "ann")
    expire(core)
    issue = c.IssueToken(name=name, role="owner", sha256="f" * 64)
    refusal = core.command(issue)
    assert isinstance(refusal, Conflict) and "carousel token revoke ann" in str(refusal)
    core.command(c.RevokeToken(name="ann"))
    assert core.command(issue).changed


def test_an_account_that_signs_in_under_a_new_name_loses_its_earlier_sign_ins():
    sign_in(core := Harness(), "eve", role="operator")
    sign_in(core, "eva", role="reader")
    valid = core.catalog.site.people.valid().values()
    assert [(it.name, it.role) for it in valid] == [("eva", "reader")]


def test_a_node_is_told_once_of_all_the_sign_ins_that_have_expired():
    core = Harness()
    for number in range(20):
        sign_in(core, f"p{number}", f"account-{number}")
    core.sent.clear()
    expire(core)
    told = [it for peer, it in core.sent if peer == core.peer["s1"] and isinstance(it, Readers)]
    assert told == [Readers([])]
