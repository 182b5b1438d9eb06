# Open: a stage that writes through its own pipe is excused before `| head`

Found by a model tester, on real processes.

**How it shows.** `awk '{ print | "gzip > out"; print }' | head` commits a cut file.

**Cause.** A lost reader excuses a stage that has no output file open, and here its child has. No fix has been tried. That rule has now been patched several times, so the next step is to drop the excuse for any stage with children, or altogether.
