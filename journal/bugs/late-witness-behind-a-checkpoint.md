# A single coordinator's roll-back passed for good if it checkpointed and restarted before the witness that knew came back

A model tester suspected it from the code, and a test with real logs and witnesses confirmed it.

**Cause.** The witness's mark was compared with the digest of that entry in the log. Behind a checkpoint there is none, so the mark passed, and was then overwritten.

**Fix.** A coordinator that starts without a witness notes where its log ends, until it has heard that witness. It sends no marks there meanwhile, so one past that end is of another log.
Epochs would not do: a term that only the absent witness knew can have its number used again.

**Cost.** A small file for each absent witness, and an fsync for each witness at a start.

**Tests.** `tests/consensus/test_lone_marks_late.py`. The first fails without the fix, and the second checks that a sound log is not refused. [What remains](lone-rollback-during-outage.md) is as before.
