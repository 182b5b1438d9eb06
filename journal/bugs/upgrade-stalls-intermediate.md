# A production that 0.2.0 finishes stopped after the upgrade, and `why` blamed a step that had read everything

A model tester found it on real processes. Under 0.2.0 an owner's step read the operators' campaign, which was then made intermediate. After the upgrade no output went, and the campaign stopped at 62 of 120.

**Cause.** [An earlier fix](others-step-removes-intermediates.md) worked out whose reading counts while it *applied* the record. So it gave a new meaning to the records of 0.2.0, but only to those that no checkpoint had passed.

**Fix.** The leader decides, and the record carries the decision. An old record has none, and means what it did. Where a new amendment does leave only another owner's step, `why` now says so, and the manual has the way out.

**Not done.** `assign` could revise the list. But it would then delete outputs, and it has no dry run that shows that.

**Tests.** The last two in `tests/core/steps/test_removals.py` fail without it. The script holds, with its trigger and without.

**Cost.** A field in a record. An amendment of 0.2.0 still lets another owner's step free outputs, as it did.
