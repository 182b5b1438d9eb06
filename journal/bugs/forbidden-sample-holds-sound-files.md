# Sound files were held in an outage, if the site forbade the file that it was tested with

**Found** by a model tester, in [the fix for a forbidden file](one-forbidden-file-stops-all-reads.md). The site answered 403 to stages of files that nobody read.
Three others were wanted while its library was down for 200 polls, and all three were called unreadable.

**Cause.** The stage of the sample now ended as refused, which counted as "no telling". Then only the count of failures decides, and three are too few for an outage.

**Fix.** A 403 for the sample is a failed test, of the kind that counts against the site for only 240 polls. The next test takes another file.

**Tests.** `test_samples_that_may_not_be_staged_have_nothing_held_in_an_outage` and the one after it.

**Cost.** If every sample is forbidden, a bad file is held 240 polls later, and an outage that lasts longer [can still hold tasks](long-outage-holds.md).
