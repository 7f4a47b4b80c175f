#!/usr/bin/env python3
"""As record_stored.py, for the archives of level 94: those with views, a past, a standby or a lowering.

tests/own-network tests/bugs/record_level_94.py 0.8.1-past
"""

from __future__ import annotations

import contextlib
import json
import os
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from functools import partial
from urllib.parse import urlencode

from cluster import Cluster, up, wait_for
from network import call, read, save
from record_stored import DATABASES, answers, binary, flush, kill, kill_and_pack, last_entry, main_bucket, need, put_rows, write_round
from rigs import rig_of
from stored import KEEP_THE_PAST, backup, starts


@contextlib.contextmanager
def founded_by(version: str, nodes: int = 1, flush_interval: str = "1h") -> Iterator[Cluster]:
    flags = ("--grace", "0s", "--flush-interval", flush_interval, *KEEP_THE_PAST)
    with up("--nodes", str(nodes), "--store-nodes", "1", "--", *flags, binary=binary(version)) as cluster:
        yield cluster


def run_as(cluster: Cluster, version: str, *words: str) -> None:
    subprocess.run([binary(version), *words], cwd=cluster.folder, check=True, timeout=300)


def sql(cluster: Cluster, db: str, statement: str) -> None:
    status, text = call(cluster, cluster.nodes[0], "POST", "/api/v3/query_sql", {"db": db, "q": statement})
    need(status == 200, f"{statement}: {text}")


def quiet_moment() -> str:
    """A time whose state has every write so far, and no later one."""
    time.sleep(2)
    moment = time.strftime("%FT%TZ", time.gmtime())
    time.sleep(2)
    return moment


def untied_views() -> None:
    """Views by places, which 0.8.0 did not tie to their columns. Each database has a twin, `…_control`, whose views go by names."""
    with founded_by("0.8.0") as cluster:
        node, stack = cluster.nodes[0], "SELECT * FROM north UNION ALL SELECT * FROM south"
        for is_control, end in (False, ""), (True, "_control"):
            save(cluster, node, db := f"sorted{end}", "t,id=a kw=5 1")
            sql(cluster, db, "CREATE TABLE sites (id TEXT PRIMARY KEY, site TEXT)")
            sql(cluster, db, "INSERT INTO sites VALUES ('a', 'north')")
            for name, query in ("doubled", "SELECT *, kw * 2 AS twice FROM t"), ("joined", "SELECT * FROM sites JOIN t USING (id)"):
                sql(cluster, db, f"CREATE VIEW {name} AS {query} ORDER BY {'id' if is_control else 1}")

            save(cluster, node, db := f"named{end}", "t,id=a kw=5 1\nu,id=a kw=5 1")
            for table in "tu":
                sql(cluster, db, f"CREATE VIEW of_{table} (device, power, at) AS SELECT {'id, kw, time' if is_control else '*'} FROM {table}")
            save(cluster, node, db, "t,id=a volts=230 1\nu,id=a il1=12 1")

            save(cluster, node, db := f"unions{end}", "north,id=a kw=1 1\nsouth,id=b kw=2 1\nsolar,panel=c output=3 1")
            as_kw, as_id = (" AS kw", " AS id") if is_control else ("", "")
            sql(cluster, db, f"CREATE VIEW all_power AS WITH wind AS ({stack}) SELECT id, kw FROM wind UNION ALL SELECT panel{as_id}, output{as_kw} FROM solar")
            sql(cluster, db, f"CREATE VIEW chosen AS {stack} WHERE id IN (SELECT id FROM south UNION SELECT panel{as_id} FROM solar)")
        unions = {
            db: {name: read(cluster, node, db, f"SELECT * FROM {name} ORDER BY id") for name in ("all_power", "chosen")} for db in ("unions", "unions_control")
        }
        backup.stop(cluster)
        kill_and_pack(cluster, **unions)


