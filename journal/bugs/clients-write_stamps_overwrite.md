# Readings without a time overwrote each other

Script: `tests/bugs/clients/bug_write_stamps_overwrite.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** Under `--precision s`, 1 of 10 readings was left. So was 1 of 2 when the tags or fields came in another order.

**Cause.** The stamp moved on by a nanosecond and was then divided by the unit. A reading was known by its tags as spelt and its first field
only.

**Fix.** A reading is known by a hash of its series, in any order and spelling, and each of its fields. From the first line without a time,
a load under a coarse unit is sent in nanoseconds, with the other lines' times converted. A first reading still has its time cut to the
unit. Such a load is parsed by the command, which costs it time; one in which every line has a time is not.

**Tests.** The script, `readings_without_a_time_never_overwrite_each_other` in `rewrite.rs`, and
`readings_within_one_coarse_unit_stay_apart` in `src/client/write/lines.rs`.

**Not taken.** Moving on by a whole unit sends a fast sensor's readings ever further into the future.

**A trap.** A time that is out of range in seconds is a fine one in nanoseconds, so after the switch the command refuses malformed lines
itself.
