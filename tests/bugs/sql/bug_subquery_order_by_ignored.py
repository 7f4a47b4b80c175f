"""The `ORDER BY` of a subquery or a `WITH` query is dropped without a word, so an outer `LIMIT` gives other rows than the top ones.

Kind: other
Promise: Q6, Q1
Takes: plain use
Shows: always
Trigger: sorts in a subquery or a `WITH` query, and limits, numbers or collects its rows outside, as tools do that wrap a
    user's query. The control sorts in the outer query.
Expected: the subquery's order, as PostgreSQL and DuckDB keep it, or a refusal by name.
Got: the rows in stored order: the top two of 1, 5, 3, 4 are 1 and 5, and the latest reading is the first one.
Cause: crates/sql/src/general/mod.rs:46 leaves DataFusion's `sql_parser.enable_subquery_sort_elimination` on, and
    crates/sql/src/parse/clauses.rs:17 does not refuse the clause. Likely the physical optimiser must be kept from dropping the sort too.
Siblings: none seen.
Note: The standard promises no order here, but PostgreSQL and DuckDB keep it. Do not refuse: clients wrap queries. Turning off
    `enable_subquery_sort_elimination` (crates/sql/src/general/mod.rs:46) may be enough.
"""

from rig import HOUR, START, Case, judge

LINES = [f"t,id=a kw={kw} {START + HOUR * n}" for n, kw in enumerate([1, 5, 3, 4])]
SORTED = "SELECT kw FROM t ORDER BY kw DESC"
judge(
    LINES,
    [
        Case("limit over a subquery", f"SELECT * FROM ({SORTED}) q LIMIT 2", f"{SORTED} LIMIT 2", [(5,), (4,)], in_order=True),
        Case("all of a subquery", f"SELECT * FROM ({SORTED}) q", SORTED, [(5,), (4,), (3,), (1,)], in_order=True),
        Case(
            "latest row of a WITH query",
            "WITH q AS (SELECT kw FROM t ORDER BY time DESC) SELECT kw FROM q LIMIT 1",
            "WITH q AS (SELECT kw, time FROM t) SELECT kw FROM q ORDER BY time DESC LIMIT 1",
            [(4,)],
        ),
        Case(
            "row numbers",
            f"SELECT kw, row_number() OVER () FROM ({SORTED}) q",
            "SELECT kw, row_number() OVER (ORDER BY kw DESC) FROM t",
            [(5, 1), (4, 2), (3, 3), (1, 4)],
        ),
        Case(
            "string_agg",
            f"SELECT string_agg(CAST(CAST(kw AS int) AS varchar), '/') FROM ({SORTED}) q",
            "SELECT string_agg(CAST(CAST(kw AS int) AS varchar), '/' ORDER BY kw DESC) FROM t",
            [("5/4/3/1",)],
        ),
    ],
)
