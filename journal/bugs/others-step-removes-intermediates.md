# Another owner's step made a campaign's outputs go, once that was made intermediate

**How it showed.** A model tester found it. Bob's step had read Alice's campaign. She amended it, and all her
outputs were deleted before her own step came.

**Cause.** Owners were compared only when a step was submitted.

**Fix.** When a campaign becomes intermediate, the catalog notes the steps whose owners could not submit them now.
Their reading makes no output go, and the answer names them. The check at submission also looks at `drop` in the
redos.

**Test.** In `tests/core/steps/test_removals.py`, `another_owners_step_makes_no_output_go`. The tester's script
holds, with its trigger and without.

**Cost.** A stored field. Such a step keeps its claims, so while it is paused it still paces the campaign.

**On the way.** Refusing the amendment would have barred it for good, since a step that has ended cannot be
cancelled. Comparing owners at each removal would have stopped a production whose parent alone was assigned to
somebody else.
