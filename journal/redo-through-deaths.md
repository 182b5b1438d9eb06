# A redo, through a death at each write

A review proposed to make each redo and delete one durable operation in the core, with a recorded phase. Today a redo is driven by a first call, by a repeat, or by `finish_redos` after a failover.
The review's main gain was that tests could kill the leader between any two phases of the real code.

**We did not build that operation.** No open bug needs it, and a mistake there supersedes or deletes the wrong outputs. The refusals, the dry run and the reading of the ledger would all have had to move into the core at once.
So the three paths remain, and so do `SequelOwed` and `half_redone`.

We took the main gain in another way. `tests/cli/test_steering_redo_phases.py` runs a real cluster whose leader exits after every durable write of the command, before it has answered or sent anything.
The test covers a redo of a revision, of a step's revision, of a step's tasks and of a shared file. In each, the caller either repeats or is gone. It also covers a delete in three parts. All nine cases passed with no change to the product.

The test itself went wrong twice:

- Its hook first sat in `Replica.note_durable`, which also runs while a log is replayed. So the coordinator died at each start.
- It first counted `SequelOwed` as a write of the command. That record comes before the redo is accepted. A leader that died there had rightly changed nothing, and each repeat wrote the record again and died again.

What the test does not show: the seeded trials still imitate a redo, so no search mixes the real sequence with other faults. A delete whose caller is gone stays half done until someone repeats it, as the manual says.
