"""What the leader tells a tape service about the files that it has brought online."""

from carousel.core.interface import Ready
from carousel.core.outbox import Outbox
from carousel.protocol.tape import FileNeeds, Need
from tests.support.online_files import ask
from tests.support.scheduler import Site, each, tidy


def staged_site():
    site = Site(tidy(10))
    site.submit("some", each(range(5)), seconds=10_000)
    site.wait(300)
    return site


def test_only_files_with_no_copy_and_no_claim_may_go():
    answer = ask(site := staged_site(), [0, 7, 1_000])
    assert list(answer.needs) == [Need.BOOKED, Need.NONE, Need.NONE]
    assert answer.limit_bytes == site.cap_bytes == answer.spare_bytes + site.used_bytes


def test_the_claimed_files_of_a_lost_node_are_spare():
    site = staged_site()
    lost = [copy.file for copy in site.nodes.storage["s1"].staged.values()]
    site.catalog.site.drive_limit = 0
    site.nodes.storage["s1"].kill(site.now)
    site.wait(200)
    assert set(ask(site, lost).needs) == {Need.SPARE}


def test_a_leader_that_has_yet_to_hear_the_nodes_lets_nothing_go():
    site = staged_site()
    site.nodes.storage["s1"].kill(site.now)
    site.fail_over()
    site.wait(0.5)
    assert set(ask(site, range(10)).needs) == {Need.BOOKED}


def test_no_answer_that_lets_a_file_go_is_sent_ahead_of_the_log():
    answer = ask(site := staged_site(), [0, 7])
    ready = site.engine.context.ready
    assert answer in [it for _, it in ready.sends] and answer not in [it for _, it in ready.eager]


def test_a_service_that_is_not_on_duty_gets_no_room():
    assert ask(staged_site(), [7], peer=10**6) == FileNeeds()


def test_the_answer_waits_for_proof_that_its_sender_leads():
    sent, answer = [], (1, FileNeeds(bytes([Need.NONE]), 1, 1))
    outbox = Outbox(store=print, send=sent.extend, answer=print, drop=print, run=print)
    outbox.carry_out(Ready(sends=[answer]))
    assert outbox.append_due and not sent
    outbox.appending()
    outbox.appended()
    assert sent == [answer]
