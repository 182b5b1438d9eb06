"""Works out which campaigns a restore holds, since it may have forgotten their redos. No I/O.

The witnesses' marks tell of redos. They are asked at the restore, and again at the first start
after it. If too few of them can tell by then, every campaign is held.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from carousel.consensus import frames, rules
from carousel.consensus.frames import Head, Redone
from carousel.consensus.history import History
from carousel.consensus.interface import ANY_CAMPAIGN, Restored
from carousel.consensus.rules import Roster
from carousel.consensus.witness import WitnessReply

LATE_S = 10  # that a start waits for witnesses who may spare it the hold of every campaign


def redone_in(heads: Sequence[Head], saved: Head) -> tuple[Redone, ...]:
    """Gather what these heads say of redos. Entries that 0.2.0 appended after the backup say
    nothing, so any campaign may have been redone.
    """
    known, last = [one for head in heads for one in head.redone or ()], max(heads)
    if last.redone is None and last.digest != saved.digest:
        known.append(Redone(last.origin, max(last.sequence, saved.sequence) + 1, ANY_CAMPAIGN))
    return frames.latest_redone(known)


def since(redone: Sequence[Redone], saved: Head) -> list[int]:
    """Return the campaigns that were redone after the backup with this head."""
    end = saved.origin, saved.sequence
    return [one.campaign for one in redone if (one.origin, one.sequence) > end]


def holding(restored: Restored, redone: Sequence[Redone], saved: Head) -> Restored:
    """Return the restore's record, with the campaigns that it holds."""
    held = since(redone, saved)
    # A restore under 0.2.0 numbered entries anew, so the backup's totals decide on these.
    totals = {one.campaign: one.total for one in redone if one.total}
    return replace(restored, redone=list(dict.fromkeys([*held, *totals])), redone_totals=totals)


def unknown(seed: Head) -> Redone:
    """Return what stands for all that may have been redone before this restore."""
    return Redone(seed.origin, seed.sequence, ANY_CAMPAIGN)


def can_tell(roster: Roster, heard: Mapping[str, WitnessReply], saved: Head, origin: int) -> bool:
    """Say whether one of these storage nodes has the last mark before the restore of `origin`."""
    marks = {name: said.mark for name, said in heard.items() if said.mark}
    if not marks or is_behind(last := max(marks.values()), saved):
        return False
    handovers = (said.handover.generation for said in heard.values() if said.handover)
    if any(last.generation <= generation < origin for generation in handovers):
        return False  # the log went on with other witnesses
    own = roster.of(last)
    told = sum(marks[name].roster == last.roster for name in own.witnesses if name in marks)
    return told >= own.answers_needed > 0 and not rules.missed(own, heard)


def is_behind(mark: Head, saved: Head) -> bool:
    """Say whether the backup shows this mark to be an old one. Its last entry may have had none."""
    return mark < saved and mark.sequence + 1 < saved.sequence


def last_restore(history: History) -> Restored | None:
    """Return the restore with which this log ends, if it ends with one."""
    last = frames.decode_link(history.links[-1]).item if history.links else None
    return last if isinstance(last, Restored) else None


def awaited(history: History, roster: Roster, heard: Mapping[str, WitnessReply]) -> str | None:
    """Say which witnesses are worth `LATE_S`, since every campaign is held without them."""
    restored = last_restore(history)
    holds_all = restored and restored.unvouched and ANY_CAMPAIGN in restored.redone
    if holds_all and (late := rules.missed(roster, heard)):
        return f"the witnesses {', '.join(late)} to say what was redone, for up to {LATE_S} s"
    return None


def settled(history: History, roster: Roster, heard: Mapping[str, WitnessReply]) -> History:
    """Return the log that a start begins with, once a restore has heard the witnesses."""
    link = frames.decode_link(history.links[-1]) if history.links else None
    if not (link and isinstance(link.item, Restored) and link.item.unvouched):
        return history
    head, (generation, origin) = history.head, link.item.unvouched
    saved = Head(generation, 0, head.sequence - 1, link.previous, "", origin)
    marks = [said.mark for said in heard.values() if said.mark]
    known = [*(head.redone or ()), *redone_in([saved, *marks], saved)]
    if ANY_CAMPAIGN in link.item.redone and not can_tell(roster, heard, saved, head.origin):
        known.append(unknown(head))  # in the head too, for any later restore of an older backup
    redone = frames.latest_redone(known)
    restored = holding(replace(link.item, unvouched=None), redone, saved)
    frame = frames.encode_link(link.previous, restored)
    head = replace(head, digest=frames.digest_of(frame), redone=redone)
    return History(history.base, [*history.links[:-1], frame], head)
