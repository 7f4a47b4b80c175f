# `min` gave the later of `0.0` and `-0.0`

Script: `tests/bugs/influxql/bug_negative_zero_wins_min.py`. Found by an independent test of InfluxQL, before it was fixed in this round.

**How it showed.** The time was that of the third row, and not the first.

**Cause.** Owners ranked floats by their bits.

**Fix.** As in [selector_tells_zeros_apart](sql-selector_tells_zeros_apart.md).

**Tests.** The script.
