# Outdated and doubtful outputs were approved, delivered, summed and registered

**Found** by model testers, on real processes:

- `trial` and `approve` said nothing of outdated or doubtful outputs, which were then delivered.
- Doubtful outputs were delivered, summed by a later step, registered with Rucio, fetched as "all verified", and returned by `results(partial=True)`.
- The alarm of an outdated step advised a redo of that step, which delivered the same wrong sums again.

**Cause and fix.** Each reader knew only some of the causes. All now read [one stored fact](../whether-an-output-stands.md). A step's alarm names the campaign that read the tape.

**Tests.** `tests/core/outputs/test_review.py`. No new output is doubtful, so the testers' four scripts for those hold without reaching this code.
`what_format_4_had_in_doubt_is_flagged_with_all_that_was_made_from_it` starts from the stored doubts instead.
