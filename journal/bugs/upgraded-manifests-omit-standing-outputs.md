# After an upgrade and a change of `path`, the manifests left out most standing outputs

A model tester found it on real processes. One of six was listed.

**Cause.** Dropped outputs from before manifests were listed only if the campaign had had one path.

**Fix.** Only destinations that an earlier release could have had count. If one is left, the outputs are listed under it. If several are, a node looks for each output at the present place, and those that it finds are listed.

**What was weighed, and wrong guesses.** To list them at the `amend` would not mend a catalog that has had it already. To owe them again would make a campaign incomplete whose owner has moved its files on.

**Test.** `tests/core/outputs/test_places.py`, `test_outputs_from_before_manifests_are_listed_after_a_change_of_path`, and the next.

**Cost.** In the second case, those files are read back once, an order at a time.
