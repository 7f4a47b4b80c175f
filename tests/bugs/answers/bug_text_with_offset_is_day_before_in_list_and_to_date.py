"""Local midnight with its offset is still the day before, in `to_date` and in an array that is cast to `date[]`.

Kind: wrong
Promise: "Text becomes the date that it begins with, whatever its offset" (docs/use/sql.md)
Takes: plain use
Trigger: `'2025-03-01T00:00:00+02:00'` in either place. The control casts the one text. 0.8.0 has it in `to_date`, and refused the quoted array.
Cause: `written_date` (crates/sql/src/mend/times.rs) mends only the cast of one text.
"""

import rig
from rig import DAY, START, Case

LINES = [f"turbine,id=a kw=1 {START - DAY}", f"turbine,id=a kw=2 {START}"]
TEXT, QUERY = "2025-03-01T00:00:00+02:00", "SELECT kw FROM turbine WHERE time::date = {}".format
FORMS = {"to_date": f"to_date('{TEXT}')", "an array": f"ANY('{{{TEXT}}}'::date[])"}

rig.judge(LINES, [Case(name, QUERY(form), QUERY(f"'{TEXT}'::date"), [(2,)], may_refuse=True) for name, form in FORMS.items()])
