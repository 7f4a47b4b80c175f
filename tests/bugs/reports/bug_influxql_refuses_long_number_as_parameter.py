"""InfluxQL says "no value was given" for a parameter of 18 or more digits. 0.8.0 read it as a float.

Kind: other
Promise: InfluxQL takes numbers in `params`; a long one "keeps its digits" (CHANGELOG.md)
Takes: plain use
Trigger: 1e20 as JavaScript and Go write it in JSON, or a decimal's quotient from Java or .NET. The control has the same numbers in short forms.
Cause: `long_decimal` (crates/sql/src/params.rs) now makes it a `Param::Typed`, which crates/influxql/src/syntax/parser.rs takes for no value.
"""

import json
import urllib.parse

from cluster import http
from finding import CONTROL
from rig import DB, START, one_node, report, save

faults = {}
with one_node() as cluster:
    save(cluster, f"turbine,id=a kw=1.5 {START}")
    for number in ("100000000000000000000", "2.333333333333333333333333333"):
        form = {"db": DB, "q": "SELECT kw FROM turbine WHERE kw < $most", "params": f'{{"most": {float(number) if CONTROL else number}}}'}
        status, body = http(f"{cluster.nodes[0].url}/query?{urllib.parse.urlencode(form)}", cluster.token)
        is_right = status == 200 and [row[1] for it in json.loads(body)["results"][0].get("series", []) for row in it["values"]] == [1.5]
        faults[number] = "" if is_right else f"{status} {body.decode()}"
report(faults)
