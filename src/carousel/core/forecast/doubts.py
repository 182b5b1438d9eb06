"""Which of a replay's ends cannot be trusted. journal/bugs/r18-forecasts-are-early.md has why."""

from collections.abc import Callable
from dataclasses import replace

from carousel.core.forecast import replay
from carousel.core.forecast.replay import Doubt, Ends
from carousel.core.forecast.scene import Scene
from carousel.core.parts import Parts

SOONER_FACTOR = 1.1  # an end is sooner than another if that is so many times as far off
# An end is unsure if it moves by the second factor when run times that are barely known move by the
# first. Near a pool's limit, they decide whether the drives begin to serve campaigns by turns.
LONGER_FACTOR, UNSURE_FACTOR = 1.2, 1.3
BESIDE_JOINS = "{} has tasks with several inputs, and the pace beside those cannot be foreseen"
UNTIMED = "much depends on the run time of {}, which is not well known yet"


def ends(scene: Scene, rest: Callable[[], None] = lambda: None) -> Ends:
    """Play the scene, and mark the ends that may be far too early."""
    progress, slower = scene.progress, Ends({}, 0)
    left = progress.by_campaign(progress.unread_by_kind + progress.owed_by_kind).tolist()
    wants = zip(progress.plan.demand.wants, left, strict=True)
    joined = [want.campaign for want, its in wants if want.joined and its > scene.room_bytes]
    untimed = {
        number: replace(it, lengths=replace(it.lengths, scale=LONGER_FACTOR * it.lengths.scale))
        for number, it in scene.works.items()
        if it.is_untimed
    }
    if untimed and len(scene.works) > 1:
        other = replace(scene, progress=progress.detached(), works={**scene.works, **untimed})
        slower = replay.ends(other, rest)
    played = replay.ends(scene, rest)
    found = dict(played.by_campaign)
    last_s, last = max([(found[it].after_s, it) for it in joined if it in found], default=(0, 0))
    for number, end in found.items():
        if SOONER_FACTOR * end.after_s < last_s and number in progress.column:
            found[number] = replace(end, doubt=Doubt(BESIDE_JOINS, last))
        elif slower.by_campaign.get(number, end).after_s > UNSURE_FACTOR * end.after_s:
            largest = max(untimed, key=lambda it: untimed[it].unstarted)
            found[number] = replace(end, doubt=Doubt(UNTIMED, largest))
        elif (parent := scene.works[number].parent) is not None and parent in found:
            found[number] = replace(end, doubt=found[parent].doubt)
    return Ends(found, played.effort + slower.effort)


def about_requests(of: Parts) -> str:
    """Say why no request's end can be foreseen, if that is so. Requests are not played."""
    for account in of.admission.budgets.accounts.values():
        queue = account.queue
        if account.unread > of.buffer.room_bytes and not (queue.single or queue.stalled):
            return BESIDE_JOINS.format(queue.campaign.name)
    return ""
