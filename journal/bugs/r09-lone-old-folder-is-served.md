# A single coordinator on an old folder answered until a witness was up

Found by a model tester.

**How it showed.** `status` lacked a committed campaign, and `token create` was acknowledged.

**Cause.** The cause, fix, tests and cost are those of [the deleted
outputs](r09-lone-old-folder-deletes-outputs.md).

**Rerun.** The tester's script holds, with its trigger and without.
