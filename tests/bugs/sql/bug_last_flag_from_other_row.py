"""`last_value` takes a boolean field from another device's row than the other columns, where devices report at one time.

Kind: wrong
Promise: Q10
Takes: plain use
Shows: always
Trigger: `last_value(… ORDER BY time)` of a tag, a float and a boolean for each site, in a query that the owners cannot finish, as with `median`
    beside it or a group by a field. The control asks for `tripped::int` in place of the boolean.
Expected: "where rows tie in time, all columns come from one of them": the device that is tripped is shown as tripped.
Got: one device's name and power with the other's flag.
Cause: DataFusion's first_last.rs has an accumulator for whole groups for numbers and texts, which keeps the first of tied rows, and falls back for
    booleans to one that keeps the last. Nothing in crates/sql/src/mend/mod.rs makes the choice the same for all types.
Siblings: `tied_rows_mixed_by_two_spellings`, in which the calls differ. Here they are spelt alike.
"""

from finding import CONTROL, conclude
from rig import START, ask, one_node, write

FLAG = "tripped::int" if CONTROL else "tripped"
LAST = ", ".join(f"last_value({column} ORDER BY time)" for column in ("id", "kw", FLAG))
QUERIES = [f"SELECT {LAST}, median(kw) FROM t GROUP BY site", f"SELECT {LAST} FROM t GROUP BY mode"]
STORED = [("a", 0, "true"), ("b", 1500, "false"), ("a", 0, 1), ("b", 1500, 0)]

wrong = []
with one_node() as cluster:
    write(cluster, [f"t,site=north,id=a kw=0,tripped=true,mode=1i {START}", f"t,site=north,id=b kw=1500,tripped=false,mode=1i {START}"])
    for sql in QUERIES:
        rows = ask(cluster, sql)
        print(sql, "->", rows)
        assert isinstance(rows, list) and len(rows) == 1, rows
        wrong += [] if rows[0][:3] in STORED else [rows[0][:3]]
conclude(bool(wrong), f"{len(wrong)} of {len(QUERIES)} queries give a row that was never written {wrong}")
