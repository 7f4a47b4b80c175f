# A standby without its head takes writes

Script: `tests/bugs/standby/bug_standby_without_its_head_takes_writes.py`. Found by the tester of the operator's tools.

## How it showed

A standby that has lost the object `site/head`, and restarts while the link is cut, becomes a second primary. What it acknowledges never reaches the first. It
was found by reading.

After a switch, the first site is the standby, and has no `--standby-of`. It loses the object, and restarts behind a cut link. The control loses nothing.

## Cause

`stand_by` (crates/standby/src/site.rs:106) takes a bucket with no head for a primary's, and so does `may_join`, though the catalog names standbys and a
promotion and no restore has left its note. The node evicts the other site's members in its own log. No promotion is recorded, so neither site is superseded,
and `rejoin` is refused.
