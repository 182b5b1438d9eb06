"""Which kinds of file may be read, given the campaigns that are over budget.

A file that is read for one task stays for all the others. So a campaign that is over budget keeps
out the files that it shares, and those that would only wait for them.
"""

import numpy as np

from carousel.core.plan.demand import Flags
from carousel.core.plan.progress import Progress
from carousel.core.recall.budgets import Budgets


class Filters:
    """Each is by kind. `tangled` campaigns have left too much on disk for tasks that cannot start,
    and may now read nothing that any chain of shared inputs links to what is in their way.
    """

    def __init__(self, progress: Progress, budgets: Budgets, tangled: frozenset[int]) -> None:
        kinds, live = progress.plan.kinds, progress.flags(budgets.accounts)
        soft, hard = progress.flags(budgets.soft), progress.flags(budgets.hard)
        barring, chained = np.zeros((len(live), len(live)), np.bool_), progress.flags(tangled)
        for one, other in budgets.barring:
            barring[progress.column[one], progress.column[other]] = True

        def passing(over: Flags, touched: Flags, linked: Flags) -> Flags:
            wanting = kinds.readers & (live & ~over)
            passes: Flags = wanting.sum(axis=1) > 0
            if barring[over].any():
                barred = (
                    touched[:, over] @ barring[over] | linked[:, over] @ barring[over] & chained
                )
                passes &= ~(barred & wanting).any(axis=1)
            return passes

        self._kinds, self._soft, self._barring, self._chained = kinds, soft, barring, chained
        self._wanting = live & ~soft
        self.new_visit = passing(soft, kinds.partners, kinds.linked)
        self.open_visit = passing(hard, kinds.partners, kinds.linked)
        self.due_task = passing(hard, kinds.readers, kinds.readers)  # for one with an input in
        self.debt: Flags = kinds.readers @ (live & ~progress.flags(budgets.stalled))
        self.stalled: Flags = kinds.readers @ progress.flags(budgets.stalled)
        self.closed = budgets.hard  # campaigns that may start no task

    def blockers(self, kinds: Flags) -> Flags:
        """By column, the campaigns for whose sake new visits leave out any of these kinds."""
        table, shut = self._kinds, kinds & ~self.new_visit
        wanting = table.readers[shut] & self._wanting
        barred = table.partners[shut] & (wanting @ self._barring.T)
        barred |= table.linked[shut] & ((wanting & self._chained) @ self._barring.T)
        barred |= table.readers[shut] & ~wanting.any(axis=1, keepdims=True)
        blockers: Flags = barred.any(axis=0) & self._soft
        return blockers
