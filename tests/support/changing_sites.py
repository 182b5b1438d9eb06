"""Sites in virtual time whose inventory is corrected, or grows."""

import pyarrow as pa

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from tests.support.scheduler import FILE_BYTES, Site, task_table, tidy


def correct(site, table, files, size=FILE_BYTES, retired=False):
    rows = table.take(files).append_column("id", pa.array(files, pa.int32()))
    rows = rows.set_column(3, "size", pa.array([size] * len(files)))
    batch = FileBatch(rows.append_column("retired", pa.array([retired] * len(files))))
    site.blobs[blob := f"correction {len(site.blobs)}"] = batch
    return site._ask(site.engine.add_files, None, None, (blob, batch))


def start(files):
    site = Site(table := tidy(files))
    site.blobs = {"inventory": FileBatch(table)}
    site.given, started = [], site.started

    def note(run):  # a run forgets its inputs once it has started
        site.given.append((run.start_s, run.attempt))
        started(run)

    site.started = note
    return site, table


PATTERNS = r.Patterns("files", ["*"], None, None, [])


class Growing:
    """The stand-in payload knows all of `tasks`, and the core only those listed so far."""

    def __init__(self, site, tasks, first, **options):
        self.site, self.tasks, self.lists = site, tasks, {}
        submit = site.engine.submit
        site.engine.submit = lambda now, request, spec, *_: submit(
            now, request, spec, *self._list(first), patterns=PATTERNS
        )
        site.submit("open", tasks, **options)
        del site.engine.submit
        self.campaign = site.catalog.campaign("open")

    def _list(self, count, first=0):
        blob = f"tasks {first} to {count}"
        table = task_table(self.tasks[first:count], first)
        return blob, self.lists.setdefault(blob, TaskBatch(table))

    def extend(self, count):
        piece = self._list(count, self.campaign.listed)
        return self.site._ask(self.site.engine.extend, self.campaign, *piece)

    def finish(self):
        self.site.tell("open", "close")
        self.site.until(lambda: self.campaign.ended)
        self.site.finish()
