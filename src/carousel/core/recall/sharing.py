"""Moves the split of the cap, with each plan, as far as the accepted work can follow."""

from collections.abc import Callable

from carousel.core.buffer import copy_snapshot
from carousel.core.buffer.copies import Buffer
from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.peers import shares
from carousel.core.plan.demand import Demand, Ints, Want
from carousel.core.plan.guard import Fallback, Guard
from carousel.core.plan.proof import Proof
from carousel.core.plan.proposals import Proposal
from carousel.core.plan.splits import Choice, Options, choose


class Sharing:
    """From the start of one plan to its end."""

    def __init__(
        self, context: Context, buffer: Buffer, demand: Demand, waiting: list[Want], gap_bytes: int
    ) -> None:
        """A file of `gap_bytes` waits for room on one node."""
        self._context, self._buffer = context, buffer
        self._demand, self._waiting, catalog = demand, waiting, context.catalog
        out = shares.outage(context.settings, catalog, context.nodes)
        self._splits, in_force = shares.options(context.settings, catalog, self._used(), out)
        reach = list(map(out.within_reach, self._splits)) if out else self._splits
        self._options = Options(
            [tuple(split.values()) for split in self._splits],
            list(map(self._overfull, self._splits)),
            [self._widest_gap_bytes(split) < gap_bytes for split in reach],
            [tuple(split.values()) or (0,) for split in reach] if out else None,
            in_force,
            {it.campaign: catalog.campaigns[it.campaign].name for it in demand.wants + waiting},
            catalog.files.names.__getitem__,
        )
        self.choice = Choice(in_force)
        # A proof that leaves out a node's copies says nothing once that node has less room.
        self._all_counted = not (len(copy_snapshot.aside(buffer)) or copy_snapshot.unheard(context))

    @property
    def settled(self) -> bool:
        """Whether the split in force is the best for traffic, and suits all the work."""
        return self._options.in_force == self.choice.split == 0

    def choose(self, proposal: Proposal) -> Proposal:
        """Beside the loop."""
        if self._splits[0]:
            self.choice = choose(self._demand, self._waiting, proposal, self._options)
        return proposal

    def keep(self, plan: Proof) -> None:
        """Record the split in force, if this plan has a fixed order for it."""
        split, proof = self._options.splits[self._options.in_force], plan.fallback
        if not plan.has_joins or (
            proof and proof.fixed and sorted(split) in map(sorted, proof.splits)
        ):
            self._record(self._options.in_force)

    def move(
        self, on_disk: Ints, new_guard: Callable[[Fallback, Ints], Guard]
    ) -> tuple[bool, Guard | None]:
        """Say whether the split has changed, and give the guard for the new one."""
        number, fallback = self.choice.split, self.choice.fallback
        if number == self._options.in_force:
            return False, None
        guard = new_guard(fallback, on_disk) if fallback else None
        if guard:
            placed = self.choice.by_bytes or not self._overfull(self._splits[number])
            if not (placed and self._all_counted and guard.catch_up(on_disk)):
                return False, None
        self._record(number)
        return True, guard

    def _used(self) -> shares.Shares:
        return {store.name: store.used_bytes for store in self._buffer.stores}

    def _widest_gap_bytes(self, split: shares.Shares) -> int:
        used = self._used()
        return max([0, *(share_bytes - used.get(name, 0) for name, share_bytes in split.items())])

    def _overfull(self, split: shares.Shares) -> bool:
        return any(used_bytes > split.get(name, 0) for name, used_bytes in self._used().items())

    def _record(self, number: int) -> None:
        """While no task is joined, nothing depends on the ideal split, which may change freely."""
        needed = number or any(want.joined for want in self._demand.wants + self._waiting)
        split = self._splits[number] if needed else {}
        if split != self._context.catalog.site.split:
            self._context.record(r.SplitChosen(self._context.now, split))
