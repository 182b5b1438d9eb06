# Outputs in no manifest were called lost though they existed, or delivered though they did not

Three wrong answers were left after [write-once](../write-once.md). Each concerns an output with no copy on a node, which the present manifests do not list.

1. A restore forgets a replacing redo of a release before 0.4.0. `resume` called each dropped output lost whose files the owner had moved on.
2. If the campaign's place or path had ever changed, it looked for none, and counted even the replaced ones as delivered.
3. After `amend --destination`, a delivered output whose copies had gone counted as lost, though the old place had it.

**What cannot be known.** If the old cluster dies before 0.4.0 has run on it, a file that was moved on and one that the redo removed leave the same catalog and the same
destination. So neither `lost` nor `delivered` can be said. In case 3, to count the output as delivered would let `wait` exit with 0, and its owner remove the old place.

**Fix.**

- A third answer, `not_found`, for an output with the flag `ONCE_DELIVERED`. It counts as undelivered, so `wait` exits with 7, and an alarm says where it went.
  It is looked for at the present place under each template that the campaign has had there, so to copy the files over and `retry` ends it. It stays in `--remainder`, and uncovered.
- The first 0.4.0 leader writes manifests for each family that has had a replacing redo, even one that has ended. A later restore then doubts only the outputs that the redo
  superseded: 1 of 4 in the test, where it was all 4. If the place is out of use, nobody waits and no alarm rises. Other ended campaigns still get none.
- `resume` also looks at earlier places. One that fails counts as lacking the file, since it may be gone for good. Outputs that a manifest listed before the move
  are not read again, as 0.4.0 replaces nothing.

**Limits.** Dropped outputs of an old campaign with several paths get no manifest at the upgrade, as nothing says where each is. A campaign with no destination at `resume`
is not checked, and the answer counts its outputs. To remove the destination of outputs that `resume` did not find makes them `lost`, so that `wait` cannot hide them.

**Tests.** `tests/core/outputs/test_redirect.py`. `test_it_is_lost_to_another_place` asked for the old answer, and is replaced.
