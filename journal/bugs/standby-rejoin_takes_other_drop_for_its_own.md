# `rejoin` takes another database's drop for its own

Script: `tests/bugs/standby/bug_rejoin_takes_other_drop_for_its_own.py`. Found by the tester of sites and rolls.

## How it showed

After the final drop of any database with a long list of policies, `rejoin` merges no young database, and says that the primary has dropped each.

The cut-off site gets a point in a new database. The new primary drops another one, which has six policies, with `--now`. In the control it has two.

## Cause

`Course::has_dropped` (crates/standby/src/stranded/course.rs:70) learns the names of a final drop from its deed, which is cut short, and takes a list that
ends in `…` to hold every name.

**Fix.** A deed's list of names that was cut short counts only against its own family of databases. No release had this bug.

**Test.** `tests/bugs/standby/bug_rejoin_takes_other_drop_for_its_own.py`.
