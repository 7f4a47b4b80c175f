# Selectors told `-0.0` from `0.0`

Script: `tests/bugs/sql/bug_selector_tells_zeros_apart.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Of two equal lowest readings, the later was picked.

**Cause.** Owners, rollups and the asking node all ranked floats by their bits.

**Fix.** `Datum::compare` calls the zeros equal, so the time decides. Where no time decides, as in a plain `min`, the merge of groups still
goes by the sign. SQL's selectors and the tallies of rollups do the same. No format changes. Rollups that are already stored, and owners of
an older release, keep their pick.

The first version made the zeros equal in top lists too. The segments' property test caught it, and those keep their order.

**Tests.** The script.
