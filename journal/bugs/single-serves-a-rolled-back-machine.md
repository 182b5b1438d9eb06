# A single coordinator served the old catalog of a rolled-back machine

Found by a model tester, on real processes.

**How it showed.** One witness was away while changes were made. The machine of the coordinator and a second witness then came back on an old copy, and the third witness was late. The old catalog was served, and took changes.

**Cause.** A single coordinator counted restarted witnesses in full. The gate's model let the coordinator or a rack go back, but never both.

**Fix.** `rules.lone_obstacle`: it waits for each silent witness that may alone have the last mark, unless that one is in `gone_witnesses`. At a change of witnesses, the former ones are asked.
`up NAME...` returns as soon as the coordinators wait only for nodes that do not run, and says for which. It used to wait 120 s and stop them again, with three coordinators too.

**Why no milder rule will do.** Take a moment at which all is well. (1) All lose power, and s2 never returns. (2) Only s3 loses power, the disks of c1 and s1 are copied, more is committed with s2, and the copies come back while s2 is late.
c1, s1 and s3 start with the same bytes in both. So it is no use to doubt only when the marks differ, or only after an unclean stop.
Doubting only the witnesses on the coordinator's host was weighed and dropped: a coordinator has no rack in `cluster.toml`, and may share its disks with any node.

**Left.** A folder that `init` or `restore` has just made starts with over half of the witnesses, as before, since a restore is the way past a wait. A copy taken before that folder's first entry is still told only by the late witness.

**Tests.** The model now rolls a rack back with a single coordinator, and finds the loss if restarts are not doubted. `test_it_waits_for_the_last_witness_if_another_may_have_gone_back_with_it` in `tests/consensus/test_lone_marks.py` is the tester's scene.
The script can no longer set it up, since it takes exit 0 from `up` for a leader. Its control holds. Two tests of a late witness now begin their fork at a restore.

**Cost.** After a power cut, a single coordinator with three witnesses needs all three. One that is dead must start on an empty disk, or be named in `gone_witnesses`.
