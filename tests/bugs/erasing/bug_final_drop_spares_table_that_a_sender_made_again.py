"""`table drop --now` says that it is final, but spares the dropped table of that name if a sender has made the table again.

Kind: leak
Promise: E20. CHANGELOG.md: "Permanent erasures reach dropped tables, fields and policies of the same name." crates/past/README.md: "`drop --now`
    also destroys what was dropped under that name earlier."
Takes: plain use
Shows: always
Trigger: a table with private rows is dropped. A sender writes one more line, which makes it again. The operator then drops it with `--now`.
    In the control no line comes between the two drops.
Expected: the private rows are gone from restores and cannot be brought back, as after `delete --now` in the same place.
    Or else the command says that it has spared them.
Got: "this is final". A restore to an earlier time has the rows, and so has the table after an undrop.
Cause: crates/server/src/routes/configure/tables.rs, `remove`. It purges the dropped tables only if nothing has the name. The manual once gave
    that condition, and no page does now.
Fix: bug_final_drop_of_empty_table_takes_earlier.py wants the earlier table spared, so that a name can be freed for an undrop. So let the answer
    and the command name the dropped tables that are spared, and say that the same command again destroys them. Give the condition in the manual.
Siblings: `database drop --now` and `field drop --now`, which the script tries too. The second does reach that field in dropped tables.
"""

import subprocess
import time
from datetime import UTC, datetime
from os import environ

from finding import CONTROL, conclude
from rigs import rig_of

history = rig_of("history")
CASES = {"one": ["table", "drop", "--db", "one", "t"], "whole": ["database", "drop", "whole"], "part": ["field", "drop", "--db", "part", "t", "who"]}
UNDROPS = {"one": {"table": "t"}, "whole": {}, "part": {"table": "t", "field": "who"}}


def run(*words: str) -> str:
    env = environ | {"WINDLASS_URL": f"http://127.0.0.1:{node.port}", "WINDLASS_TOKEN": rig.token}
    done = subprocess.run([environ["WINDLASS_BINARY"], *words], env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == 0, done
    return (done.stdout + done.stderr).strip()


def is_shown(db: str) -> bool:
    return any(row.get("who") == "private" for row in node.rows(db, "SELECT * FROM t"))


shown = []
with history.Rig(1, stores=1) as rig:
    [node] = rig.nodes
    for db in CASES:
        node.save(db, 't who="private",v=1 1\nother v=1 1')
    # A restore has what was acknowledged a second before its time.
    time.sleep(2)
    moment = datetime.now(UTC).isoformat()
    time.sleep(1.5)
    for db, drop in CASES.items():
        run(*drop)
        if not CONTROL:
            node.save(db, 't who="later" 2')
        said = run(*drop, "--now")
        print(said)
        node.call("POST", "/api/v3/restore", {"db": db, "at": moment, "as": f"{db}_copy"})
        node.call("POST", "/api/v3/configure/undrop", {"db": db} | UNDROPS[db])
        if "undrop" not in said and "again" not in said:
            shown += [f"{drop[0]} drop: {what}" for what, name in (("a restore", f"{db}_copy"), ("an undrop", db)) if is_shown(name)]
conclude(bool(shown), f"after the final drops, these show the earlier rows: {shown}")
