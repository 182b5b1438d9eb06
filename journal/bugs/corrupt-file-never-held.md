# Behind the gateway, a corrupt file was staged for ever and its task never held

**Found** by a model tester. A file had the right size and wrong bytes, or a wrong checksum in the inventory. It was staged 43 times in 15 s, with no failure recorded.

**Causes.** Two, and both come of the gateway testing its site before it blames a file. The node drops the wrong copy at once, so the leader takes the read back and orders the file again.

1. The take-back dropped the suspect as `taken_back`, so no verdict came. One that arrived before the accusation had the file blamed with no test of the site.
2. With that mended, the script failed just as before. The third `media` verdict found the file on order again, the leader took that for being on disk, held nothing, and began its count anew.

**Fix.** A copy that came wrong is judged whether or not its read is taken back. And the leader remembers a file that it has given up while a read is on order: it holds the tasks if that copy is lost too, and forgets the matter if it is staged.

**Tests.** `tests/tape/test_wrong_bytes.py` and `tests/core/recall/test_media.py`. The tape tests' stand-in for the leader takes nothing back by itself, which is why none showed this.

**Cost.** A bad file is staged more than three times, since it is ordered again while verdicts are on their way: six times in the tester's script.
