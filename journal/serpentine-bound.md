# A bound on serpentine tape that holds for any order

The referee scores a run against the least drive time. On linear tape the order of position is the best, so its time is the bound. On serpentine tape the best order is a travelling salesman's problem.
The code is `Serpentine` and `tour_bound` in `bench/referee.py`. It shares nothing with the product.

## A wrong first guess

A bound on tours with the cost of one locate between two files does not hold. CTA's costs break the triangle inequality: a locate over the middle of the tape is 6.04 s cheaper, which is more than its fixed 4.29 s.
Reading past the end of a wrap also changes the direction for nothing. A scheduler may read other files on the way, and a campaign's own bound must allow for the files of all others.
So the bound first needs a time for each move that no *sequence* of locates and reads beats. The referee checks a trace's moves against the same time, because a read that is taken back in mid-locate makes such a sequence.

## One move

A place has a track distance `u` in wraps, a wrap `w = floor(u)`, a position `x` along the tape from 0 to 1, and a distance `d = |x - 0.5|` from the middle. Let `v` be the lesser of 104.3 s and the time to read one wrap.
Every read and every locate that stays in its half costs at least `v` times its length. A *crossing* locate costs at least 4.29 s, and at least `v` times its length less 1.75 s.
A *change* is a locate to another wrap, or backwards on its wrap. Let `P` be the extra cost of the one direct change from start to target. Several changes cost at least `P` together, and each further change adds at least 6.69.
Each way from start to target is of one of these kinds.

| The way has | It takes at least | Because |
| --- | --- | --- |
| no locate | the gap, at the speed of reading | |
| locates, but no change of wrap, and its target is ahead | `v Δu + 4.29`; or if `m > 0` middles lie between, the greater of 4.29 and `v Δu - 1.75 m` | Each middle gives one saving. A step back allows one more, but costs 9.57. |
| a change, no crossing locate, and no read past a wrap's end | `4.29 + v abs(Δx) + P` | These costs obey the triangle inequality. |
| a change and a crossing locate, and no such read | `g(d1) + g(d2) + P - 1.75`, with `g(d) = v d - clip(v d - 4.29, 0, 1.75)` | Cut the way where it first reaches the middle, and where it last leaves it. Only one plain crossing touches each outer part, and saves no more than `g` allows. The changes cost `P - 1.75`, even if each crosses. |
| a change of wrap and such a read, but no crossing locate | `10.98 + v (1 - abs(x1 + x2 - 1))` | It goes to an end and on to the target. |
| all three | `v (1 - abs(d1 - d2)) + 6.69 - 4 × 1.75` | That is the shortest walk that touches an end and the middle. Between two plain crossings the head turns round, by a change or at an end. One change and one end allow three plain crossings, and each further turn costs more than it saves. |

A way that leaves its wrap and returns to a target ahead pays two changes, and so more than the second row. The bound for a move is the least of the rows that apply.

## One visit

Take the first read of each wanted file. These reads form a tour from the load point. Further mounts, repeated reads and other files only lie on the ways between them.

1. **Entries.** Each file is entered once, from the load point or the end of another file, and the tour returns once. The cheapest entry along the track is from the previous file, or from the last file before the previous middle.
   Any other entry costs at least the least of 10.98, `g(d) + 4.94`, and the last row for `abs(d1 - d2) = 0.5`. This takes linear time, and is within 0.2% for a dense pass.
2. **Assignment.** A tour leaves every proper subset of its stops. So with any prices of 0 or more on subsets, the tour costs at least the sum of the prices, plus the cheapest assignment in which a move out of a subset is cheaper by that price.
   The first subsets are the files beyond each empty stretch of tape, priced at the time to cross it twice. Later rounds add the assignment's cycles. A poor choice only weakens the bound.

These are the bounds over the time of LKH's order, on LTO-9, with the mount and the reading included:

| files | entries | one round | 8 rounds | 200 rounds |
| --- | --- | --- | --- | --- |
| 10 of 2 GB | 0.60 | 0.945 | 0.951 | 0.952 |
| 50 of 2 GB | 0.78 | 0.973 | 0.983 | 0.985 |
| 200 of 2 GB | 0.86 | 0.989 | 0.989 | 0.991 |
| 10 of 100 MB | 0.53 | 0.804 | 0.934 | 0.959 |
| 50 of 100 MB | 0.67 | 0.675 | 0.963 | 0.973 |
| 200 of 100 MB | 0.80 | 0.807 | 0.977 | 0.983 |
| 200 of 20 GB | 0.93 | 0.998 | 0.998 | 0.998 |

The referee takes 12 rounds, and fewer where many cartridges have many files. With a thousand cartridges of over 300 wanted files each, only the entries are left, which reach about 0.9.

The rest of the gap lies in the moves. The bound for a move is 2 s below the quickest way in the mean, and up to about 20 s between an end and the far half, where the last two rows drop the band and the direction.
Using the direction in which the head reads would gain at most 3 s there, for three more cases in the proof.

A cartridge that has files with a second copy in another library counts no moves, since reading those files can carry the head for nothing.

## Checks

`tests/sim/test_serpentine_bound.py` uses the product's own cost of a move. It finds the quickest ways by Floyd and Warshall, through 300 random places and nine points on each wrap, and the best tours of up to seven files by trying all orders.
Half of the places lie near an end or the middle. It does so for four speeds of reading, of which two are quicker than a locate.
