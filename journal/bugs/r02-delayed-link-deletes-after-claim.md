# A delete that was long on its way removed a staged file that had been claimed since

**How it showed.** A model tester found it. The link from the leader was 9 s late with no gap, and the way back stalled. A
`submit` was accepted with the file in the buffer, and the only copy went when the delete arrived. That cost a recall.

**Cause.** A node asked whether it *heard* its leader, and not how old that word was. The leader's close was queued behind the
delete.

**Fix.** A delete has two steps (`storage/parting.py`). The node renames the copy to `.leaving`, asks the leader (`MayUnlink`),
and unlinks on its answer (`Unlink`), which like a delete waits for an append. A leader closes a node's connection before it
accepts a claim without that node, and a deposed one cannot append. So an answer proves that the rename came before any such
claim, with no clock. Without one the copy is renamed back and announced, also after a restart.

What remains cannot be removed: some last step is for good, and a node can stop just short of it. That step now frees the room of
a copy that had left the buffer, with its leader's consent, before the claim. The older checks just before the unlink still save
most of those too.

**Test.** In `tests/storage/test_parting.py`, `a_copy_comes_back_if_its_delete_is_not_confirmed` and the others. The tester's
script now holds, with its trigger and without.

**Cost.** A rename for each staged file, and a round trip and an append for each batch of deletes, before its room is free. At
1,000 tiny tasks a second, `bench/bytes.py small` took 2.2 to 2.3 core-ms a task against 2.1 before, on a machine too busy for
finer figures. Two new messages.

**On the way.** We had [turned this design down](../written-off-deletes.md) once, as adding only the node's word. That word is what
puts the delete before the claim. A lease by the node's clock was the other candidate, but a link that stays slow would then
delete nothing, and hold up every barrier.
