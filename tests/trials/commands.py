"""Seeded trials of two owners' commands to one production, through the coordinator's expansion."""

from collections import Counter
from random import Random

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.errors import CarouselError
from carousel.protocol import commands as c
from tests.support.commanding import Commanded
from tests.trials.checks import require

FILES, COMMANDS, REST_S = 6, 10, 1_500
OWNERS = "ann", "bob"
READINGS = {}, {"files_per_task": 2}, {"group_by": "all", "files_per_task": 4}, {"with_raw": True}


class CommandTrial:
    """Each command is given while the site is at rest, so all that is recorded is its doing."""

    def __init__(self, seed, folder):
        self._rng, self.site, self.seen = Random(seed), Commanded(folder, FILES), Counter()
        self._parents = {"head": None}  # of each campaign that an owner has submitted
        self._owners, self._redos, self._cancelled = {"head": "ann"}, [], {}

    def run(self):
        self._submit()
        for number in range(COMMANDS):
            self.site.wait(REST_S)
            self._check_the_cancelled()
            name = self._rng.choice(list(self._parents))
            if self._rng.random() < 0.3:
                self.site.delete(name)
            else:
                self._give(self._draw(name, number))
        return self.seen

    def _submit(self):
        rng, site = self._rng, self.site
        site.head("head", first=rng.choice([(), (1, 2, 4)]), intermediate=rng.random() < 0.3)
        for name in ("first", "second", "third")[: rng.randint(1, 3)]:
            parent, reading = rng.choice(list(self._parents)), rng.choice([None, None, *READINGS])
            if reading is None:
                site.reduction(name, parent, rounds=rng.randint(1, 2))
            else:
                site.step(
                    name, parent, {} if "with_raw" in reading and parent != "head" else reading
                )
            self._parents[name], self._owners[name] = parent, rng.choice(OWNERS)
        for name, owner in self._owners.items():
            site.assign(name, owner)

    def _draw(self, name, number):
        rng, campaign = self._rng, self.site.catalog.campaign(name)
        redo = c.Redo(
            campaign=name, name=f"redo{number}", command=rng.choice([None, [f"v{number}"]])
        )
        choices = [
            *[c.Amend(campaign=name, command=[f"v{number}"])] * 2,
            *[replace(redo, revision=rng.choice(campaign.revisions))] * 2,
            replace(redo, tasks=["0" if campaign.step else "t1"]),
            replace(redo, missing_inputs=True),
            *self._redos[-2:],
        ]
        return rng.choice(choices + [c.ChangeCampaign(campaign=name, verb="cancel")] * (number % 2))

    def _give(self, command):
        site, owner = self.site, self._owners[command.campaign]
        before = len(site.batches)
        foretold = site.give(replace(command, dry_run=True), owner)
        require(not site.records_since(before), "a dry run is recorded", f"{command}")
        is_refused = isinstance(foretold, CarouselError)
        lost_at = None if is_refused else self._rng.choice([None, None, *range(5)])
        answer = site.give(command, owner, lost_at)
        records, told = site.records_since(before), f"{command}: {foretold}, and then {answer}"
        require(isinstance(answer, CarouselError) == is_refused, "false dry run", told)
        if is_refused:
            require(not records, "a refusal is recorded", told)
            self.seen[type(answer).__name__] += 1
            return
        require(not site.engine.redos.unfinished(), "answered before its redo", told)
        if command in self._redos:
            kinds = r.Amended, r.RevisionWithdrawn, r.TasksChanged
            require(not any(isinstance(it, kinds) for it in records), "a repeat acts", told)
            self.seen["repeats"] += 1
        elif isinstance(command, c.Redo) and answer.tasks:
            self._redos.append(command)
        elif isinstance(command, c.ChangeCampaign) and self._parents[command.campaign]:
            self._cancelled[command.campaign] = self._commits(command.campaign)
        site.wait(REST_S)
        self._check_superseded(command, foretold, site.records_since(before))

    def _check_superseded(self, command, foretold, records):
        changed = (it for it in records if isinstance(it, r.TasksChanged))
        superseding = (it.campaign for it in changed if it.state == TaskState.SUPERSEDED)
        names = {self.site.catalog.campaigns[it].root.name for it in superseding}
        for name in names:
            require(f"of {name}" in foretold.message, "false dry run", f"{name}: {foretold}")
        submitted, owner = {it.partition(".")[0] for it in names}, self._owners[command.campaign]
        for name in submitted:  # another's output goes only with one that it was made from
            sources = {it for it in self._above(name) if self._owners[it] == owner}
            is_input = name in list(self._above(command.campaign))[1:]
            allowed = self._owners[name] == owner or (sources & submitted and not is_input)
            require(allowed, "another owner's outputs", f"{command} superseded some of {name}")
            self.seen["superseded"] += 1

    def _above(self, name):
        while name:
            yield name
            name = self._parents[name]

    def _commits(self, name):
        its = [it for it in self.site.catalog.campaigns if it.step and it.name.startswith(name)]
        return sum(self.site.fates[it.name, "committed"] for it in its)

    def _check_the_cancelled(self):
        for name, commits in self._cancelled.items():
            is_cancelled = self.site.catalog.campaign(name).facts.phase == Phase.CANCELLED
            require(is_cancelled and self._commits(name) == commits, "a cancelled step runs", name)
