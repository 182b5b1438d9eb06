# Finding 20 million names among 20 million

A campaign names its inputs and the catalog numbers them, so every submission is a join on strings.
It runs on the leader's machine, beside a coordinator that has 4 GB to itself, within a minute that
also covers the upload and the planning. The aim was 20 s, in little memory.

## Options

`bench/alternatives/name_lookup.py` finds all 20 million names of the `joined` inventory, shuffled.
Three runs each, with Polars held to four threads, on a 32-core VM shared with other work:

| | Time | CPU | Extra memory |
| --- | --- | --- | --- |
| PyArrow's `index_in` | 12.0 to 14.5 s | the same | 1.5 to 2.7 GB |
| A Polars join on the strings | 2.6 to 3.0 s | 8.8 to 9.5 s | 3.6 GB |
| Sorted keys, first version (one run) | 7.2 s | 7.3 s | 1.1 GB |
| Sorted keys, as chosen | 2.0 to 2.2 s | 5.8 to 6.2 s | 1.2 GB |

A key is 33 bits of a name's hash above its 31-bit row, so one sort of plain integers is the whole
index. Names are looked up a million at a time, and each hit is confirmed by comparing the strings.
With 33 bits, collisions are routine at this size, which means that the code for them runs in every
large submission instead of once in years. A test forces nearly every hash to collide.

## What was wrong at first

The first version was written on the guess that it would beat a join on time as well. It was two and
a half times slower, and a shuffled task table, which needs two look-ups, took 21.6 s and missed the
aim. The profile had NumPy's `sort` at 6.7 s, `searchsorted` at 4.9 s and a stable `argsort` at
2.8 s, each on one thread. Sorting with Polars and searching the batches on four threads brought that
case to 8.7 s. Its CPU time hardly moved (24.2 s, then 22.5 s): the gain is threads, and a leader
with one spare core will not see it.

The same profile showed 4.7 s of reading an inventory going to parse, as text, a checksum column that
the file did not have.

## Choice

Sorted keys: a third of the join's memory, for some 60 lines. Had memory not mattered, the join would
have been the better code. Reading an inventory was not given the same care, and peaks at 8.2 GB for
a CSV of 20 million rows; that happens on the client.
