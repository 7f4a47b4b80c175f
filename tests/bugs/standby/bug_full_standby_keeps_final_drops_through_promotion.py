"""A standby whose disk is full shows the tables, fields and times that the primary has erased for good, and still does once it is promoted.

Kind: leak
Promise: "What was dropped, deleted or revoked stays gone on every node" (docs/start/guarantees.md)
Takes: an ordinary fault: the standby's disk falls below `--min-free`
Shows: always
Trigger: The disk is 4 MiB short. The primary makes a new database, and then every kind of final erasure, a revocation and a delete that can be undone.
    It is lost, and the standby gets room and is promoted. In the control the disk has room all along.
Cause: Only the drop of a database goes ahead of its cut, and not even that while the primary has a database that the standby lacks.
Siblings: bug_full_standby_hides_its_problem_and_keeps_revoked_token.py
"""

import json
import os
import shutil
import subprocess
import tempfile
import time

from finding import CONTROL, conclude
from rig import SMALL, need, site

MIB, MIN_FREE = 1 << 20, 64
os.environ["WINDLASS_STORE_MIN_FREE"] = f"{MIN_FREE}MiB"
FLUSHED = 'meter,customer=c17 name="Ada" 1\nmeter,customer=c18 name="Bob" 1\nstaff name="Cy" 1\nguest name="Di",room=1i 1\nvisit name="Ed" 1'
ERASED = {"Ada", "Al", "Cy", "Di", "Ed", "Flo"}
TABLES = [("plant", "meter"), ("plant", "staff"), ("plant", "guest"), ("plant", "visit"), ("former", "staff")]


def seen(node: int) -> set[str]:
    answers = [west.ask("GET", "/api/v3/query_sql", node=node, db=db, q=f"SELECT * FROM {table}") for db, table in TABLES]
    status = west.ask("GET", "/api/v3/query_sql", node=node, token=token, db="plant", q="SELECT 1")[0]
    names = {row.get("name") for code, text, _ in answers if code == 200 for row in json.loads(text)}
    return names - {None} | ({"token"} if status == 200 else set())


with tempfile.TemporaryDirectory() as disk, site(*SMALL, nodes=1) as east:
    east.save("plant", FLUSHED)
    east.ask("POST", "/api/node/flush")
    east.save("plant", 'meter,customer=c17 name="Al" 2\nvisit name="Gus"')
    east.save("former", 'staff name="Flo" 1')
    token = east.must("token", "create", "contractor", "--read", "plant").split()[0]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
    tempfile.tempdir = disk
    try:
        with site(*SMALL, number=1, nodes=2, of=east) as west:
            west.catch_up()
            need(seen(0) == ERASED | {"Bob", "Gus", "token"}, "all rows at the standby")
            filler = west.folder / "filler"
            filler.write_bytes(bytes(shutil.disk_usage(disk).free - (MIN_FREE + (40 if CONTROL else -4)) * MIB))
            time.sleep(2)
            east.save("newer", "t v=1i 1")
            east.must("delete", "--db", "plant", "meter", "--tag", "customer=c18")
            east.must("undelete", "--db", "plant", "meter")
            east.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now")
            east.must("table", "drop", "--db", "plant", "staff", "--now")
            east.must("field", "drop", "--db", "plant", "guest", "name", "--now")
            east.must("table", "retain", "--db", "plant", "visit", "1d", "--now")
            east.must("database", "drop", "former", "--now")
            east.must("token", "revoke", "contractor")
            time.sleep(7)
            problem, found = west.standing()["problem"], [seen(0), seen(1)]
            east.kill()
            filler.unlink()
            time.sleep(2)
            west.must("standby", "promote")
            west.await_ready()
            found.append(seen(0))
            deeds = west.sql("plant", "SELECT count(*) AS n FROM system.audit WHERE action = 'promote standby'")
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
is_wrong = found != [{"Bob", "Gus"}] * 3 or (problem is None) != CONTROL or deeds != [{"n": 1}]
conclude(is_wrong, f"its two nodes and then the promoted site show {found}. The problem was {problem}, and the audit trail counts {deeds}")
