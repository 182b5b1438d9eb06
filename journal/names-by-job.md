# Names by job

## The problem

A design review of 0.5.0 found names that only their authors could read: courier, clerk, lookout, shepherd, warden, shelf. `Errands`, `Lookout` and `Courier` each named two unrelated classes.
`core/outputs/` had 40 files in one folder, and `tape/` mixed the simulator with the adapters of real sites.

## What was done

One commit renamed the classes, their variables and the words in their comments. Earlier entries of this journal keep the old names, so here is the key.

| before | now |
| --- | --- |
| shepherd; warden; flock | attempt runner; supervisor; process tree |
| tether; sentry; heritage | worker socket; suspension watch; inherited state |
| courier; clerk; outlet; parcel; recap | delivery queue; retraction worker; manifest writer; delivery item; manifest replay |
| lookout, of outputs; of storage nodes | delivery verifier; node health monitor |
| courier, of tape; errands, of the network | copy sender; transfer pool |
| output keeper; doubts; heir | replica manager; unverified replicas; successor |
| former; feeder; turnover; `Production`; riders | step task builder; step task queue; intermediate outputs; step manager; early tasks |
| entrance; turnstile; seat | campaign admission; group campaign limit; place in the sweep |
| spell; scout; sequel | breaker trip; probe read; follow-up redo |
| shelf; shelved | cold store; paged out |
| testimony; lobby; cramped; stir | witness reply; upload cache; short of room; mark dirty |

The loose modules went to `common/`. The client of the storage nodes went to `transfer/`. `core/outputs/` has `replicas/` and `delivery/`, and `tape/` has `simulator/` and `sites/`.

`bench/digests.py` gave the same digests before and after, on 24 seeds. Three stored names are pinned: the tag `SequelOwed`, and the fields `sequels_owed` and `spells`. The alarm `outputs_cramped` and the folder `lobby` keep their names, since users see both.

## What went wrong

- A script that renames by tokens misses names inside strings. A `__slots__` entry kept its old name, mypy passed, and the digests caught it.
- An f-string is one token in Python 3.11, so its fields first got the prose form of a name, with a space in it.
- `former` was also an English word in three places, one of them a method. mypy caught that.

## Not done

- `supplier`, `floor`, `sealed` and the scheduler's `errand` stay. The first two are stored fields with hundreds of uses, and [the guide to the source](../src/README.md#words-of-the-source) defines all four.
- The worker's import circle is broken, and a test keeps it so. The client still has two circles, which exist only for type checking.
