# The suite failed now and then, for ports and for a cell of the page

Found by CI, and by a run of it on a crowded machine. None is a bug of the product.

**How it showed.** A test of a stored cluster found port 24152 in use, and failed CI. In another run the last 14 tests that needed a cluster found no free block of ports.
And the test of the page on a phone met a stale element.

**Causes.**

- That test had its own copy of `move_to_free_ports`, which left etcd's two ports as they were stored. Any other test might draw them.
- `Shell.init` claims a block of 50 ports for as long as its process lives. There are 440 blocks, and the suite had grown to use nearly all.
- Selenium measures a hidden cell by showing it for a moment, and leaves `style=""` on it. The page replaces what differs from the next answer, every 2 s.

**Fixes.** The test calls the shared helper. Claims are given back after each module. The cells are measured by the browser, in one call, against the same bounds.

**A wrong guess.** That the page redraws every row, so that all tests which hold an element could go stale. An observer of its changes showed only Selenium's own.

**Test.** The suite itself.
