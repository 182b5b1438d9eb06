# A redo that moves alone leaves two standing outputs in its campaign's manifests

Found by a model, on real processes. It broke D12.

**How it showed.** The redo `fix` delivered beside its campaign, and was then given another destination. `fix2` redid the same task. The manifests at the campaign's place called the outputs of both standing, and `collect` did not mend that.
`--link` is right. So is `--since`, which reads every place. Only a program that reads one place's manifests itself is misled. It is the same after `amend fix --no-destination`, where `--since` refuses.

**Cause.** A clerk posts `superseded` only at its own campaign's present place. The manual says that the manifests at a place which a campaign has left are not kept up, but here the rest of its family still writes to them.

**Tried.** The clerk posted first at each former place at which its family still delivers, and then at its own. In virtual time:

| scene | as it is | with that |
| --- | --- | --- |
| the redo has moved | one stale output at the old place | right |
| it has no destination, and so no clerk | likewise | no better |
| it has moved, and the old place is dead | likewise, and the new place is right | the new place is wrong too |
| likewise, and the campaign then moves too | all end | the redo stays `delivering` |

An outlet that its last member leaves drops its postings unanswered, since their posters are closed then. This poster is not.
The other order would cure the third row, but not the fourth, and `collect` at the new place would wait for the dead one. A whole fix needs a record for each place of what it has been told, where there is now one flag for each output.

To refuse such a move was not chosen: the manual allows a change of destination in any state, and it is the cure that a redo's alarm gives.

**Fix.** The wrong guess was that the earlier output's campaign must do the telling. Now the manifest that lists an output as `delivered` also lists its task's earlier outputs as `superseded`.
That place has just answered, so nobody waits for a dead one, and no record for each place is needed. All four rows are then right for a task that is delivered there again.
It also closes a short window in plain use: a quick redo could be listed before its clerk had listed the old outputs as superseded.

**Cost.** One look in the ledger for each earlier campaign and order, and only for outputs that the manifests may still call standing. A redo of a redo keeps 8 bytes for each task of the earlier one.

**What is left.** If a task's new output goes only to another place, its old output still stands, alone, at a place that its campaign has left. The manual says that such manifests are not kept up.

**Tests.** The last three in `tests/core/outputs/test_readings.py`.