def repaired_lost_end(repairer: str) -> None:
    """0.8.1 restarted and took writes, and the store lost the entries from that restart on. 0.8.0 knows no landmarks."""
    with founded_by("0.8.1") as cluster:
        bucket = main_bucket(cluster)
        put_rows(cluster, "plant", 0, 10)
        flush(cluster)
        backup.let_the_wal_go(cluster)
        time.sleep(2)
        kept = last_entry(cluster)
        kill(cluster)
        need(starts(cluster.nodes[0]), "a restart")
        for number in range(10, 30):
            put_rows(cluster, "plant", number, 1)
        time.sleep(2)
        kill(cluster)
        cluster.nodes[0].wipe()
        bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept])
        run_as(cluster, repairer, "repair", "--accept-loss")
        kill_and_pack(cluster)


def restored_by_older_command() -> None:
    """0.7.0, which knows no past, has restored a backup of 0.8.1. All 100 rows were deleted after `moment`. The backup is there too."""
    with founded_by("0.8.1", flush_interval="1s") as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        moment = quiet_moment()
        backup.must(cluster, "delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")
        wait_for("the delete to be carried out", lambda: backup.ask(cluster, "plant", "SELECT key FROM system.segments") == [])
        backup.must(cluster, "backup", "backup")
        kill(cluster)
        bucket = main_bucket(cluster)
        bucket.delete(*bucket.keys())
        run_as(cluster, "0.7.0", "restore", "backup")
        kill_and_pack(cluster, "backup", moment=moment)


