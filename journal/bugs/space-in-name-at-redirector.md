# At an XRootD manager, a file with a space in its name was never delivered

Found by a model tester, with a real `cmsd`, over `roots://` and `davs://`.

**How it showed.** `a b.root` reached a data server, but the manager said that it was not there. So it was uploaded again and again, with an alarm, and each data server got a copy. The nodes kept theirs.

**Cause.** A node first looks that the path is free, and the manager remembers that miss. A move usually clears it, but not for such a name.

**Fix.** After a move to a path with a space, a node on `root://` asks the manager to look anew, if that denies the file. With one data server and with two, all 3 outputs then arrived in the usual time, once each.

**Test.** `test_a_name_with_a_space_arrives_though_a_manager_remembers_its_absence`, in tests/storage/export/test_grid.py. It plays the manager's memory in front of a real server.

**Cost.** One or two more calls for each such file. At first it always asked. A model tester showed that a manager whose servers share their disks, and which needs no refresh, takes 5 s for each: 120 outputs took 98 s, not 7.

**Open over WebDAV,** where no such request is known; that case of the test is expected to fail. To believe the data server instead was rejected: the copies would be dropped while the manager denies the file to every reader.
