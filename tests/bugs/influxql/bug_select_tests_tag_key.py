"""`SELECT v FROM cpu WHERE _tagKey = 'x'` matches nothing, where InfluxDB 1.6 matches every row.

Kind: wrong
Promise: Q19
Takes: plain use
Shows: always
Trigger: a statement uses a name of InfluxDB's index. In the control, the measurement has real tags of those names.
Expected: the rows that InfluxDB 1.6.7 gave, or for the siblings a refusal.
Got: the name is taken for a tag that no series has.
Cause: crates/influxql/src/formula.rs knows only `_name`, and only in a condition.
Siblings: tests of `_tagValue` and `_seriesKey`; those four names and `_fieldKey` after `SELECT`.
"""

from finding import CONTROL
from rig import T0, compare

if CONTROL:
    compare(
        [f"cpu,_tagKey=x,_tagValue=x v=1 {T0}", f"cpu,_tagKey=y,_tagValue=y v=2 {T0 + 1}"],
        {"SELECT v FROM cpu WHERE _tagKey = 'x'": [[0, 1]], "SELECT v, _tagKey FROM cpu WHERE _tagValue != 'x'": [[1, 2, "y"]]},
    )
BOTH = [[0, 1], [1, 2]]
TESTS = {"_tagKey = 'x'": BOTH, "'x' = _tagKey": BOTH, "_tagKey =~ /x/": BOTH, "_tagKey != 1": BOTH, "_tagKey::tag = 'x'": []}
TESTS |= {"_tagKey = 'x' OR host = 'a'": BOTH, "_tagKey = 'x' AND host = 'a'": BOTH[:1], "_tagKey = 'x' AND v > 1": BOTH[1:]}
compare(
    [f"cpu,host=a v=1 {T0}", f"cpu,host=b v=2 {T0 + 1}"],
    {
        "SELECT v FROM cpu WHERE _tagValue != 'x'": [],
        "SELECT v FROM cpu WHERE _seriesKey != 'x'": [],
        "SHOW SERIES EXACT CARDINALITY WHERE _tagValue != 'x'": [],
        "SHOW SERIES WHERE _tagValue = 'a'": [["cpu,host=a"], ["cpu,host=b"]],
        **{f"SELECT count({name}) FROM cpu": [[0, 2]] for name in ("_name", "_tagKey", "_tagValue", "_seriesKey", "_fieldKey")},
    },
    may_refuse=True,
    kept={f"SELECT v FROM cpu WHERE {test}": rows for test, rows in TESTS.items()} | {"SELECT v FROM (SELECT v FROM cpu) WHERE _tagKey = 'x'": []},
)
