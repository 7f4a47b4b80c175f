"""An instant is moved by `AT TIME ZONE`, and what is made of a date is read in UTC, once it has passed through a map or `arrays_zip`.

Kind: wrong
Promise: the rules for kinds of time hold "in every clause, and through views, subqueries, arrays and structs" (docs/reference/times.md)
Takes: plain use
Shows: always, and on 0.9.0.
Trigger: the time is a map's value, or a member of a struct that `arrays_zip` makes. The controls use it as it is.
Expected: the same answers as without the container.
Cause: `item` in crates/sql/src/mend/members.rs passes through lists but not maps, and `given` knows only `struct`, `named_struct` and the selectors.
Fix: follow a map's values as a list's, and each member of `arrays_zip` to its operand, or refuse a time whose kind is not known.
Siblings: `map_values`.
"""

from dialect_rig import FLOW, Case, judge

USES = {
    "instant": ("SELECT extract(hour FROM {} AT TIME ZONE 'Europe/Oslo') FROM flow WHERE n = 0", "time::timestamptz", 1),
    "shift": ("SELECT min(n) FROM flow WHERE tz(time, 'Europe/Oslo') >= {}", "DATE '2025-03-02' + interval '6 hours'", 29),
}
WAYS = {"map": "(map(['a'], [{}]))['a']", "arrays_zip": "arrays_zip([{}], [1])[1]['1']"}
cases = [
    Case(f"{use}, {way}", sql.format(form.format(time)), sql.format(time), [(right,)]) for use, (sql, time, right) in USES.items() for way, form in WAYS.items()
]
judge(FLOW, cases)
