# One error in answer to a release, behind a redirector, left the file pinned

Found by a model tester, on a real XRootD manager and server. A fix in this round had caused it.

**Cause.** After the error `xrdfs` goes back to the manager. [The limit on redirects](xrootd-lost-release-is-repeated.md) stopped it there, and that passed for a lost reply, so the release was never sent again.

**Fix.** As it runs out of redirects, the client logs the last error that it met. That line is now read, and the error is treated as it is with no redirector.
If there was none, no server has had the request, and the call is made again with one redirect more. So the probes that counted redirects, and their stored count, are gone.

The client must still die at its first line, or it would resend. A log past `ulimit -f` lost the line, so the kernel's dnotify now sends `KILL` within the write.
The topic has just these two lines, and a trace of a failed call, at Info or above in the source of 5.4.0, 5.9.2 and 6.2.3.

**The opposite mistake.** If the server's connection broke and the redirector had gone too, the client said "Connection error", which passed for "not sent". After a redirect that is now a lost reply.

**Tests.** `test_an_error_behind_redirectors_is_no_lost_reply` and `test_a_reply_is_lost_though_the_redirector_has_gone_too`, in tests/tape/test_xrootd.py, with the real client and managers.

**Cost, and what else was considered.** A stage or release runs `xrdfs` once more for each redirector. It needs a temporary file and a kernel with dnotify; without either nothing is sent, and an alarm says why.
A pipe with `O_ASYNC` needs neither, but older kernels may signal at its close too, which would end sound calls. Undoing the limit would let a repeated release take another's pin.

**Since replaced** by [a client of our own](../xrootd-client.md).
