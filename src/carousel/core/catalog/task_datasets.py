"""The dataset of each task. Commands, destinations, steps and remainders all go by this.

It is the task's cell in its table's column `dataset`, or else the dataset that its first file had
when the campaign was submitted or took the file in. A step's task has the dataset of the task on
tape that it stems from, but goes by any correction that came before the step.
"""

from typing import NamedTuple

from carousel.core.catalog.bulk import Ranges
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.datasets import Datasets
from carousel.core.catalog.steps import Ints


class TaskDatasets(NamedTuple):
    """For a root. A step's also serves for its parent's tasks."""

    inventory: Datasets
    table: Ranges | None  # by the keys of the nearest campaign that reads tape
    dataset_edition: int | None  # None for whichever is the latest

    @classmethod
    def of(cls, root: Campaign, inventory: Datasets) -> "TaskDatasets":
        reading, declared = root.spec.outputs_of, root.facts.declared
        if reading and not root.reads_tape:
            joins_datasets = reading.group_by == "input" and not declared.unmixed
            if joins_datasets or not declared.strict_inputs:
                return cls(inventory, None, declared.dataset_edition)
        while root.step and not root.reads_tape:
            root = root.step.parent
        return cls(inventory, root.tasks.datasets, declared.dataset_edition)

    @property
    def names(self) -> list[str]:
        return (self.table or self.inventory).names

    @property
    def source(self) -> Ranges | Datasets:
        """Two campaigns of a production agree on all datasets if this is the same object."""
        if self.table or self.dataset_edition is None:
            return self.table or self.inventory
        return self.inventory.as_of(self.dataset_edition)

    @property
    def follows_corrections(self) -> bool:
        return self.table is None and self.dataset_edition is None

    def numbers(self, root: Campaign, keys: Ints) -> Ints:
        """Return the place in `names` of each task's dataset."""
        while (step := root.step) and not root.reads_tape:
            root, keys = step.parent, step.sources.values[step.starts.values[keys]]
        if self.table:
            return self.table.numbers(keys)
        files = root.versions.first_files(keys)
        numbers = self.source.numbers(files)
        for first, edition in root.facts.dataset_editions:
            if self.dataset_edition is not None and edition > self.dataset_edition:
                numbers[keys >= first] = self.inventory.as_of(edition).numbers(files[keys >= first])
        return numbers

    def take(self, root: Campaign, keys: Ints) -> list[str]:
        names = self.names
        return [names[number] for number in self.numbers(root, keys).tolist()]
