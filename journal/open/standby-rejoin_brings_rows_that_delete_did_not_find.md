# `rejoin` brings rows that a delete did not find

Script: `tests/bugs/standby/bug_rejoin_brings_rows_that_delete_did_not_find.py`. Found by the tester of sites and rolls.

## How it showed

`rejoin` merges stranded points that the new primary has deleted with InfluxQL since, if the statement found no row there.

The cut-off site gets a point of a device. The new primary acknowledges `DELETE FROM t WHERE device = 'b'`. In the control the device has an older point too,
and the same statement keeps the stranded one out.

## Cause

A statement whose search finds nothing commits nothing (crates/influxql/src/erase/mod.rs:67). So the primary's feed has no event by which the merge
(crates/standby/src/stranded/merge.rs, `overtake`) could leave the point out.
