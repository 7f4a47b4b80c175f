# An empty replacement took the wrong history

Script: `tests/bugs/store/bug_empty_replacement_takes_the_wrong_history.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** It was first greeted by the one process of a history that had been given up, and never joined.

**Cause.** It took the seats that it had heard of for its own.

**Fix.** An empty process that has not joined goes with the side of which it hears more, and counts as nobody's rival. It takes that side's members too: a tester saw a first version pass the other's ring on.

**Cost.** None.

**Tests.** The script.
