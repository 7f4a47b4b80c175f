"""A time that is made of a date is read in UTC once it has passed through a struct, such as a selector's value.

Kind: wrong
Promise: "What is made of dates" is read locally beside a time in a zone, "in every clause, and through views and subqueries" (docs/reference/times.md)
Takes: plain use
Shows: always, on 0.9.0.
Trigger: the start of a shift, `day + interval '6 hours'`, is a member of a struct. The controls use it as it is.
Expected: 06:00 in Oslo, which is 05:00 in UTC.
Cause: crates/sql/src/mend/lineage.rs followed a value through lists, but took any member of a struct for a time in UTC.
Fix: follow each member by itself, so that a selector's `time` stays in UTC beside its `value`.
Siblings: an instant in a struct under `AT TIME ZONE`, and a choice of a date and a time, which must be right or refused.
"""

from dialect_rig import FLOW, Case, judge, kept

SHIFT = "DATE '2025-03-02' + interval '6 hours'"
FIRST = "SELECT min(n) FROM flow{} WHERE tz(time, 'Europe/Oslo') >= {}"
PICKED = f"(SELECT selector_last({SHIFT}, time) AS p, selector_first(n, time + interval '1 day') AS q FROM flow) AS picked"
WAYS = {
    "named_struct": ("", f"named_struct('seen', time, 'starts', {SHIFT})['starts']"),
    "struct": ("", f"struct(time, {SHIFT})['c1']"),
    "nested": ("", f"named_struct('a', named_struct('b', {SHIFT}, 'c', time))['a']['b']"),
    "in an array": ("", f"(ARRAY[named_struct('starts', {SHIFT})])[1]['starts']"),
    "selector": (f", {PICKED}", "p['value']"),
    "its column": (f", (SELECT p['value'] AS starts FROM {PICKED})", "starts"),
    "subquery": ("", f"(SELECT selector_last({SHIFT}, time) FROM flow)['value']"),
    "union": (f", (SELECT p FROM {PICKED} UNION ALL SELECT p FROM {PICKED})", "p['value']"),
    "window": (f", (SELECT first_value(p) OVER () AS w FROM {PICKED})", "w['value']"),
}
PLAIN = FIRST.format("", SHIFT)
cases = [Case(name, FIRST.format(*way), PLAIN, [(29,)]) for name, way in WAYS.items()]
BEFORE = "SELECT count(*) FROM (SELECT {} AS p FROM flow) o WHERE EXISTS (SELECT 1 FROM flow WHERE n = 29 AND tz(time, 'Europe/Oslo') >= {})"
cases.append(Case("outer row", BEFORE.format(f"selector_last({SHIFT}, time)", "p['value']"), BEFORE.format(f"max({SHIFT})", "p"), [(1,)]))
choice = f"named_struct('a', CASE WHEN n >= 0 THEN {SHIFT} ELSE time END)['a']"
cases.append(Case("choice", FIRST.format("", choice), PLAIN, [(29,)], may_refuse=True))
HOUR = "SELECT extract(hour FROM {} AT TIME ZONE 'Europe/Oslo') FROM flow"
instant = "time::timestamptz"
cases.append(Case("instant", HOUR.format(f"selector_min(n, {instant})['time']"), HOUR.format(f"min({instant})"), [(1,)]))
cases.append(kept("a selector's time", FIRST.format(f", {PICKED}", "q['time']"), [(24,)]))
cases.append(kept("the time beside a date", FIRST.format(f", {PICKED}", "p['time']"), [(119,)]))
cases.append(kept("a member beside a date", FIRST.format("", f"struct(time, {SHIFT})['c0']"), [(0,)]))
judge(FLOW, cases)
