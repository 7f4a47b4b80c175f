"""`duration_in` counts a machine's stops as running, if they are left out by a join on several keys, or by one in a subquery.

Kind: wrong
Promise: "a point that a condition or a join on its field leaves out still ends the state before it" (docs/use/historian.md)
Takes: plain use
Shows: always
Trigger: A machine runs in two of four hours. Its register of codes lacks the stop, or a condition on the register leaves that out. The control has no join.
Cause: crates/sql/src/courses/states.rs made only one form an outer join: that on one key, in the `SELECT` that has the call.
Siblings: bug_duration_in_counts_the_states_that_a_join_leaves_out.py.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"machine,id={id},make={make} code={1 - n % 2}i {START + n * HOUR}" for id, make in (("a", "x"), ("b", "y")) for n in range(4)]
TABLES = [
    "CREATE TABLE register (make TEXT, code BIGINT, label TEXT, PRIMARY KEY (make, code))",
    "INSERT INTO register VALUES ('x', 1, 'running'), ('x', 2, 'faulty')",
    "CREATE TABLE every_code (code BIGINT PRIMARY KEY, label TEXT, rank BIGINT)",
    "INSERT INTO every_code VALUES (0, 'stopped', 0), (1, 'running', 1), (2, 'faulty', 2)",
    "CREATE VIEW labelled AS SELECT id, time, label FROM machine JOIN register USING (make, code)",
]
QUERY = "SELECT id, duration_in({}) / 3600 FROM {} time >= '2025-03-01T00:00:00Z' AND time < '2025-03-01T04:00:00Z' GROUP BY id{}".format
BOTH = "machine m JOIN register r ON m.make = r.make AND m.code = r.code"
FORMS = {
    "two keys": ("m.code, 1", f"{BOTH} WHERE"),
    "two keys, by the label": ("label, 'running'", f"{BOTH} WHERE"),
    "two keys in WHERE": ("m.code, 1", "machine m, register r WHERE m.make = r.make AND m.code = r.code AND"),
    "a subquery": ("code, 1", "(SELECT id, time, m.code FROM machine m JOIN register r ON m.code = r.code) WHERE id = 'a' AND"),
    "a view": ("label, 'running'", "labelled WHERE"),
    "a condition on the register": ("m.code, 1", "machine m JOIN every_code r ON m.code = r.code WHERE rank > 0 AND id = 'a' AND"),
}
CONTROL = QUERY("code, 1", "machine WHERE id = 'a' AND", "")
CASES = [Case(name, QUERY(*form, ""), CONTROL, [("a", 2)]) for name, form in FORMS.items()]
CASES.append(Case("the register as a key", QUERY("m.code, 1", f"{BOTH} WHERE", ", r.make"), CONTROL, [("a", 2)], may_refuse=True))
rig.judge(LINES, CASES, TABLES)
