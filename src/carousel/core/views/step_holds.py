"""Why a step is held although none of its tasks has failed, and the remedy.

A hold is derived from the present state and never stored. It ends as soon as its cause does.
"""

import shlex
from typing import NamedTuple

from carousel.core.steps.reader import Reader
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views import group_limit
from carousel.core.views.observed import Observed
from carousel.protocol.status import Why
from carousel.units import count

MAX_PATTERNS_SHOWN = 5


class Hold(NamedTuple):
    why: Why
    stops: bool  # nothing else is left that the step could do
    for_room: bool = False  # other campaigns may end it, by freeing room in the output area


def hold_of(of: Observed, queue: TaskQueue) -> Hold | None:
    """Return the first of a step's holds, if it has any. A group's limit holds its parent too."""
    if why := group_limit.why_held(of, queue):
        return Hold(why, stops=True)
    reader = of.production.readers.get(queue.id)
    if not reader or queue.campaign.ended:
        return None
    return unmatched_pattern(reader) or _too_many_files(reader) or _too_little_room(reader)


def earlier_cuts(of: Observed, queue: TaskQueue) -> str:
    """Return a clause for a step that has ended, if release 0.5.0 cut a group with no limit."""
    reader = of.production.readers.get(queue.id)
    if reader and reader.former.was_cut_unasked and queue.campaign.ended:
        return "; an earlier release may have cut its groups into tasks with partial results"
    return ""


def unmatched_pattern(reader: Reader) -> Hold | None:
    former, name = reader.former, reader.campaign.name
    if not (patterns := former.matches.unmatched[:MAX_PATTERNS_SHOWN]):
        return None
    is_final = former.matches.parent_has_ended
    message = (
        f"no output of {reader.step.parent.name} {'has' if is_final else 'so far has'} a file that "
        f"matches {' or '.join(map(repr, patterns))}, so no task runs. If that is a slip, submit "
        "the step again under a new name, and then cancel this one. If such files are rare or "
        "absent, make the pattern optional"
    )
    options = (f"--optional-files={it}" for it in patterns)
    commands = [shlex.join(["carousel", "amend", name, *options]), f"carousel cancel {name}"]
    stops = reader.starved and (is_final or former.lacks_room)
    return Hold(held(message, commands), stops, for_room=not is_final)


def _too_many_files(reader: Reader) -> Hold | None:
    former, most = reader.former, reader.selection.most_files
    if not former.oversized:
        return None
    example = former.oversized_example()
    groups = f"the group of {example!r}" if example else "its group"
    if former.oversized > 1:
        groups = f"each of {count(former.oversized, 'group')}, such as that of {example!r},"
    message = (
        f"{groups} has more files than the {most:,} that one task can read. With a limit, the "
        "group is cut into several tasks, whose partial results a further step can join"
    )
    commands = [f"carousel amend {reader.campaign.name} --files-per-task {most}"]
    no_more = former.has_all or former.lacks_room
    return Hold(held(message, commands), stops=no_more and reader.starved)


def _too_little_room(reader: Reader) -> Hold | None:
    former, parent = reader.former, reader.step.parent
    if former.may_cut or not former.lacks_room or not former.gathered:
        return None
    message = (
        f"a group must be read whole, and the output area has no room for the rest of it beside "
        f"the {count(former.gathered, 'output')} of {parent.name} that wait. Free or add room, "
        f"let {parent.name} keep its outputs, or set a limit, so that groups are cut into several "
        "tasks with partial results"
    )
    keep = ["--no-intermediate"] * parent.spec.intermediate
    keep += ["--no-drop"] * bool(parent.destination and parent.destination.drop)
    commands = [f"carousel amend {parent.name} {' '.join(keep)}"] * bool(keep)
    commands += [
        f"carousel amend {reader.campaign.name} --files-per-task {reader.selection.most_files}"
    ]
    return Hold(held(message, commands), stops=reader.starved, for_room=True)


def held(message: str, commands: list[str]) -> Why:
    return Why(limit="held", message=message, commands=commands, blocked=True)
