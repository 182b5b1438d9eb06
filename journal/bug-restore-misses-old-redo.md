# A restore holds nothing for a redo that was given before the upgrade

**Open.** Found by a model tester, on real processes, with one coordinator and with three.

**How it shows.** A backup and a redo under 0.2.0, an upgrade, and a restore of that backup. No redo is named, nothing is held, and `--fetch` gives the superseded bytes.

**Cause.** [The hold](bug-r10-restore-forgets-redo.md) goes by what the log's head says of redos, and 0.2.0 wrote none of that.

**What was weighed, and not built.** The first new leader could enter each campaign that has superseded outputs. The catalog does not say at which entry that happened, so any older backup would have them all held,
and a restore before that leader's start would still know nothing. The upgrade's steps ask for a new backup.

**Test.** `tests/coordinator/test_forgotten_redos.py`, expected to fail. It appends the redo's entry as 0.2.0 did.
