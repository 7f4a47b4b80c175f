"""`GROUP BY time` gives a row for each reading if the bucket named `time` is formatted by a column, which release 0.5.0 grouped rightly.

Kind: wrong
Promise: Q9
Takes: plain use
Shows: always
Trigger: `to_char(date_bin(…), pattern) AS time`, where each site has its pattern in a table. The control groups by position.
Expected: one row for the day, with a count of 3.
Got: three rows with a count of 1.
Cause: `is_bucket` at crates/sql/src/parse/names.rs:144, since 0.5.0, takes no expression that has a column beside its bucket.
Siblings: `grouping(time)` under `ROLLUP (time)` of such a bucket gets 400, since only the key is rewritten.
"""

from rig import HOUR, START, Case, judge

DAYS = "SELECT to_char(date_bin(interval '1 day', t.time), pattern) AS time, count(*) FROM t, (SELECT pattern FROM sites) GROUP BY {}, pattern"
judge(
    [f"t kw=1 {START + HOUR * n}" for n in range(3)] + [f'sites pattern="%d/%m" {START}'],
    [Case("by the site's pattern", DAYS.format("time"), DAYS.format(1), [("01/03", 3)])],
)