def scrubbed_bucket(version: str) -> None:
    """After `moment`, a final delete cut an old hour of a rollup, and the raw rows were given a day for good. One row is from 2200."""
    with founded_by(version, flush_interval="2s") as cluster:
        hours = [f"meter,id=m1 v=1i {backup.START + n * 600 * backup.SECOND}" for n in range(5)]
        save(cluster, cluster.nodes[0], "plant", "\n".join([*hours, f"meter,id=m1 v=1i {7_258_118_400 * backup.SECOND}"]))
        backup.must(cluster, "rollup", "create", "--db", "plant", "hourly", "--every", "1h")
        flush(cluster)
        time.sleep(10)
        moment = quiet_moment()
        stop = time.strftime("%FT%TZ", time.gmtime(backup.START // backup.SECOND + 60))
        backup.must(cluster, "delete", "--db", "plant", "meter", "--stop", stop, "--now")
        backup.must(cluster, "database", "retain", "plant", "1d", "--now")
        time.sleep(22)
        backup.stop(cluster)
        kill_and_pack(cluster, moment=moment)


def final_retention(period: str) -> None:
    """After `moment`, `meter` got a day for good and then `forever`, and another table this period. 0.8.0 kept no record of the day."""
    with founded_by("0.8.0") as cluster:
        save(cluster, cluster.nodes[0], "plant", f"meter v=1i {backup.START}\nmeter v=2i {time.time_ns()}")
        moment = quiet_moment()
        need("final" in backup.must(cluster, "table", "retain", "--db", "plant", "meter", "1d", "--now"), "a final period")
        backup.must(cluster, "table", "retain", "--db", "plant", "meter", "forever")
        archive = {"db": "plant", "table": "archive", "tags": [], "fields": [], "retention_period": period}
        need(call(cluster, cluster.nodes[0], "POST", "/api/v3/configure/table", archive)[0] == 200, "the table")
        backup.stop(cluster)
        kill_and_pack(cluster, moment=moment)


def with_a_past() -> None:
    """A view, a table without time, partitions by a tag, a restored copy, a delete that can be undone, and a feed's cursor."""
    with founded_by("0.8.1", nodes=2) as cluster:
        node, db, whole = cluster.nodes[0], DATABASES[0], "SELECT * FROM turbine ORDER BY id, time"
        write_round(cluster, 0)
        flush(cluster)
        backup.must(cluster, "database", "partition", DATABASES[1], "--by", "id")
        wait_for("the partitions", lambda: "Repartition" in cluster.command("catalog", "log").stdout)
        sql(cluster, db, "CREATE TABLE sites (id TEXT PRIMARY KEY, site TEXT)")
        sql(cluster, db, "INSERT INTO sites VALUES ('WT0', 'north'), ('WT1', 'south')")
        sql(cluster, db, "CREATE VIEW power AS SELECT site, max(kw) AS kw FROM turbine JOIN sites USING (id) GROUP BY site")
        cursor = json.loads(call(cluster, node, "GET", f"/api/feed?db={DATABASES[2]}")[1])["cursor"]
        then, moment = read(cluster, node, db, whole), quiet_moment()
        write_round(cluster, 1)
        backup.must(cluster, "restore", "--db", db, "--at", moment, "--as", "earlier")
        undeleted = read(cluster, node, db, whole)
        found = answers(cluster, 2)[1:]
        backup.must(cluster, "delete", "--db", db, "turbine", "--tag", "id=WT1")
        for name, query in (db, whole), (db, "SELECT * FROM power"), ("earlier", whole):
            found.append({"database": name, "sql": query, "rows": read(cluster, node, name, query)})
        time.sleep(2)
        kill_and_pack(cluster, answers=found, moment=moment, then=then, undeleted=undeleted, cursor=cursor)


def with_a_standby(is_standby: bool) -> None:
    """One site's bucket of two. Both were killed with unflushed rows, once the standby had them."""
    os.environ["WINDLASS_BINARY"] = str(binary("0.8.1"))
    with rig_of("sites").pair("--grace", "0s", "--flush-interval", "1h") as (east, west):
        write_round(east, 0)
        flush(east)
        write_round(east, 1)
        west.catch_up()
        found = answers(west, 2)
        kill_and_pack(west if is_standby else east, answers=found)


def lowered(is_done: bool) -> None:
    """0.8.1 has cut a database by a tag, and lowered the level to 67. If that is not done, a query that is not read holds it up."""
    with founded_by("0.8.1", nodes=2) as cluster, socket.socket() as reader:
        node = cluster.nodes[0]
        write_round(cluster, 0)
        backup.must(cluster, "database", "partition", DATABASES[1], "--by", "id")
        wait_for("the partitions", lambda: "Repartition" in cluster.command("catalog", "log").stdout)
        write_round(cluster, 1)
        flush(cluster)
        if is_done:
            backup.must(cluster, "upgrade", "lower", "--to", "0.7.0")
        else:
            reader.connect(("127.0.0.1", int(node.url.rsplit(":", 1)[1])))
            query = urlencode({"db": DATABASES[0], "q": "SELECT * FROM turbine CROSS JOIN generate_series(1, 10000000)"})
            reader.sendall(f"GET /api/v3/query_sql?{query} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode())
            need(b" 200 " in reader.recv(100) and call(cluster, node, "POST", "/api/upgrade/lower?to=0.7.0")[0] == 200, "the order")
            wait_for("the order by hash", lambda: cluster.command("catalog", "log").stdout.count("Repartition") > 1)
        write_round(cluster, 2)
        found = answers(cluster, 3)
        need(bool(cluster.status()["upgrade"]["lowering"]) != is_done, "the lowering's state")
        kill_and_pack(cluster, answers=found)


RECIPES = {
    "0.7.0-restored-0.8.1": restored_by_older_command,
    "0.8.0-untied-views": untied_views,
    "0.8.0-repaired-lost-end": partial(repaired_lost_end, "0.8.0"),
    "0.8.0-scrubbed-bucket": partial(scrubbed_bucket, "0.8.0"),
    "0.8.0-period-999y": partial(final_retention, "999y"),
    "0.8.0-period-99y": partial(final_retention, "99y"),
    "0.8.1-repaired-lost-end": partial(repaired_lost_end, "0.8.1"),
    "0.8.1-scrubbed-bucket": partial(scrubbed_bucket, "0.8.1"),
    "0.8.1-past": with_a_past,
    "0.8.1-primary": partial(with_a_standby, False),
    "0.8.1-standby": partial(with_a_standby, True),
    "0.8.1-lowered": partial(lowered, True),
    "0.8.1-amid-lowering": partial(lowered, False),
}

if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1] not in RECIPES:
        sys.exit(f"{__doc__}\nThe names are {', '.join(RECIPES)}.")
    RECIPES[sys.argv[1]]()
