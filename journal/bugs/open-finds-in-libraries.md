# Ten open bugs of scans and of sites with several libraries

**Open.** A model tester showed each on real processes, and read its cause from the code. No fix has been tried. The scripts are in `tests/open_bugs/libraries`.

| script | cause |
| --- | --- |
| `xrootd-scan-follows-links` | The server follows links in `PROPFIND`. Whether the protocol can show that is not known. |
| `xrootd-scan-invents-names` | `door.listing` takes a 404 to its probe to mean that the site quotes names. |
| `one-odd-name-hides-xrootd-folder` | `propfind.Reader.feed` gives raw bytes to a strict XML parser, and drops the page. |
| `scan-ignores-files-of-removed-library` | `unplaced.in_same_library` takes the prefix of a library that is no longer configured for part of a label in `main`. |
| `stuck-library-keeps-files-with-second-copies` | `Outages.advance` takes reads back only from a library with no usable drive. |
| `refused-releases-hide-second-copies` | The same, and `Obstacles.troubled` ignores refused releases. 0.4.0 went on, by [passing `staged_bytes`](failed-release-passes-staged-bytes.md), so that fix made this wait. |
| `hung-library-takes-every-reading-thread` | `storage/mounted.py` has one pool of threads for all roots, and abandons a blocked one. |
| `hung-library-stops-scans-of-others` | `scan.start_of` resolves every library's root. |
| `s3-outage-is-put-down-to-files` | `tape/s3.py` takes every 4xx for the site's word on a file, and pings only after a 5xx. |
| `mirror-with-two-copies-is-refused` | Under `--second-copies`, a listing with copies 1 and 2 is taken to contradict itself. |
