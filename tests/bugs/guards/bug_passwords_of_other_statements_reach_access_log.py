"""The access log keeps the password of `EXPLAIN CREATE USER`, of `CREATE DATABASE … PASSWORD` and of `COPY … CREDENTIALS`.

Kind: leak
Promise: T29 and AL1 ("Tokens and passwords are hidden")
Takes: plain use: a script that is meant for another database is run against this one
Shows: always. 0.8.1 has no access log.
Trigger: Those statements and their like are sent, over HTTP and PostgreSQL's protocol. The control has `CREATE USER` in their place.
Expected: No line holds the password, and a query or a feed's condition that only has such a word is kept whole.
Cause: crates/sql/src/parse/passwords.rs goes by a statement's first words, and takes any `EXPLAIN`, `COPY`, `CREATE TABLE` and `CREATE DATABASE` for ours.
"""

import contextlib
import tempfile
from pathlib import Path
from urllib.parse import urlencode

import psycopg
from cluster import up
from finding import CONTROL, conclude
from guards_rig import SMALL, call, entries, postgres, save, sql

CASES = {
    "explain": "EXPLAIN ANALYZE CREATE USER grafana PASSWORD '{}'",
    "database": "CREATE DATABASE other ADMIN USER grafana PASSWORD '{}'",
    "table": "CREATE TABLE other (v INT) WITH (password = '{}')",
    "credentials": "COPY t FROM 'readings.csv' CREDENTIALS 'key={}'",
    "stage": "COPY INTO t FROM @stage CREDENTIALS = (AWS_SECRET_KEY = '{}')",
    "address": "COPY t FROM 'ftp://grafana:{}@files/readings.csv'",
}
QUERY, CONDITION = "EXPLAIN SELECT token FROM t WHERE token = 'kept'", "load > 1 AND token = 'kept'"

with tempfile.TemporaryDirectory() as folder:
    log = Path(folder, "access.log")
    with up("--nodes", "1", "--store-nodes", "1", "--", *SMALL, "--audit-log", str(log)) as cluster:
        save(cluster, "plant", "t,token=a load=1 1")
        url = cluster.nodes[0].url
        with psycopg.connect(postgres(cluster, cluster.token, "plant"), autocommit=True) as connection:
            for case, statement in CASES.items():
                text = ("CREATE USER grafana PASSWORD '{}'" if CONTROL else statement).format(f"hunter_{case}")
                assert sql(url, cluster.token, "plant", text)[0] == 400, text
                with contextlib.suppress(psycopg.Error):
                    connection.execute(text)
        sql(url, cluster.token, "plant", QUERY)
        assert call(url, cluster.token, "GET", "/api/feed?" + urlencode({"db": "plant", "where": CONDITION}))[0] == 200
        lines = entries(cluster, log)
shown = [case for case in CASES if f"hunter_{case}" in str(lines)]
cut = [text for text in (QUERY, CONDITION) if text not in [line.get("query") for line in lines]]
conclude(bool(shown or cut), f"the log shows the passwords of {shown}, and lacks {cut}")
