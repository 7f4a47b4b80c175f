# Stale spare takes standby back in time

Script: `tests/bugs/standby/bug_stale_spare_takes_standby_back_in_time.py`. Found by the tester of the fixes to sites and connections.

## How it showed

While a node of 0.8.0 leads a standby, a new one puts a lost head back from a spare of any age. Queries go back to that cut, and a promotion drops the rest.

The leader runs 0.8.0 and the other node this build. A row comes over and is read. The primary is killed, and `site/head` is lost. In the control both nodes are
new.

It shows always. Release 0.8.0 alone refuses the query.

## Cause

Only a new node keeps the spare, at its start and when it changes the head itself (`Head::update`, crates/standby/src/head.rs). `Head::read` trusts it, and
raises its counter so that running nodes take its cut for a later one.
