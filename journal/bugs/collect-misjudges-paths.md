# `collect` claimed files that stayed, and refused some that could go

A model tester delivered under the default path, added `{output_id}` to it, and redid the outputs. `collect` said that 6 would leave for good, and all 6 stayed.
So did 30 of 82 in a cluster that 0.3.0 had left in a replacing redo. After `amend --no-destination` and back, it refused dropped outputs that had ids.

**Cause.** It went by the templates that the campaign has had, and not by the one that each output was delivered under. And to remove the destination
counted as leaving its place.

**Fix.** Two flags say under which kinds of path the manifests list an output. A restore learns them from each entry's first file. Only a move to
another place clears them.

**Rejected.** To read the manifests again on each return to a place would also cover a move there and back, but needs `ListBucket` in plain use.

**Tests.** `test_collect_counts_the_files_that_stay_under_an_earlier_path` and `test_dropped_outputs_can_be_collected_after_a_spell_with_no_destination`,
in `tests/core/outputs/test_redirect.py`.
