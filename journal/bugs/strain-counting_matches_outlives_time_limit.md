# Counting matches outlived the time limit

Script: `tests/bugs/strain/bug_counting_matches_outlives_time_limit.py`. Found by an independent tester of nodes under strain.

**How it showed.** Two cores stayed busy after the queries had been refused.

**Cause.** Finding every match can take the square of a text's length, and the guard reckoned with its length.

**Fix.** For a text over 8 KiB, the searches are first made in a loop that can be stopped, and refused after 5 s. That doubles their cost. Shorter texts go in slices. A bound by length alone would have refused counting the words of a long text.

**Tests.** The script.
