"""`/` of an unsigned and a signed integer keeps four decimals, so `GROUP BY counter / 10` or `(row_number() - 1) / 4` groups nothing.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: divides an unsigned field, the difference of two, or `row_number()` by a plain number. The control casts to BIGINT first.
Expected: "`/` of two integers drops the remainder".
Got: 10u / 3 is 3.3333, which is neither that nor exact. Eight rows in blocks of four make 8 groups and not 2.
Cause: DataFusion coerces UInt64 with Int64 to a decimal. crates/sql/src/mend/integers.rs:97 mends only `-` of two unsigned values,
    and its type is changed after the first coercion has already cast the result to a decimal.
Siblings: `rank()`, `dense_rank()`, `ntile()` and `approx_distinct()` are unsigned too. `+`, `-` and `*` give decimals, which are exact.
Note: The fix changes answers that a user may rely on, such as 13.5 from `sum(count) / count(*)`, so it needs a line in CHANGELOG.md.
"""

from rig import START, Case, judge, kept


def case(name: str, sql: str, value: str, rows: list) -> Case:
    return Case(name, sql.format(value), sql.format(f"CAST({value} AS BIGINT)"), rows)


judge(
    [f"t count={10 + n}u {START + n}" for n in range(8)],
    [
        case("field by a number", "SELECT {} / 3 FROM t ORDER BY time LIMIT 1", "count", [(3,)]),
        case("difference by a number", "SELECT {} / 2 FROM t", "(max(count) - min(count))", [(3,)]),
        case("sum by count", "SELECT {} / count(*) FROM t", "sum(count)", [(13,)]),
        case("groups of a field", "SELECT {} / 10 AS tens, count(*) FROM t GROUP BY tens", "count", [(1, 8)]),
        case(
            "blocks of rows",
            "SELECT block, count(*) FROM (SELECT ({} - 1) / 4 AS block FROM t) GROUP BY block",
            "row_number() OVER (ORDER BY time)",
            [(0, 4), (1, 4)],
        ),
        kept("by a float", "SELECT sum(count) / 8.0 FROM t", [(13.5,)]),
        kept("a product below zero", "SELECT min(count * -2) FROM t", [(-34,)]),
    ],
)
