# Regexp match shifts groups past a missing one

Found by an independent tester of clients.

**How it showed.** `regexp_match` leaves out a group that took no part in the match, so the later ones move up, and a device's number is given as its site.

**Cause.** Arrow leaves out a group that took no part in the match.

**Fix.** A function of our own gives NULL for it.

**Cost.** None.

**Test.** `tests/bugs/results/bug_regexp_match_shifts_groups_past_a_missing_one.py`. `tests/clients/test_meanings.py` has its siblings.
