# The bytes of a withdrawn revision counted until its redo superseded them

A fresh seed of the trials found it, 77190058.

**How it showed.** A redo by revision lost a race with another redo, and was refused after its revision was withdrawn. The campaign was `held`, with an alarm, and rightly counted those five outputs as
`superseded`. But `output_bytes` and `committed_input_bytes` still included them, until the redo that the alarm names was given. So did those of the steps that had read them.

**Cause.** The count of tasks is worked out from the catalog at each `status`. The bytes were taken off only by the record that supersedes an output.

**Fix.** `status` takes them off too. The catalog has the inputs' sizes, and those of a step's outputs. Other outputs' sizes are only in the ledger, and the withdrawal must not wait for a pass over that. So the leader
sums them when it finds the redo unfinished, and records the sum.

**Cost.** One pass over the campaign's ledger. Until then, which is seconds or at most about a minute, each withdrawn output is taken to be of the mean size. That is exact if all are withdrawn.

**The checker.** The seed first failed on the count of tasks, where the product was right and [the checker was not](../replaced-tests.md#after-the-lab-and-fresh-seeds). The mended checker then took any withdrawn output
that was never redone for a refused redo's. It now wants to have seen the refusal.

**Tests.** The seed is in `tests/trials/test_trials.py`. Its outputs are all of one size, so `tests/coordinator/test_superseding.py` has two sizes, on a real coordinator, and steps. All three fail without the fix.
It was not run on separate processes, where the refusal takes a race.
