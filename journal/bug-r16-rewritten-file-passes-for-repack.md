# With no checksum, a file that was written anew at the same size passes for a repack

**Open.** It was in the project's own records, and a model tester showed it on real processes. `inventory add` says "moved", `outdated` has nothing, and `inventory correct` of the same row then changes nothing.

**Cause.** The two listings are the same in either case, so no reader can tell. Refusing every move without a checksum would end repacks at such sites, which the manual promises.
What could tell is the file itself: keep the Adler-32 of its first recall, and compare at the next. That is a record for each recall, and finds the change only when the file is read again. It has not been built.
