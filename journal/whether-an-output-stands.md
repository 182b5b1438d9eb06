# One stored fact says whether an output stands

## The problem

A committed output could be withdrawn, outdated or doubtful. Each had its own derivation, and each reader knew a different few.
Model testers found eight bugs there: see [the wrong answers](bugs/flawed-outputs-pass-for-good.md) and [the stalls](bugs/status-derives-flaws-for-each-row.md).
Approval asked about none, and neither did delivery. `status` derived two of them again for each row, through all the row's parents.

## The design

- **The fact.** A campaign's facts have a bit for each task and cause, with a count (`catalog/standing.py`). A cause that no output has takes no room.
- **One derivation.** `standing.derive` gives a task's flaws from its own causes and the stored flaws of what it read. It looks one step up, and never recurses.
- **A commit** gets its flaws as its record is applied, so every follower has them too.
- **A record that raises or ends a cause** only puts the campaign under review. The leader then derives page after page, parents first, and records the pages that differ (`outputs/review.py`).
  Meanwhile nothing below that campaign is delivered, approved, listed or taken for a successor, and `wait` goes on waiting.
- **`validate.py`** derives it the other way, from each cause down to the readers, in every test site and seeded trial.

The review compares, and does not mark. So the same code raises a flaw, clears it after `--accept`, carries on after a failover, and takes in a checkpoint of format 4.

## Options

| option | outcome |
| --- | --- |
| A bit in the tasks' `flags` | All 16 are taken, and the packed columns are a stored format |
| Mark downwards from the record's own outputs, as a redo does | Not built. Clearing needs the other direction, since a sum stands again only if all its inputs do. A failover needs a stored cursor |
| Keep the fact only in the leader | Not built. Each new leader would review every marked campaign before it delivers anything |
| Steps read no flawed output | Not built. A step with `with_raw` would keep its staged files until an owner acts, and an intermediate parent would stop behind its step |
| Steps read it, and their outputs inherit the flaw | Chosen. No wrong result leaves, and `--accept` frees the whole production at once. It spends slots on outputs that a redo may supersede |
| List flawed outputs as `superseded` | `--fetch --overwrite` removes superseded files from its folder, which may be the last copies. They have states of their own |

## Costs

- A correction, or a scan that finds a changed file, now stops the delivery of what came from that file. With `drop`, the campaign stops once those outputs fill their part of the area.
- A review writes a byte to the log for each task in the pages that change. A checkpoint has a bit for each task and cause.
- Each correction or scan with news reviews all campaigns that have outdated outputs.

## Still open

- What a restore has forgotten concerns whole campaigns, and is a hold of its own.
