# After one restore, `restore` of a longer backup said that nothing was lost

Found by a model tester.

**How it showed.** Back to Monday, a new campaign, then Tuesday's backup: `exact: true`, no lost entries, and the
campaign was gone.

**Cause.** The count subtracted sequence numbers, as if every backup were a part of the present log.

**Fix.** A head carries the generation since which its log has not been restored. The count is exact only for a backup
from that span. The seed of a restore that was never started no longer counts as a log.

**What was tried.** Looking for the backup's digest in the local log fails in the usual disaster, where that disk is
gone.

**Tests.** `tests/consensus/test_restore.py`.

**Rerun.** The tester's script holds, with its trigger and without.

**Cost.** A backup from before a restore, or from an earlier generation of an earlier release, gets "at least".
