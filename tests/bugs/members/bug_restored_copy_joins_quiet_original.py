"""A node on a restored copy joins the running original for a moment, if that has committed nothing since the backup.

Kind: other
Promise: W23, "A node on a restored copy never serves in, or ousts a member of, the running original"; crates/cluster/README.md: it "stays out"
Takes: operator's slip
Shows: always. 0.8.0 has it too
Trigger: A quiet cluster is backed up, and restored into another store. A node with a new name is started on the copy, with the original's peer secret. Once
    the original has stopped, the copy must serve. In the control the original makes a table after the backup.
Cause: `refuse_a_copy` in crates/log/src/handle.rs knows a copy only by an entry that it lacks, so the join was the first of those.
"""

import os
import subprocess
import time

from finding import CONTROL, conclude
from history.rig import PORT, Process, Rig, wait_for

rig = Rig(2)
copy = rig.nodes.pop()
second_store = Process(rig, "second-store", PORT + 810, PORT + 810, ["store"])
rig.processes.append(second_store)
at = copy.argv.index("--store") + 1
original_url, copy.argv[at] = copy.argv[at], f"http://127.0.0.1:{second_store.port}"


def command(*words: object) -> str:
    argv = [os.environ["WINDLASS_BINARY"], *map(str, words)]
    return subprocess.run(argv, env=os.environ | rig.env, check=True, stdout=subprocess.PIPE, text=True).stdout


with rig:
    (original,) = rig.nodes
    original.save("plant", "t v=1i 1")
    second_store.start()
    wait_for("the second store", second_store.ready)
    time.sleep(4)
    command("backup", rig.folder / "backup", "--store", original_url)
    command("restore", rig.folder / "backup", "--store", copy.argv[at])
    if CONTROL:
        original.save("plant", "u v=1i 1")
    copy.start()
    wait_for("the copy's node to exit or wait", lambda: not copy.alive() or copy.ready() or "not joining" in copy.log.read_text())
    joins = command("catalog", "log", "--store", original_url).count("Join")
    original.stop()
    if not copy.alive():
        copy.start()
    wait_for("the copy", copy.ready)
    rows = copy.rows("plant", "SELECT v FROM t")
conclude(joins != 1 or rows != [{"v": 1}], f"the original of one node has seen {joins} joins, and the copy then has {rows}")
