# Hiding the secrets from a payload

## The problem

The worker kept its token out of a command's environment and arguments. But the command ran as the
same user, so `cat` on the bundle gave it, and under `carousel up` the operator's token and both
authorities' keys too. A pilot has no root, and the docs tell users to start containers from their
commands, which has to keep working.

## What was tried

`python bench/alternatives/hiding.py`, as `nobody`, on a 32-core VM at a load of about 30. Times are
the medians of two runs, and mostly noise apart from the mounts' 0.5 to 1 ms.

| way | ms to run `true` | reads the token | starts a container | reads a file that it made in `/tmp` | `$$` differs between two workers |
| --- | --- | --- | --- | --- | --- |
| nothing | 3.5, 4.7 | **yes** | yes | yes | yes |
| Landlock | 3.6, 4.6 | no | **no** | **no** | yes |
| a user and mount namespace | 4.0, 5.7 | no | yes | yes | yes |
| the same, in a PID namespace | 3.7, 4.6 | no | yes | yes | **no** |

Landlock can only allow. To deny one folder, it has to allow each entry beside the way to it, and a
file made later in one of the parents is on no list. It also forbids mounts, and so containers.

Three more were reasoned and not built. Making the worker undumpable protects its memory and leaves
the file. Deleting the file once read breaks a bundle that pilots share. Running payloads as another
user needs root, which pilots lack, and would take away their rights to the user's own files.

## The choice

The keeper of each attempt makes a user and a mount namespace, and mounts an empty folder over
`secrets/`. The command keeps its ids and loses all capabilities at `exec`. Being in another user
namespace also closes `/proc/PID/root` and `/proc/PID/mem` of the worker, so no PID namespace is
needed for that. The test tries these, `umount`, a rename, and a bind of the parent from a nested
namespace. With all folders in memory, `bench/overhead.py` gave 7.7 ms before, and 7.7 and 8.1 after.

The price is that setuid programs gain nothing, which is why [containing-commands.md](containing-commands.md)
had turned namespaces down. It is paid now since the systemd unit forbids them anyway, and since
Singularity's source shows that a setuid installation switches to user namespaces when it finds
itself in one. Apptainer 1.4.5 ran with an image in a folder. A SIF image could not be tried: the
machine keeps `/dev/fuse` from users, so it failed with and without the cover.

Root gets the mount and no user namespace. One that maps only root would take away its rights to
other users' files, and root could read the disk's device in any case.

Where namespaces are refused, the worker warns and goes on. Refusing to start would stop workers
that ran before, and Landlock as a fallback would break different commands on different machines.
