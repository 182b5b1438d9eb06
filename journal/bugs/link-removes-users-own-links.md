# `outputs --link` removed links that its user had made

A model tester found it on real processes. They led to files that stood.

**Cause.** Any link to a file of the campaign counted as the tree's own.

**Fix.** It must also lie where a template of the tree puts that file. The tree notes each template but the default.

**What was weighed, and wrong guesses.** With only the present template, a change of `--path` would leave two links to each file. A mark in the link's target would be copied by `cp -P`, and old trees lack it. My first note was a file, and a test of upgrades showed that a reader of the tree takes that for an output.

**Test.** `tests/client/test_links.py`.

**Cost.** A hidden, empty folder in trees with another `--path`.
