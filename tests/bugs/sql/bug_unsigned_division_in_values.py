"""`/` keeps the fraction over integers that came through `VALUES` or `unnest`, if one is unsigned and another signed.

Kind: wrong
Promise: docs/use/sql.md
Takes: plain use
Shows: always
Trigger: the integers meet in `VALUES` or in a list that is unnested. The controls have a union.
Expected: whole quotients, unless the query asks for a decimal.
Got: 200, with 3.5 and -1.5.
Cause: crates/sql/src/mend/lineage.rs takes every decimal column of those steps for one that the query asked for.
"""

from rig import START, Case, judge, kept

HUGE, SEVEN = 2**64 - 1, "7::bigint unsigned"
HALVES = "SELECT x / 2 FROM ({}) t(x) WHERE x < 100".format
UNION = HALVES(f"SELECT {SEVEN} UNION ALL SELECT -3")
WHOLE = {
    "VALUES": f"VALUES ({HUGE}), (7), (-3)",
    "with NULL": f"VALUES ({SEVEN}), (NULL), (-3)",
    "unnest": "SELECT unnest([u, i]) FROM m",
    "lists in VALUES": f"SELECT column1[1] FROM (VALUES ([{SEVEN}]), ([-3]))",
}
ASKED = {
    "a decimal in VALUES": "VALUES (7::decimal(20, 0)), (-3)",
    "a decimal in a list": "SELECT unnest([u::decimal(20, 0), i]) FROM m",
    "a list of decimals": "SELECT unnest(column1) FROM (VALUES ([7, -3]::decimal(20, 0)[]))",
}
judge(
    [f"m u=7u,i=-3i {START}"],
    [Case(name, HALVES(rows), UNION, [(3,), (-1,)]) for name, rows in WHOLE.items()]
    + [kept(name, HALVES(rows), [(3.5,), (-1.5,)]) for name, rows in ASKED.items()],
)
