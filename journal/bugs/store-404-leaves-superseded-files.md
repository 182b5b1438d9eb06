# A store's front that answered 404 for a moment left superseded files for good

A model tester found it on real processes: after 3 s of an ingress with no backend, some 40 of 400 superseded files stayed, and `wait` exited with 0.

**Cause.** Any 404 to a GET or a DELETE passed for "no such key". A maintenance page with status 200 likewise passed for a file with other content, or for a deletion.

**Fix, cost and tests.** Those of [the denied key](denied-key-still-leaves-superseded-files.md). Only 204 counts as a deletion without a second look. The script and its control hold.
