"""A roll orders a node to stop while it still has its shards. If they cannot move, the stop ends as a crash, and the roll goes on.

Kind: other
Promise: P7: "A rolling upgrade or a rollback fails no request sent to a node that reports ready"
Takes: plain use
Shows: every run
Trigger: Four nodes with six databases are rolled. The operator has cordoned one of them. One roll is ended by SIGTERM at its first restart, and two by
    SIGKILL, of which one is abandoned and one resumed. In the control the operator cordons each node before its restart.
Expected: No node is told to restart while it has a shard. No cordon of the roll's is left, and the operator's is.
Cause: `Driver::restart` in src/upgrade/roll/mod.rs leaves the moves to the node's drain, which cannot be called off and ends after 90 s.
Fix: Cordon the node, wait until it is empty, and note the cordon in the stored roll.
Siblings: A restart by Kubernetes or by hand still has only the drain.
"""

import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "crowd"))

from cluster import product, wait_for
from crowd_rig import Machine, fleet, need
from finding import CONTROL, conclude


def order(*words: str) -> None:
    subprocess.run([product(), *words, "--url", spare.url], env=made.env, check=True, capture_output=True)


def begin_roll(*flags: str) -> subprocess.Popen[bytes]:
    for note in asked.iterdir():
        note.unlink()
    command = f"touch {asked}/$NODE_NAME; while [ -e {asked}/$NODE_NAME ]; do sleep 0.05; done"
    return made.spawn("roll", product(), "upgrade", "roll", "--url", spare.url, "--no-judge", "--exec", command, *flags)


def next_asked(roll: subprocess.Popen[bytes]) -> Machine | None:
    wait_for("the roll's next order", lambda: any(asked.iterdir()) or roll.poll() is not None, 120)
    node = next((made.named(note.name) for note in asked.iterdir()), None)
    if node and CONTROL and node is not spare:
        order("cordon", node.name)
    if node and (shards := next(it["shards"] for it in made.status(spare)["nodes"] if it["name"] == node.name)):
        faults.append(f"{node.name} was told to restart with {shards} shards")
    if node and CONTROL and node is not spare:
        order("uncordon", node.name)
    return node


def expect_only_the_operators_cordon(when: str) -> None:
    if (cordons := made.status(spare)["cordons"]) != [spare.name]:
        faults.append(f"{when} the cordons were {cordons}")


with fleet() as made:
    made.start_store(1)
    made.start_nodes(4, "--memory", "512MiB", "--disk-cache", "64MiB")
    spare, asked, faults = made.nodes[-1], made.folder / "restart", []
    asked.mkdir()
    order("cordon", spare.name)
    for number in range(6):
        made.nodes[0].save(f"db{number}", b"t,device=d v=1 1")

    for ending in ("SIGTERM", "abandoned", "resumed"):
        roll = begin_roll("--canary", made.nodes[0].name)
        need(next_asked(roll) is made.nodes[0], "the roll has not begun with its canary")
        roll.send_signal(signal.SIGTERM if ending == "SIGTERM" else signal.SIGKILL)
        roll.wait()
        if ending == "SIGTERM":
            expect_only_the_operators_cordon("after SIGTERM")
        elif ending == "abandoned":
            order("upgrade", "resume", "roll")
            expect_only_the_operators_cordon("after the roll was abandoned")

    # The command waits for `/ready`, as many do.
    roll, restarted = begin_roll("--resume"), []
    while node := next_asked(roll):
        node.stop()
        node.start()
        wait_for(f"{node.name} to be ready", lambda: node.ready() or node is spare and made.status(spare), 60)
        restarted.append(node.name)
        (asked / node.name).unlink()
    need(roll.returncode == 0 and len(restarted) == 4, f"the roll restarted {restarted}: {(made.folder / 'roll.log').read_text()}")
    expect_only_the_operators_cordon("after the roll")
    need(all(spare.rows(f"db{it}", "SELECT v FROM t") == [{"v": 1}] for it in range(6)), "worse: rows are missing")
conclude(bool(faults), "; ".join(faults) or "each node was empty when it was told to restart, and only the operator's cordon is left")
