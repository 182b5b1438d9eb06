# S3's restore, a site's own commands, and XRootD's `prepare`

The gateway spoke one tape interface of the eight that sites use. The question was whether the [adapter's interface](gateway-adapters.md) would carry
others with no second set of queues and retries. It gained one flag, `stages_empty_files`: an empty object in Glacier needs a restore, while EOS refuses one.
The HTTPS half of the REST adapter became `gateway/door.py`, which three of the four share.

One job tests all three (`tests/support/site_jobs.py`): two campaigns through a buffer of 40% of their bytes, the leader and the gateway killed together,
and a file that reaches the site only after its task was held. None of them has met real tape, and no rate was measured.

## S3

| question | chosen | not taken |
| --- | --- | --- |
| Is an object with no `Restore` header readable? | Read one byte. The refusal also has a cause, which a `HEAD` lacks | A list of archive classes. MinIO shows its tier's own name, and reads through |
| What is a request? | A made-up id. Every call is safe to repeat, so no pin is ever in doubt | |
| How do nodes get the bytes? | A signed address through the existing download. Errors had named the address, and now drop its query | Keys on every node. Signed headers last 15 minutes, and a download may queue for longer |
| A missing key in a stage | Left for the poll | Refusing the request, which is then halved some eight times |
| The endpoint | Required | The environment's, which under `carousel up` is the destination's too |

MinIO alone would have proved little, since it serves an object that was never restored. So the job also runs on moto, which refuses that, and the test checks that each object was restored.

## Commands

`lfs hsm_restore` returns at once, while `hsi get` and `dmget` block. Asking sites to put those in the background would lose their errors, so the adapter does that itself: a file is
`waiting` while its command runs.

- **Four words in a poll, not two.** With only online and offline, a recall that the site has lost looks queued for ever. `offline` after the command has ended means "stage again".
- **Lines in order, not keyed by path.** A loop in a shell can print them, and no name needs escaping. A wrong line costs a read that fails or blocks, and the node still checks the bytes.
- **A failed command is halved.** Failing files share a mount, so one file that stops the command would have failed the same neighbours at every try.
- **Nodes read the mount, within their own `root`.** The order's path is not trusted, and a link that leads out is refused after the open.
- **HPSS copies to scratch.** Staging in place under a FUSE mount needs no removal, but would parse `hsi ls`, whose output could not be checked. The script removes only in a marked folder,
  and passes only plain names, since `hsi` reads its argument as a command line.

## XRootD

It runs `xrdfs`, which sites have, in place of the compiled Python bindings. A poll uses `query prepare` and EOS's JSON. `stat` would work on any server, but cannot show a failed or lost recall.

Running against XRootD 5.9.2 showed:

- A path is cut at its `?`, so `/raw/q?x` staged `/raw/q`. Such a name is refused.
- The plug-in answers `prepare` before its script has run. A file that is not yet listed as requested counts as waiting for 10 s.
- A certificate and its key in one file failed as `X509_USER_PROXY`. Setting all the variables broke a separate key too, so the certificate itself now says whether it is a proxy.
- Status 51 covers any trouble with the socket, and 52 both a failed login and a timeout. So the words of the error decide whether a call was sent, and unknown words count as a lost reply.
