# After a restore, outputs that a later redo had superseded counted as good again

Found by a model tester.

**How it showed.** `wait` and `audit` exited 0, and `--fetch` gave the bad bytes. The manifest called them delivered, while the destination had the redo's.

**Cause.** The redo was only in the lost part of the log.

**Fix.** The head of the log, and so each witness's mark, says for each of the last 64 campaigns which entry last superseded or withdrew outputs of it. One more line stands for all earlier
campaigns. `restore` puts those that are later than the backup into its own entry, or all campaigns if that line is. Each such family, and each step that stems from one, then ends as `held`, with an alarm.
It delivers nothing, and its manifest is refused, which stops `--fetch`. `resume` ends that, and has the delivered outputs that the nodes still keep delivered anew, since their files may have been replaced.
A restore carries those lines on, so a second restore, of the same backup or of another, knows them too. The head also has the names of the last eight redos, for `restore` to print.

**What was weighed and dropped.**

- A first fix only named the redos, and the outputs still stood.
- A replay needs each redo's tasks and command in every mark, with no bound on their size.
- The state of a redo that is refused half-way does not serve. It calls outputs superseded, and here nobody knows which are. `--fetch --overwrite` removes the files of superseded outputs, and would have removed
  the only copies of good ones. It also goes on delivering.
- A redo does not end the hold by itself. Nothing tells that it is the forgotten one, or the only one: a step may have had its own, and would run its bad command again.

**What nothing can know.** A redo of which no witness and no disk has heard: if all are gone or down, and `restore` then says "at least". [Redos under 0.2.0](restore-misses-old-redo.md) and [outputs that were delivered and dropped](dropped-and-replaced-counts.md) have entries of their own.

**Tests.** `tests/coordinator/test_superseding_restored.py`. Without the fix, its real cluster calls the campaign complete, with all delivered.

**Rerun.** The tester's script passes as soon as `restore` names the redo, so it was run without that excuse. It shows the bug before the fix, and holds after it, as does its control.

**Cost.** Up to eight names and some 700 bytes in each append and each mark. A held campaign goes on running, and its good outputs wait with the bad until `resume`. With over 64 campaigns redone since the backup, every campaign needs one.

## Why the redo cannot come back by itself

Take two clusters with the same backup. Each then gets a redo of the same name, over other tasks and with another sent script, and loses every coordinator's disk before a task of it has run.
What is left differs only in the digest in the marks, from which no request can be had. So no restore can give each its own redo.
The witnesses would have to keep the entries and their bulk files, and those of every earlier change that the redo builds on. They would be coordinators, and the same holds when their disks are lost.
Where the old log survives, a replay would be wrong too: a restore is the only way to take a mistaken redo back.
