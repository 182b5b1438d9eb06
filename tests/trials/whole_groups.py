"""Trials in which no group has a reason to be cut, and many gain outputs in a redo."""

from dataclasses import replace as with_fields

from msgspec.structs import replace

from carousel.protocol import commands as c
from tests.trials.production import ProductionTrial
from tests.trials.sites import Declaration


class GroupTrial(ProductionTrial):
    def __init__(self, seed: int) -> None:
        super().__init__(seed, [])
        for node in self.nodes.storage.values():
            node.output_limit_bytes = self.limit_bytes = 10**9
        self.site.campaigns[0] = self._changed(self.site.campaigns[0])

    def _changed(self, declared: Declaration, **keys: object) -> Declaration:
        spec = replace(declared.spec, intermediate=False, destination=None, **keys)
        self.checker.books.declarations[spec.name] = with_fields(declared, spec=spec)
        return self.checker.books.declarations[spec.name]

    def _declare(self, name: str, parent: str) -> Declaration:
        group_by = self._kinds.choice(["dataset", "dataset", "all"])
        reading = c.Reading(campaign=parent, files=["*.dat"], group_by=group_by)
        return self._changed(super()._declare(name, parent), outputs_of=reading)

    def _plan(self) -> None:
        super()._plan()
        for _ in range(3):
            self.clock.at(self._rng.uniform(0.5, 1) * self.site.span_s, self._redo_some)

    def _redo_some(self) -> None:
        name = self.site.campaigns[0].spec.name
        if keys := {key for key in self.checker.standing(name) if self._rng.random() < 0.5}:
            self._redo(c.Redo(campaign=name, name=f"redo{next(self._names)}"), keys)
