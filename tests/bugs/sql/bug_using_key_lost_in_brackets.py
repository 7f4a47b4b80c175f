"""The key of an outer `JOIN … USING` in parentheses, or of `ASOF JOIN … USING`, is NULL in the rows that have no match.

Kind: wrong
Promise: Q11
Takes: plain use
Shows: always
Trigger: puts parentheses around a FULL, RIGHT or LEFT join with USING, or selects `*` of an as-of join with USING.
    The control leaves the parentheses out, and joins as of a time with ON.
Expected: the key has the value of whichever side has the row.
Got: NULL as the id of the unmatched row in all four queries.
Cause: crates/sql/src/parse/names.rs:230 looks only at the joins at the top of FROM, and not into `TableFactor::NestedJoin`.
    crates/sql/src/mend/using.rs:25 does not know `JoinOperator::AsOf`. Both are left to DataFusion, which takes the key from one side.
Siblings: `*` over a plain inner USING join puts the key where the alias that sorts first has it, and not in front.
"""

from rig import START, Case, judge

LINES = [f"t,id=a kw=1 {START}", f"t,id=b kw=2 {START}", f"m,id=a wind=10 {START}", f"m,id=c wind=30 {START}"]
SIDES = "(SELECT id, kw FROM t) t LEFT JOIN (SELECT id, wind FROM m) m USING (id)"
AS_OF = "(SELECT id, time FROM t) t ASOF JOIN (SELECT id, time AS at FROM m) m MATCH_CONDITION (t.time >= m.at)"


def case(name: str, sql: str, join: str, rows: list) -> Case:
    return Case(name, sql.format(f"({join})"), sql.format(join), rows)


judge(
    LINES,
    [
        case("full", "SELECT id, kw, wind FROM {}", "t FULL JOIN m USING (id)", [("a", 1, 10), ("b", 2, None), ("c", None, 30)]),
        case("right", "SELECT id, wind FROM {}", "t RIGHT JOIN m USING (id)", [("a", 10), ("c", 30)]),
        case("star of a left join", "SELECT id, kw FROM (SELECT * FROM {}) q", SIDES, [("a", 1), ("b", 2)]),
        Case("star of an as-of join", f"SELECT id FROM (SELECT * FROM {AS_OF} USING (id)) q", f"SELECT t.id FROM {AS_OF} ON t.id = m.id", [("a",), ("b",)]),
    ],
)
