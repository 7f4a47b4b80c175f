# `DELETE … WHERE id = 7` succeeded and erased nothing

Script: `tests/bugs/erasing/bug_delete_by_number_erases_nothing.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** Three statements that compared a tag with a number or a boolean reported success, and their rows stayed.

**Cause.** As in a SELECT, a tag never equals a number, so no series passed.

**Fix.** The check of [the unknown name](erasing-delete_by_unknown_name.md) refuses it and says to quote the value, as InfluxDB 1.6 refuses
it. Reading `7` as `'7'` was not taken: `007` and `7.0` would need a guess. No cost.

**Tests.** The script, and `a_slip_in_a_condition_erases_nothing` in `tests/cluster/erasing.rs`.
