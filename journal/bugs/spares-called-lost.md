# After a restore, `wait` gave up on outputs that had two good copies

Found by a model tester, under load on real processes.

**How it showed.** Both holders that a backup names had been drained and emptied since. After the restore, the alarm said that
every copy was gone and advised a redo, and `wait` exited with 7. Some 0.3 s later, for 400 MB, all was well.

**Cause.** The old holders are struck out as soon as they answer. The copies on other nodes count only when those nodes have been
listed and have read them through. It needs no restore: any spare is found only after its output has counted as lost.

**Fix.** The keeper knows whether the nodes have been searched since the last loss: each that is up has been listed and has
answered about its spares, and none that a new leader still expects is unheard. Until then a campaign with lost outputs is
`seeking`, `wait` and hooks give no verdict, and the alarm advises no redo. The first version waited for nodes that are up with no
connection, but a new leader calls those suspect, so it would have waited for none.

A model tester then made `wait` hang: a leader that misses most nodes gives none up, so the search waited for them for ever. It now
waits for an unheard node for the first 11 s of a term, as long for each page of a listing, and not at all for a silent node.
The same tester had `wait` exit with 0: a written-off holder came back empty during the search, and until it had been asked,
nothing counted as lost. So a campaign with degraded outputs is `seeking` too. Another tester hit the same 20 ms with no search
under way, as was possible before any of this. So a node that joins while outputs are stranded begins the search anew.

**Tests.** `test_no_loss_is_final_until_the_nodes_have_been_searched` and its neighbour in `tests/core/outputs/test_keeper.py`, and
`tests/core/outputs/test_spares_and_endings.py`. In the tester's script `wait` now says `complete`.

**Cost.** After a true loss, `wait` ends one listing of the nodes later.

**Replaced** by [lost-on-evidence](../lost-on-evidence.md). `outputs_lost` and the manifest still counted such outputs during the search, and its
time-outs were guesses. The verdict is now a record, made only once every node has been searched.
