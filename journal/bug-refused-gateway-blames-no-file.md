# A corrupt large file is never held if the site denies downloads to the gateway's machine

**Found** by a model tester. The nodes fetched 299 of 300 files. The corrupt one was staged some 470 times in 600 polls, and the only alarm said that the campaign had not advanced.

**Cause.** Before a wrong download is blamed on its file, the gateway downloads a sound one itself. That fails, so the site is blamed, and the file is ordered again.

**Open.** No fix was tried, for lack of time. The test would have to be made by the node that fetched the file.
`test_a_wrong_file_is_blamed_though_the_gateway_may_not_download` is expected to fail.
