"""A parameter of over 64 bits, such as a SIM card's number, is rounded: two keys become one, and a DELETE of one row takes its neighbours.

Kind: loss
Promise: Q32: a number of over 64 bits "is exact where it is cast to a decimal, or added to or compared with a decimal" (docs/use/sql.md). AV9: decimals
    have up to 38 digits.
Takes: plain use
Shows: 3 of 3
Trigger: Numbers of 20 digits go in `params` and by `--param`, to a key of DECIMAL(20) and to one of text. The control has 19 digits.
Cause: crates/sql/src/params.rs:69 reads the digits as a `serde_json::Number`, which is a float past 64 bits. So does src/client/query.rs:43.
    The same number written in the statement, or sent to `/api/v3/rows`, keeps its digits.
Siblings: A fraction of over 17 digits for a DECIMAL column. By the code, the JSON tickets of Flight.
"""

import json

from cluster import http
from finding import CONTROL
from rig import DB, one_node, report, save, sql

FIRST = (8947 * 10**15 if CONTROL else 8947 * 10**16) + 12
NUMBERS = [FIRST, FIRST + 1]

with one_node() as cluster:
    save(cluster, "first v=1 1")
    sql(cluster, "CREATE TABLE card (number DECIMAL(20) PRIMARY KEY)")
    sql(cluster, f"INSERT INTO card VALUES ({FIRST}), ({FIRST + 1})")
    request = {"db": DB, "q": "DELETE FROM card WHERE number = $1", "params": [FIRST]}
    status, said = http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps(request).encode(), 60)
    assert status in ((200,) if CONTROL else (200, 400)), said
    left = [row["number"] for row in sql(cluster, "SELECT number FROM card")]

    sql(cluster, "CREATE TABLE modem (card TEXT PRIMARY KEY)")
    insert = ("query", "--db", DB, "INSERT OR REPLACE INTO modem VALUES ($card)", "--param")
    saved = [str(number) for number in NUMBERS if cluster.command(*insert, f"card={number}").returncode == 0]
    assert len(saved) == 2 or not CONTROL
    keys = [row["card"] for row in sql(cluster, "SELECT card FROM modem ORDER BY card")]
report({"DELETE": "" if FIRST + 1 in left else f"that of one row left {left}", "INSERT": "" if keys == saved else f"{saved} became {keys}"})
