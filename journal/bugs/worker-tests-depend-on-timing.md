# Two checks of the worker failed now and then, with the worker right

Found by model developers, under load.

**Something was left in the scratch.** A worker waits 5 s for its warden, and then leaves it to clean up alone, so that a hung disk cannot keep a pilot. The `bench` fixture looked right after that, and so was a timed test.
A warden that is stopped for 7 s gives the same failure. The first report was not kept, so this is the only cause that is known.

The fixture now lets the worker wait as long as any test does, and still demands an empty scratch when `close` returns. `test_a_slow_warden_removes_the_scratch_once_its_worker_has_left` covers the other way.
Having the worker remove the folder itself after 5 s was not chosen: it would block on the disk that holds up the warden.

**`test_redirections_stop_no_process_that_cannot_lose_a_reader` missed a line.** It had Bash `read` its own `/proc/self/status` line by line. Linux makes that text anew for each read, so a figure that gains a digit shifts the later lines.
The test now reads it once, with the same limit.
