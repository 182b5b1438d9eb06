"""The dataset of each task. Commands, destinations, steps and remainders all go by this.

It is the task's cell in its table's column `dataset`, or else the inventory's dataset of its first
file. A step's task has the dataset of the task on tape that it stems from.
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

    @classmethod
    def of(cls, root: Campaign, inventory: Datasets) -> "TaskDatasets":
        reading, declared = root.spec.outputs_of, root.facts.declared
        if reading and not root.reads_tape:
            joins_datasets = reading.group_by == "input" and not declared.unmixed
            if joins_datasets or not declared.strict_inputs:
                return cls(inventory, None)
        while root.step and not root.reads_tape:
            root = root.step.parent
        return cls(inventory, root.tasks.datasets)

    @property
    def names(self) -> list[str]:
        return (self.table or self.inventory).names

    def numbers(self, root: Campaign, keys: Ints) -> Ints:
        """Return the place in `names` of each task's dataset."""
        if self.table is None:
            return self.inventory.numbers(root.versions.first_files(keys))
        while (step := root.step) and not root.reads_tape:
            root, keys = step.parent, step.sources.values[step.starts.values[keys]]
        return self.table.numbers(keys)

    def take(self, root: Campaign, keys: Ints) -> list[str]:
        names = self.names
        return [names[number] for number in self.numbers(root, keys).tolist()]
