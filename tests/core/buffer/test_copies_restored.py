"""A restore keeps the staged files whose ids still mean the same bytes, and no others."""

import random

import pytest

from carousel.core.buffer.validity import are_valid, identify
from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.protocol import editions, listing
from carousel.protocol.base import first_id
from carousel.protocol.storage import Copy, Staged, StorageHello
from tests.support.changing_sites import correct
from tests.support.expected_failures import need
from tests.support.restores import last_orders
from tests.support.scheduler import Site, each, inventory, task_table, tidy


class Backups(Site):
    """A site that goes back to real snapshots, and whose nodes remember their last shares."""

    def __init__(self, table, **options):
        self.orders = {}
        super().__init__(table, **options)
        self.blobs = {"inventory": FileBatch(table)}
        self.orders = last_orders(self)

    def submit(self, name, tasks, **spec):
        self.blobs[name] = TaskBatch(task_table(tasks))
        return super().submit(name, tasks, **spec)

    def back_up(self):
        return snapshot.take(self.catalog, whole=True)

    def restore(self, backup, lossless=False):
        self.catalog = snapshot.restore(backup[0], backup[1].items(), self.blobs.__getitem__)
        floor = first_id(self.engine.context.epoch + 1)
        self.catalog.apply(r.RestoredFromBackup(self.now, floor, lossless=lossless))
        self.fail_over()

    def dial(self):
        super().dial()
        for _, hello in self.nodes.wire.sent:
            if isinstance(hello, StorageHello) and (order := self.orders.get(hello.name)):
                hello.last_share_bytes, hello.last_sharing = order.share_bytes, order.sharing

    def staged(self):
        return {
            n: row.file for node in self.nodes.storage.values() for n, row in node.staged.items()
        }


def staging(files=20):
    """Returns a site that has staged 20 claimed files, and its backup from before it read any."""
    site = Backups(tidy(files), shares=(10, 10, 10), pools={"grid": (1, 50)})
    site.submit("reco", each(range(20)), seconds=50_000)
    backup = site.back_up()
    site.wait(2_000)
    assert len(site.staged()) == 20
    return site, backup


@pytest.mark.parametrize("lossless", [True, False])
def test_claimed_files_outlast_a_restore(lossless):
    site, backup = staging()
    before = site.staged()
    site.restore(site.back_up() if lossless else backup, lossless)
    site.wait(1_000)
    assert site.staged() == before
    site.restore(site.back_up())  # of the restored catalog
    site.finish()
    assert max(site.reads.values()) == 1


@pytest.mark.parametrize(
    ("known", "stay"),
    [("nothing", False), ("the backup's", True), ("a forgotten one", False), ("void", False)],
)
def test_copies_with_no_edition_stay_only_if_their_node_knew_an_edition_of_the_backup(known, stay):
    site, backup = staging(files=30)
    correct(site, tidy(30), [25])
    edition = {
        "nothing": editions.UNKNOWN,
        "the backup's": editions.as_of(0),
        "a forgotten one": editions.as_of(site.catalog.site.files_edition),
        "void": editions.VOID,
    }[known]
    for node in site.nodes.storage.values():
        node.staged = {n: Copy(n, it.file, it.size, edition) for n, it in node.staged.items()}
    before = site.staged()
    site.restore(backup)
    site.wait(2_000)
    assert len(before) == len(site.staged()) == 20
    assert len(before.keys() & site.staged().keys()) == 20 * stay


def test_copies_of_which_nothing_is_known_outlast_a_restore_that_loses_nothing():
    site, _ = staging()
    for node in site.nodes.storage.values():
        node.staged = {n: Copy(n, it.file, it.size) for n, it in node.staged.items()}
    before = site.staged()
    site.restore(site.back_up(), lossless=True)
    site.wait(2_000)
    assert site.staged() == before


def test_a_copy_of_a_forgotten_correction_that_arrives_after_the_restore_is_not_used():
    site, backup = staging()
    correct(site, tidy(20), [3])
    site.wait(1_000)
    ((node, copy),) = [
        (node, it)
        for node in site.nodes.storage.values()
        for it in node.staged.values()
        if it.edition
    ]
    node.arriving[copy.copy] = node.staged.pop(copy.copy)
    site.restore(backup)
    site.wait(0)
    node.staged[copy.copy] = node.arriving.pop(copy.copy, copy)
    site.engine.receive(site.now, node.peer, [Staged([copy])])
    assert not site.engine.scheduler.buffer.servable[3]


def test_a_read_for_a_forgotten_correction_that_tape_still_has_on_order_is_not_used():
    site, backup = staging()
    correct(site, tidy(20), [3])
    site.until(lambda: 3 in site.engine.scheduler.buffer.ordered)
    ordered = site.engine.scheduler.buffer.ordered[3].id
    site.restore(backup)
    site.wait(2_000)
    assert len(site.staged()) == 20 and ordered not in site.staged()


def test_of_forgotten_corrections_only_the_corrected_files_are_read_again():
    site, backup = staging()
    for files in ([3, 4, 11], [7], [19]):
        correct(site, tidy(20), files)
        site.wait(1_000)
    before = site.staged()
    site.restore(backup)
    site.wait(2_000)
    assert len(before) == len(site.staged()) == 20
    assert {before[copy] for copy in before.keys() - site.staged().keys()} == {3, 4, 7, 11, 19}


