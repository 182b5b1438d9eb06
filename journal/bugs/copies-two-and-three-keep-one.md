# A file that is listed as copies 2 and 3 keeps only the second

Found by a model tester, on real processes.

It follows from [the fix for third copies](third-copy-replaces-the-second.md), and is left as a break. With both places kept, a later listing of copy 1 would replace copy 2, and the order of listings would matter again.
