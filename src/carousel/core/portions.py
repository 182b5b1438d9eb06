"""How much of a job that may concern millions is done at a time, so that no step is long.

The seeded trials make these tiny, so that faults fall in the middle of such jobs.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Portions:
    files: int = 2**17  # that one step handles with arrays, in 10 to 20 ms
    deletes: int = 2**12  # copies that one step marks, and that a node deletes at a time
    ready: int = 2**14  # of a campaign's ready tasks are objects, and the others wait in arrays
    flood: int = 2**7  # files that arrive for one step: the next are then queued with arrays
