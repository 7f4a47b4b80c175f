"""A local midnight in quotes is the day before, where it is cast to a date or compared with one.

Kind: wrong
Promise: Q1, a query "gives the whole answer or fails"
Takes: plain use
Shows: always
Trigger: The text has an offset east of UTC. The control's has none.
Cause: Arrow reads such text as an instant, and takes its date in UTC.
"""

import rig
from rig import START, Case

QUERY = "SELECT '2025-03-01T00:00:00{0}'::date, time::date = '2025-03-01 00:00:00{0}', (day || '{0}')::date FROM t".format
rig.judge([f't day="2025-03-01T00:00:00" {START}'], [Case("midnight", QUERY("+01:00"), QUERY(""), [("2025-03-01", "true", "2025-03-01")])])