@pytest.mark.parametrize("seed", range(20))
def test_no_history_of_corrections_and_restores_makes_a_copy_pass_for_other_bytes(seed):
    """Any backup may be restored, of any branch. Nodes miss events, and may never have deleted."""
    draw, table = random.Random(seed), tidy(40)
    site, early = (Backups(it, pools={"grid": (1, 1)}) for it in (table, table.slice(0, 8)))
    site.blobs = early.blobs
    site.restore(early.back_up())
    site.submit("reco", each(range(8)), seconds=50_000)
    meant, made = [0] * 8, {}  # the turn that gave each file its bytes; and each copy ever made
    backups = [(site.back_up(), meant.copy())]
    meant_from = {0: meant.copy()}  # by the first copy's number: what a read ordered then was for
    for turn in range(1, 25):
        next_id = site.engine.context.next_id
        away = draw.choice([None, None, *site.nodes.storage.values()])
        if away:
            away.kill(site.now)
        match draw.choice(["correct", "add", "restore", "restore"]):
            case "correct":
                correct(site, table, [file := draw.randrange(len(meant))])
                meant[file] = turn
            case "add":
                site.blobs[blob := f"files{turn}"] = FileBatch(table.slice(len(meant), 1))
                site.engine.add_files(site.now, 0, (blob, site.blobs[blob]))
                site.submit(f"c{turn}", [[len(meant)]], seconds=50_000)
                meant.append(turn)
            case "restore":
                backup, then = draw.choice(backups)
                site.restore(backup)
                meant = then.copy()
        meant_from[next_id] = meant.copy()
        site.wait(draw.choice([1, 200]))
        for name, node in site.nodes.storage.items():
            for row in node.staged.values():
                ordered_for = meant_from[max(it for it in meant_from if it <= row.copy)]
                made[row.copy] = name, row, ordered_for[row.file]
        if away:
            away.restart(site.now)
            site.dial()
            site.wait(1)
        for name, row, content in made.values():
            store = site.engine.scheduler.buffer.stores[site.catalog.node_ids[name]]
            rows = identify(site.catalog, listing.pack_listed([row]))
            is_right = row.file < len(meant) and content == meant[row.file]
            assert are_valid(site.catalog.files, store, rows)[0] == is_right
        backups.append((site.back_up(), meant.copy()))


def test_unchanged_files_outlast_the_restore_of_a_correction_that_was_undone():
    site, earlier = staging()
    correct(site, tidy(20), [3])
    site.wait(1_000)
    before = site.staged()
    for backup in (earlier, site.back_up()):
        site.restore(backup)
        site.wait(1_000)
    assert len(before.keys() & site.staged().keys()) == 19


@pytest.mark.parametrize(
    "places",
    [
        [65],
        [2_000, 2_000],
        [4_200],
    ],
    ids=str,
)
def test_unchanged_files_outlast_a_restore_that_forgets_scattered_corrections(places):
    site, backup = staging(count := 3 * sum(places))
    files = [0, *range(2, count - 3, 3)]  # the nearest are on each side of 1
    for turn in range(len(places)):
        correct(site, tidy(count), files[turn :: len(places)])
        site.wait(1_000)
    need(len(before := site.staged()) == 20)
    site.restore(backup)
    site.wait(2_000)
    read_again = {before[copy] for copy in before.keys() - site.staged().keys()}
    assert read_again == {file for file in files if file < 20}


def test_files_from_before_another_restore_outlast_a_second_one_of_the_same_backup():
    site, backup = staging()
    before = site.staged()
    for _ in range(2):
        site.restore(backup)
        site.wait(1_000)
    assert site.staged() == before


@pytest.mark.parametrize("checkpoint", [False, True])
def test_an_id_that_is_given_anew_does_not_take_the_copy_of_the_forgotten_file(checkpoint):
    site, _ = staging()
    before = site.staged()
    site.blobs |= {
        "inventory": FileBatch(tidy(20).slice(0, 10)),
        "again": FileBatch(tidy(20).slice(10)),
    }
    early = Backups(tidy(20).slice(0, 10), shares=(10, 10, 10)).back_up()
    site.restore(early)
    site.engine.add_files(site.now, 0, ("again", site.blobs["again"]))
    if checkpoint:
        facts, pages = site.back_up()
        assert snapshot.restore(facts, pages.items(), site.blobs.__getitem__).files.floor[10:].all()
    site.offer("other", each(range(20)), seconds=50_000)
    site.wait(2_000)
    kept = sorted(file for copy, file in site.staged().items() if copy in before)
    assert len(site.staged()) == 20 and all(file < 10 for file in kept)
    assert site.catalog.files.floor[10:].all() and not site.catalog.files.floor[:10].any()


@pytest.mark.parametrize("seed", range(12))
def test_kept_files_from_far_along_the_sweep_never_trap_the_buffer(seed):
    draw = random.Random(seed)
    site = Backups(inventory([draw.randrange(6) for _ in range(90)]), shares=(7, 7, 7))
    files = draw.sample(range(90), 90)
    site.submit("joined", [files[at : at + 3] for at in range(0, 90, 3)], seconds=200)
    site.submit("single", each(draw.sample(range(90), 40)), seconds=100)
    site.wait(draw.randrange(300))
    backup = site.back_up()
    site.wait(draw.randrange(300, 1_500))
    site.restore(backup)
    site.until(
        lambda: site.used_bytes > site.cap_bytes or all(c.ended for c in site.catalog.campaigns)
    )
    assert site.used_bytes <= site.cap_bytes
