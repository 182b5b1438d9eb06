# Eighteen places where the manual's pages disagreed

A model read the manual of 0.4.0 for its promises, and found these. A model tester settled ten, most by running them. Each was then settled again by reading today's code, or by the test that is named.

The stronger claim was kept wherever the code could be made to keep it. Otherwise the pages now say what is true. Nearly all of those were a summary that had not followed the page with the rule.

## The code was mended

| the stronger claim | against | outcome |
| --- | --- | --- |
| No cut-off output commits because of a script's wording | `reco \| tee all \| head` commits one | That pipeline [fails now](lost-readers.md), in `tests/worker/test_endings.py`. What Bash still lets pass is in the README's known issues |
| A redirect takes a token only to the same host or `token_hosts` | `root://` delivery follows any | It follows no other now: `a_redirect_takes_the_token_only_to_its_hosts` |
| Nothing can overwrite a valid file | XRootD's move and rclone can | Nodes take turns at a path, and abort late uploads: `a_late_move_replaces_nothing`, `a_late_write_replaces_nothing`. A redirector without `one_namespace` may still get the same bytes again, which is a known issue |

## One page was wrong or incomplete

| one page | another | what the code does, and the pages now say |
| --- | --- | --- |
| After a leak, restart the coordinators | restart every node | Every node. A storage node checks a role's token only when a connection opens |
| `{dataset}` works in a destination's `path` | the table of placeholders says no | It works |
| A failed node's files wait 11 s, or a mount | 60 s at most | A mount and an unmount, from 11 s to `storage_grace_s` (`Presences._patience_s`) |
| One input a task starts at once | a group's limit queues it, and so does slow planning | The limit queues any campaign, and so does a step's wait for its parent. Only one with several inputs a task waits for a plan (`Entrance`) |
| After a restore, an output dropped since is `lost` | delivered ones are not | It is lost only if no manifest lists it: `outputs_that_were_delivered_and_dropped_since_the_backup_are_not_lost` |
| A revision is the command, environment and sent files | `amend --container` makes one | The image's path is part of it (`core/campaigns/revisions.py`). Four pages lacked it |
| `drop` paces at 50% and refuses at 60% | at 40% and 45% | Both. The second pair holds as well if a step reads the campaign (`passes_through`) |
| Hooks hear of a failing file after six tries | of any alarm after 5 s | They hear of the alarm after 5 s. The campaign is `held` after six tries |
| The API does all that the command line does | its table lacks groups, the yield time and routes | The table was short, and lacked a token's `group` and a hook's `proxy` too. `the_api_page_has_every_command_with_its_fields` now compares it with the types |

Checking role tokens at each frame would have spared the storage nodes their restart after a leak. It was not done: the coordinators would still need theirs, and the end of an ordinary overlap would cut every long-lived link at once.

## The stronger claim is not kept

| the stronger claim | against | outcome |
| --- | --- | --- |
| Payloads cannot read the cluster's secrets | they can read a second copy of a bundle | A worker cannot know where copies lie, short of a sandbox. The guide now makes its bundles under `secrets/`, and the README says what is hidden |
| Promise 4 needs only a majority of coordinators | also half of the witnesses, and the file's node | Nobody can unlink a file on a dead machine. Without the witnesses, a majority with old disks could delete by an old catalog ([the start gate](start-gate.md)). The README has the whole condition |
| A change takes effect whole or not at all | a delete goes in parts, and a redo withdraws its revision first | Both are meant: one bounds the leader's step, and the other stops a bad revision at once. They now stand beside the rule |
| A `submit` waits 4 s at most for a node, also under a new leader | it took 5.3 s, and once 14.1 s | A new leader counts the 4 s from its own start (`Barriers._excuse`), so the failover comes on top, which fits the 5.3 s. The 14.1 s was beside a slow worker on starved cores, and not a failed node. Its cause is not known |
| A stalled campaign delays nothing else | a paused step stops its parent's group | Its unread inputs may not be removed, and take room. It is now among that promise's exceptions |
| Commits resume within 5 s | 7.7 s with 10,000 campaigns and 200 million files | **Still a defect.** It is in the known issues, and now among the promise's exceptions. No fix was tried, since it needs work on speed |

### Why no code keeps them

A second model went through the six, for a way to keep each.

- **Secrets.** A copy of a bundle is a file that the payload's user may read, at a path that the worker was never told. So is a calibration file, which payloads must read. Only a list of what *may* be read tells them apart, and that would break every campaign that reads from a shared disk.
- **Promise 4.** The unlink is done by the file's node, so no majority elsewhere can do it. And the witnesses cannot be left out without breaking promise 1: two coordinators with old disks are a majority, and their catalog lacks later claims.
  Nor can a leader that is already in office do without them. Only their seal tells [one that has been replaced](bugs/paused-single-coordinator-is-not-fenced.md) that its successor may have given new claims.
- **Whole or not at all.** A delete could be logged as one intent, for any leader to finish. But each part is checked against the destination and the claims as they are then. A later leader would either delete last copies on old evidence, or check again and stop part-way, as now.
  For a redo, "not at all" would mean taking the withdrawal back, which lets a revision that is known to be bad commit again. It is made whole instead, by any leader.
- **4 s under a new leader.** A `submit` needs a commit, and the failover alone may take 5 s. Nor can the new leader count the node's 4 s from before its own start: a healthy node has not yet had the time to find it, and may still hold the old leader's deletes.
- **The paused step.** Its unread inputs lie within the group's `--outputs`. The group's other tasks can run only if those inputs are removed, which loses them, or if they are not counted, which passes the limit.
- **A failover of 5 s** with 10,000 campaigns is the only one that could be kept. It is not shown to be impossible, and it was not tried, since it is work on speed.

The promise that a group with no slot gets the next one had been qualified too. [The code now keeps it](bugs/no-slot-group-waits-behind-long-task.md), to within one of the leader's rounds for each 64 waiting attempts.
