"""Paths with `{dataset}`, in virtual time."""

from carousel.core.catalog.datasets import Datasets
from tests.support.deliveries import Delivering
from tests.support.expected_failures import known, need


@known("journal/grid-delivery.md")
def test_a_tombstone_has_the_delivered_path_after_its_dataset_is_renamed(monkeypatch):
    site = Delivering(path="{dataset}/{output_id}/{file}")
    delivered = set(site.place.files)
    monkeypatch.setattr(Datasets, "take", lambda _, files: ["renamed"] * len(files))
    site.redo("reco", [0])
    site.settle()
    site.collect()
    removals = [entry for order in site.orders_of("RemoveFiles") for entry in order.entries]
    folders = {file.path.split("/")[0] for entry in removals for file in entry.files}
    need(folders)
    assert folders <= {path.split("/")[0] for path in delivered}
