# Final deletes in one database end the undo of all

Script: `tests/bugs/past/bug_final_deletes_elsewhere_end_undo.py`. Found by the tester of the core.

After 20,001 final deletes in one database, the undelete in another got 404, a minute into its day. After 19,999 it brought the row back.

Cause: crates/shard/src/past/janitor.rs, `shortage`. Each final delete stays on record while the past before it is kept. With more than
`MAX_DELETES_PER_DATABASE` in any one database, the janitor moves the horizon, which is the whole cluster's.
