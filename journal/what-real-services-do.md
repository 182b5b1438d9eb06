# What real services do that our stand-ins did not

## The problem

Model testers ran 0.5.0 against a real StoRM Tape, Slurm, HTCondor and MinIO, and against stand-ins that follow the source of dCache, Lustre and several S3 stores.
They found thirteen faults that are treated here. None lost data. Most stopped a campaign for good, in plain use. Two were slips: dCache's reasons were dropped for the type of one field, and a URL was taken as a file's name. The others had the five causes below.

## A stage is no verdict on a file

dCache fails the stage of a file that has no tape copy by policy. `rclone serve s3` refuses every restore. Both files can be read.

The adapters' contract now says that a file which can be downloaded is `on_disk`, whatever became of its stage. If a whole request is refused, the gateway asks once where its files are, and copies those that need no stage.

| option | why not |
| --- | --- |
| Try the download of every failed file | At dCache, a GET of an offline file can start a recall, out of order and outside `staged_bytes` |
| More error codes in the S3 adapter | The next store has another |
| Look only once halving has come down to one file | A store with no restores would be read one file a request. So `locality(path)` became `locate(paths)` |
| After a refused request, also copy `DISK_AND_TAPE` files | It was built first. A stand-in for dCache that refused all stages, with every file cached, then gave no alarm, and `library check` passed. A site that refuses a file with a tape copy has a fault, such as a missing right, which should show before the cache runs dry. The price is that cached files wait while staging is closed |

S3's header `x-amz-restore` had the opposite fault: any text but one meant "done". Only AWS's words with an expiry date do now, and anything else costs a read of one byte.

## Only our own pins are released

Every copied file was released, and a refused release counted against `staged_bytes` for four hours. Lustre refuses it for a file that is not archived. With a third of the files so, reads stopped at 14 of 30.

The gateway now releases only what the adapter calls `pinned`. That leaves out a file that failed its stage, a file that XRootD shows with no tape copy, and a file that a site's commands showed online before the stage.
The last also stops us from evicting other people's files. That knowledge is in memory only, so the Lustre script checks the flags too.
Its cost: a copy that an earlier, cancelled stage has left is no longer freed by the next read.

StoRM answers 400 to the release or cancel of `/a/f` if the request also has `/a-b/f`. Its source sorts a request's paths by bytes, and searches them by parts. Its release does nothing anyway.

| option | verdict |
| --- | --- |
| Take any lasting 400 for "no such pin" | dCache answers 400 to many faults, and has real pins. They would leak with no row |
| Delete the request, release again, and take a 404 as proof | It needs a new state of a hold. At a site with real pins, the deletion ends the polls on which later releases depend. One slow file would keep its siblings counted |
| Never put such paths in one request | It hides one server's fault in the batching of all |
| **Know StoRM's title for that error, and take the call as done** | Chosen. The request is already deleted once its last hold is closed, and that ends its recalls. If a later StoRM changes the words, the old alarm comes back, and nothing leaks |

## No interface knows cartridges

`UNAVAILABLE` from `archiveinfo` was held against the file's whole cartridge. StoRM says it of one lost file. dCache says it only of a file with no tape copy, whose pools are down.
Only our own simulated site ever said it of a cartridge.

We first meant to ask for more evidence, such as ten such files with none coming between. But ten lost files that are tried again together look the same. So the rule is deleted, and the simulated site says `TAPE`.
We feared that a broken cartridge would then be slow to find. One run of each, on real processes, with three cartridges of 200 files and the first unreadable:

| | the sound 400 committed | the other 200 held |
| --- | --- | --- |
| 0.5.0, where the site says `UNAVAILABLE` | 7.2 s | 11.4 s |
| 0.5.0, where the site says `TAPE` | 7.4 s | 10.7 s |
| now | 6.8 s | 10.9 s |

The alarm names the files and the cartridge, but no longer calls the cartridge unreadable. Cartridges of many thousands of files were not measured.

## A batch system's answers were mapped by a default

- **States.** All but `PENDING` meant running. Each state is now named, and an unknown one gives no slots. Counting `CONFIGURING` as no supply at once would submit again at every look while a cloud's nodes boot. So a job that is starting or ending counts for ten minutes.
- **Refusals.** A refused array is halved at the next look, and doubled after a success. It is not tried again at once, since an `sbatch` that timed out may have worked, and only the next listing tells.
  In the test's model, a limit of 37 jobs is filled within ten minutes, and a day at the limit costs under 70 refusals.
- **The environment.** A further argument with the command's path would have broken every edited copy of `worker.sbatch`. The factory puts the folder on `PATH` before the script's first command instead, which mends those copies too.

A test has all three at once under a real Slurm 22.05, with `MaxArraySize` as the limit.

## A store's rules are learnt from its answers

A store that refuses `If-None-Match` now counts as one that ignores it, for which delivery already had safe rules. Only the first answer to each kind of call decides that.
Otherwise a passing 501 would drop the condition from writes that rely on it.

`Content-MD5` goes only to a store that has refused an upload without it. Sending it always would be simpler, but would hash every delivered byte once more.

## Not done

- No cure has met a real StoRM, dCache, Lustre, HTCondor or AWS. The simulated StoRM now has the fault with sibling paths, and takes a cartridge's files together. The simulated dCache writes `status` as a string.
- A pilot that Slurm calls running, and that never joins, still counts as supply until its time limit.
- With `until = "on_tape"`, an output that StoRM has lost shows as `UNAVAILABLE`. The nodes keep their copies, and the alarm comes only after two days.
