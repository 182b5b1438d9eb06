# A new folder's mark removed the last copies of intermediate outputs

Found by a model tester, on real processes.

**How it showed.** A folder died. A redo was given `amend --no-destination`, and the folder was then replaced for its campaign. At the next restart the redo's outputs were removed.

**Cause.** [They stayed](cure-removes-last-intermediate-copies.md) for being delivered with no destination. The replacement took those deliveries back, and so left plain intermediate outputs.

**Fix.** One rule, `retention.has_lost_its_destination`: with no destination, an output stays if it was ever owed to one, whatever has become of its delivery.

**Test.** `tests/core/outputs/test_lookout.py`, `test_a_new_folder_removes_no_intermediate_output_that_has_no_destination`.
