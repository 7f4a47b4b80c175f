"""A node of an earlier release that is paused while its cluster is migrated acknowledges writes that nobody replays.

Kind: loss
Promise: P1
Takes: a pause
Shows: never. It guards the migration, and was not found as a bug
Trigger: The previous release runs a cluster that is held at level 67, under writes. It is paused, a node with --migrate opens the cluster and takes writes, and
    the old one is resumed. In the control it is killed.
Expected: While the old node runs, the new one exits and names the step. Afterwards each acknowledged row is there, and none that got 503.
Cause: none. The migration's entry evicts the old node, which reads the catalog's tail after each put.
Siblings: none seen.
"""

import copy
import itertools
import signal
import threading
import time
from pathlib import Path

from cluster import Process, http, lower_to_67, previous, previous_version, product, up, wait_for
from finding import CONTROL, conclude
from rig import need
from stored import starts

answers: dict[int, int] = {}
times, done = itertools.count(1), threading.Event()


def write(node: Process) -> None:
    while not done.is_set():
        at = next(times)
        answers[at] = http(f"{node.url}/api/v3/write_lp?db=sleeper&precision=ns", cluster.token, f"t v=1i {at}".encode(), seconds=60)[0]
        time.sleep(0.02)


def await_acknowledgements(count: int) -> None:
    wanted = list(answers.values()).count(204) + count
    wait_for("acknowledged writes", lambda: list(answers.values()).count(204) >= wanted)


def start_writers(node: Process) -> list[threading.Thread]:
    threads = [threading.Thread(target=write, args=(node,), daemon=True) for _ in range(8)]
    for thread in threads:
        thread.start()
    return threads


with up("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s", "--flush-interval", "1h", binary=previous()) as cluster:
    lower_to_67(cluster.folder)
    (old,) = cluster.nodes
    new = Process(copy.deepcopy(old.entry))
    new.url, new.entry["log"] = "http://127.0.0.1:7181", str(cluster.folder / "new.log")
    argv = new.entry["argv"] = [word.replace("node1", "new") for word in new.entry["argv"]]
    argv[argv.index("--listen") + 1], argv[argv.index("--peer-listen") + 1] = "127.0.0.1:7181", "127.0.0.1:7581"
    new.entry["env"] = {name: value.replace("node1", "new") for name, value in new.entry["env"].items()}
    cluster.nodes.append(new)
    cluster.processes.append(new)
    argv[0] = str(product())
    need(cluster.status()["committed_level"] == 67, "the lowering")
    writers = start_writers(old)
    await_acknowledgements(50)
    has_started, said = starts(new), Path(new.entry["log"]).read_text()
    need(not has_started and "upgrade finalize" in said, f"the refusal beside a running member: {said[-600:]}")

    old.send(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    need(starts(new), "the migration")
    writers += start_writers(new)
    await_acknowledgements(50)
    if not CONTROL:
        old.send(signal.SIGCONT)
        wait_for("the old node to join again", lambda: previous_version().encode() in http(f"{new.url}/api/cluster", cluster.token)[1])
    await_acknowledgements(200)
    done.set()
    for writer in writers:
        writer.join()
    status, rows = cluster.query("sleeper", "SELECT CAST(time AS BIGINT) AS at FROM t")
    need(status == 200, f"the query: {rows}")

found = {row["at"] for row in rows}
wrong = [(at, status) for at, status in answers.items() if (status, at in found) in [(204, False), (503, True)]]
conclude(bool(wrong), f"{len(wrong)} of {len(answers)} writes have another fate than they were told: {wrong[:5]}")
