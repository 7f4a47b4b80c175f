"""`rejoin` merges stranded points that a statement at the new primary covers, if that found only others, or nothing.

Kind: leak
Promise: SB12, a point "that the primary has written, deleted or dropped since stays as the primary has it", unless that was taken back (docs/operate/standby.md)
Takes: an ordinary fault: a promotion
Shows: always
Trigger: Each database gets the same stranded points and another statement. In the control the points come before the promotion.
Cause: As for bug_rejoin_brings_rows_that_delete_did_not_find.py.
"""

from finding import CONTROL, conclude
from rig import column, influxql, link_cut, need, pair

STRANDED = "t,device=a v=2i 2\nt,device=b\\ 1 v=3i 3\nt,device=c,line=x v=4i 4\nu,device=c v=5i 5"
# Statements or commands, and the values that are left.
CASES = [
    (["DELETE FROM t WHERE device =~ /a|b \\d/"], [4, 5]),
    (["DELETE FROM t WHERE device =~ /^(a|c)$/"], [3, 5]),
    (["DELETE WHERE device != 'a'"], [1, 2]),
    (["DELETE WHERE device > 'b 1'"], [1, 2, 3]),
    (["DELETE WHERE time >= 3s AND time < 5s"], [1, 2, 5]),
    (["DROP SERIES FROM /t/ WHERE device = 'b 1' OR device = 'c'"], [1, 2, 5]),
    (["DROP MEASUREMENT u"], [1, 2, 3, 4]),
    (["DROP MEASUREMENT t", ("table", "undrop", "--db", "{}", "t")], [1, 2, 3, 4, 5]),
    (["DELETE FROM t WHERE device =~ /a|c/", ("undelete", "--db", "{}", "t")], [1, 2, 3, 4, 5]),
    (["DROP DATABASE only"], [1, 2, 3, 4, 5]),
]
NAMES = [f"plant{number}" for number in range(len(CASES))]


def strand() -> None:
    for db in [*NAMES, "only"]:
        need(east.ask("POST", "/api/v3/write_lp", STRANDED, db=db, precision="second")[0] == 204, "a write")


with pair() as (east, west):
    for db in NAMES:
        east.save(db, "t,device=a v=1i 1")
    if CONTROL:
        strand()
    west.catch_up()
    with link_cut(east, west):
        if not CONTROL:
            strand()
        west.must("standby", "promote")
        for db, (steps, _) in zip(NAMES, CASES, strict=True):
            for step in steps:
                if isinstance(step, str):
                    need((said := influxql(west, db, step)) == (200, {"statement_id": 0}), f"{step} to be acknowledged: {said}")
                else:
                    west.must(*(word.format(db) for word in step))
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    cases = zip([*NAMES, "only"], [*CASES, (["only"], [])], strict=True)
    wrong = {str(steps): found for db, (steps, left) in cases if (found := column(west, db, "t") + column(west, db, "u")) != left}
    conclude(bool(wrong), f"these left other values: {wrong}")
