# Containers and GPUs

## The problem

A model that tried the product could run `apptainer exec` as its command only after it had worked out the binds. A `script` or a `function` had no way into a container at all.
On a worker with two devices, each task saw both.

## The container

The shepherd wraps each order just before it starts the process. So scripts, commands and functions need no code of their own, and the trace follows Apptainer's children: a
stage that fails inside still fails the attempt. Every path is bound at its own name, so placeholders need no translation.

| choice | why |
| --- | --- |
| `--no-home`, and not `--contain` | `--contain` also drops the binds of the site's `apptainer.conf`, where its software and conditions are. The home folder would bring in `~/.local`'s Python packages |
| `--cleanenv` | A pilot's `PYTHONPATH` would make one image give different results at two sites |
| `--no-eval` | Apptainer otherwise has a shell expand the variables, and a task's name is one |
| `--mount`, and not `--bind` | A scratch path may have a comma or a colon |
| `--userns` | A setuid installation gains nothing under a trace, or with secrets hidden |
| The image is part of the revision | It decides the output, as `env` does |

A function's process outlives its task, and its binds are fixed at its start. So the worker's whole scratch folder is bound, and an input in a buffer that is not yet bound starts a new process.

`cat` of a small file takes 2 CPU-ms bare. Under Apptainer 1.4.5 it takes 102 to 127 from a folder, and 118 to 147 from a SIF file (three runs each, on a busy machine). Short tasks should be functions.

## GPUs

They are a fourth amount beside cores, memory and scratch, with one difference: a worker's 0 means none, and not unlimited. The leader only counts. The worker picks the devices when
it gives the slot, and takes them back once the attempt's processes are gone. An idle function's process would keep its context and memory on the device, so with `gpus` it ends after each call.
That costs an import, and the loading of any model, for each task. Keeping a process with its device would save that, and has not been tried.

Hiding all devices from tasks that declare none would be safer. But campaigns of 0.3.0 that use a pilot's GPU with no declaration would then quietly run on the CPU.

No real GPU was at hand. The test has tasks lock folders named after their devices, and `--nv` has run only where there is no driver.
