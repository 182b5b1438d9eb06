"""A site in virtual time that is given every command."""

from itertools import count

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import TaskState
from carousel.core.outputs import deletion
from carousel.errors import CarouselError, NotFound
from carousel.protocol import commands as c
from carousel.sim.scenario import Work
from carousel.sim.workers import Script
from tests.support.scheduler import Site, task_table

_names = count(1)


class Steered(Site):
    drained = False

    def overflowed(self, node, copy):
        """A drain shrinks a share under the reads that are on order, and the node refuses them."""
        assert self.drained, f"{node.name} was sent more than its share"


def give(site, command, tasks=None):
    """As a coordinator does, without waiting for the answer. A refusal is an answer too."""
    site.drained |= isinstance(command, c.ChangeNode)
    try:
        if isinstance(command, c.Redo):
            _redo(site, replace(command, name=f"redo{next(_names)}"), tasks)
        elif isinstance(command, c.DeleteOutputs):
            members = deletion.scope(site.catalog.campaign(command.campaign))
            made = [(m.id, np.flatnonzero(m.state >= TaskState.COMMITTED)) for m in members]
            outputs = [(member, its, np.ones(len(its), int)) for member, its in made]
            site._ask(site.engine.delete_outputs, command, outputs)
        else:
            if tasks:
                _require(site.catalog.campaign(command.campaign), tasks)
            site._ask(site.engine.command, command, tasks and np.array(tasks, np.int32))
    except CarouselError:
        pass


def _require(campaign, tasks):
    if max(tasks or [-1]) >= campaign.tasks.count:
        raise NotFound("no such task")


def _redo(site, redo, tasks):
    campaigns, parent = site.catalog.campaigns, site.catalog.campaign(redo.campaign)
    _require(parent, tasks)
    wanted = [parent.tasks.names[task] for task in tasks or ()]
    names = {m.id: m.tasks.names.take(list(range(m.tasks.count))) for m in parent.family}
    named = tasks and {m: np.flatnonzero(np.isin(its, wanted)) for m, its in names.items()}
    site.engine.redos.repeat(redo, named)
    site._ask(site.engine.withdraw, redo)
    parts = site.engine.redos.select(redo, named)
    if parts and redo.dry_run:
        site.engine.redos.forecast(redo, parts)
    elif parts and all(part.in_place for part in parts):
        site._ask(site.engine.redo_in_place, redo, parts)
    elif parts:
        listed = [part for part in parts if not part.in_place]
        rows = [(campaigns[part.campaign], task) for part in listed for task in part.tasks.tolist()]
        table = task_table([list(member.inputs(task)) for member, task in rows])
        table = table.set_column(0, "task", [[member.tasks.names[task] for member, task in rows]])
        ones, farm = np.ones(len(rows)), site.nodes.farm
        work = Work(table, 20 * ones, np.zeros(len(rows), int), ones)
        farm.scripts[redo.name] = Script(len(farm.scripts), redo.name, work, farm.events)
        site._ask(site.engine.redo, redo, parts, redo.name, TaskBatch(table))
