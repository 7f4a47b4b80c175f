# Rejoin takes own policy for another tenant's

Script: `tests/bugs/standby/bug_rejoin_takes_own_policy_for_another_tenants.py`. Found by the tester of the fixes to sites and connections.

## How it showed

`rejoin` does not merge the rows of a new retention policy of an old database, if the primary has since made the first token for that database.

`plant` is from before the promotion. The old site makes its policy `week` and takes a row. The primary makes a token that reads `plant`. In the control it
makes none.

It shows always. Release 0.8.0 merges them.

## Cause

`Tenants::may_differ` (src/standby/tenants.rs) compares the tokens of the whole family, also if that is from before the promotion and so one tenant's.
