# A fork that changed more seats went unseen

Script: `tests/bugs/store/bug_fork_that_changes_more_seats_goes_unseen.py`. Named by the author or a tester of an earlier fix, and then shown by this script.

**How it showed.** After a loss without its second ring, a store grew and retired more processes than before. The ring came back, the two sides became one store, and an acknowledged key got 404.

**Cause.** Seatings were compared by their whole count of changes.

**Fix.** A version keeps the changes from before its era apart from those since. An era that began with fewer than the other side has did not come from it.

**Cost.** Each count has 15 bits. A fork that has overtaken the other side and then begins a further era still goes unseen.

**Tests.** The script, and `a_later_era_is_a_fork_only_if_it_began_without_a_change_of_seats`.
