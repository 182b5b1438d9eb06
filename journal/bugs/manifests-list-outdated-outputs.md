# Manifests went on calling an outdated output valid

Found by a model, while it [stored whether an output stands](../whether-an-output-stands.md). Shown in virtual time.

**How it showed.** An input was corrected after its output had been delivered. The cluster called the output outdated, and a reader of the destination's manifests still took it for valid.

**Cause.** `owed.untold` went by the task's state alone, and the manifests had no event for this. `superseded` would be untrue.

**Fix.** The event `outdated`, which sets the flag `RETRACTED`. Once the flaw has gone, the existing rule writes `reinstated`. A redo writes `superseded` as before.
A reader that follows the manual needs no change, since only `delivered` and `reinstated` make an output valid.

**What the first try missed.** A finished campaign was sealed again before its manifests had been told, so a new leader would never have told them. `validate` showed that at once. A campaign with a destination and outdated outputs is now not sealed.

**What is left.** A place that the campaign has left is told nothing, as for a redo. Outputs that format 4 had in doubt stay listed.

**Tests.** `test_the_manifests_no_longer_list_*` and `test_a_later_leader_tells_the_manifests_*` in `tests/core/outputs/test_review.py`. Its seeded `test_causes_come_and_go_at_any_time` compares the manifests with the outputs that stand.
