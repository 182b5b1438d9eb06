# Whom a campaign waits for

## The problem

Model testers found ten ways in which a campaign stood still and nobody was told, or was told the wrong thing. Four parts each judged for themselves whether a campaign could go on:

- Its *state*, and so `wait`, said yes while any task was open.
- `why` gave the nearest cause, and did not look at whether the campaign that it named could itself go on.
- The stall alarm excused every wait for a parent, and every wait with no known cause while *anybody's* file came from tape. So it worked on idle sites, where it had been tested, and not on busy ones.
- `plan` knew none of this.

## Options

| option | result |
| --- | --- |
| Raise the alarm by the campaign's own time without a commit | Not built. A small campaign rightly waits days for the sweep to reach its files, so no time separates the two |
| Name the missing cases one by one in `Stalls.stalled` | Not built. Chains defeat it: a step of a step of a campaign that is queued behind a paused one |
| Recurse through the blockers, remembering each answer | Rejected on paper. A step and the parent that it paces wait for each other, and in a circle the remembered answer depends on who was asked first |
| Search the graph of nearest causes | Chosen |

## The design

`why` returns either a cause, or `Behind`: other campaigns, of which one must advance first. `views/awaited.py` searches from there. If any campaign that it reaches can go on, so can this one.
Otherwise the first cause at an end of the chain is this campaign's cause too. The row's state, `why`, `stalled_s` and forecast are read from that one answer, and the alarms, hooks and `wait` from the row.

An edge is *sure* if the campaign cannot advance without the others. A chain of sure edges that ends at a person gives the alarm after 15 s. Any other gives it after four mounts, and does not say `blocked`.

What a campaign keeps idle comes from `Holdups`, which yielding uses too. The budgets keep their own `stalled` and `standing`: those decide reads, and changing them would have shifted schedules.

## Wrong guesses

- **`Holdups.is_halted` would do for "cannot run".** It is also true of a campaign that has waited long for a slot. With 30 healthy campaigns on four slots, `why` advised suspending two. `Holdups.stands` leaves those out.
- **Room is the cause only if the task does not fit beside what stands idle.** Of the first 60 or so random sites of `tests/trials/sick.py`, three had a campaign whose task did fit, while the rest of the room was another's reserve.
  So there is a second, unsure rule: nothing was read for it for four mounts, though a drive was idle, and over an eighth of the buffer stands idle.
- **A campaign that its held tasks have stopped cannot go on.** It does when another campaign reads its files, and it did [after each failover](bugs/failover-reads-past-held-tasks.md).
- **What held tasks keep can be added up.** Campaigns may keep the same files. On site 284 three of them were called `held`, and went on when a healthy one had freed some room. Only what is sure to stay now counts.
- **A sharer that is barred stays barred.** On sites 456 and 588 the bar lapsed when a third campaign freed room, and a few more tasks ran after `wait` would have ended. A bar now counts only while nothing else uses the buffer. On site 897 a half-read task that was due got its room in the same way.
- **Four mounts are patience enough for any wait.** Half-read tasks can keep each other out for as long as a slow production runs (site 601). An alarm for that after four mounts also rose on 3 of about 110 healthy sites. It now waits for 16 mounts and 16 of the others' runs.
- **A reason needs no memory.** `why` named a blocker only at moments when a drive was idle, so beside a production the alarm came and went (sites 1 and 26).

## Cost

A row of a waiting campaign works out the reasons of those that it waits for, each once for an answer. For a campaign that stands still and needs a held cartridge, up to 4,096 of its tasks are looked at. Neither was timed.
