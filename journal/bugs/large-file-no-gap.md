# A large file found no node with room beside a sick campaign's small ones

A model tester found it on real processes. Two thirds of the buffer were free, and the files behind it on the
cartridge waited too.

**Cause.** The split moved only for files larger than a share.

**Fix.** When nothing moves and a file has found room in total but on no node, the next plan takes a split that has a
gap for it, if there is one. The split moves back once the file is ordered.

**Test.** `tests/core/plan/test_blocked.py`,
`test_the_free_room_moves_to_one_node_for_a_file_that_finds_no_gap`. It fails without the fix. The tester's script now
holds, with its trigger and without.

**Cost.** Two more plans for each such file. It waits while other campaigns keep the drives busy, and for good if no
node may stage enough.
