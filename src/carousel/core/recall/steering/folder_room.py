"""The same rules of room, charged to the turn's allowance, and at a cost that suits tasks which
read folders of very many files.
"""

import numpy as np

from carousel.core.recall.report import Cause
from carousel.core.recall.steering.needs import Need, Refusal
from carousel.core.recall.steering.remembering_room import RememberingRoom
from carousel.core.recall.steering.room import Welcome
from carousel.protocol.commands import MAX_INPUTS_PER_TASK


class FolderRoom(RememberingRoom):
    def try_open(
        self, need: Need, task: int, sponsor: Need, welcome: Welcome, frees: bool = False
    ) -> Refusal | None:
        """A folder's refusal stands for the step, since a sweep asks at each of its files."""
        allowance, inputs = self._context.allowance, len(need.queue.campaign.inputs(task))
        if inputs <= MAX_INPUTS_PER_TASK:
            allowance.spend(inputs)
            return super().try_open(need, task, sponsor, welcome, frees)
        books, key = self._books, (need, task, frees, welcome.spills)
        if known := books.folder_refusals.get(key):
            return known
        if books.has_opened_a_folder and inputs > allowance.left:
            books.has_put_off_a_folder = True
            self._context.wake(self._context.now)
            return Refusal(Cause.ROOM, need)
        allowance.spend(inputs)
        if refusal := super().try_open(need, task, sponsor, welcome, frees):
            books.folder_refusals[key] = refusal
        return refusal

    def find_sharer(self, need: Need, new: list[int], welcome: Welcome) -> Need | None:
        """One file stands for all that have the same readers."""
        if len(new) > MAX_INPUTS_PER_TASK:
            self._books.distinct_claimants(new)
            new = list(dict(zip(map(self._books.claimants, new), new, strict=True)).values())
        return super().find_sharer(need, new, welcome)

    def _awaits_backlogs(self, files: list[int]) -> bool:
        if len(files) > MAX_INPUTS_PER_TASK and not self._knows_backlogs:
            self._books.distinct_claimants(files)  # which looks them up together
        return super()._awaits_backlogs(files)

    def _is_granted(self, files: list[int]) -> bool:
        guarded = self._guarded
        if len(files) <= MAX_INPUTS_PER_TASK or not guarded.guard:
            return super()._is_granted(files)
        is_frozen = guarded.frozen and any(map(guarded.is_frozen, files))
        return not is_frozen and guarded.guard.grant_all(np.array(files, np.int32))
