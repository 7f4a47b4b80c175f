"""A store that a first ring has founded by mistake goes on answering after the other rings of the true one have come back.

Kind: wrong
Promise: With two or three empty disks "the group waits" (crates/store/README.md).
Takes: rare faults
Shows: always
Trigger: Three processes are grown to six, and all stop. The first three start on new machines with their old --peers, and found a store. Then the others
    start. The control has all six in their --peers.
Got: The first three stay ready for good. A get of an acknowledged key has 404, and a put gets 200.
Cause: crates/store/src/peer/gossip.rs, `learn`, passes over the greetings of another store.
Siblings: bug_first_ring_on_new_machines_founds_a_new_store.py is the time before the others start.
"""

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, until_ready

with store("---") as processes:
    asked = processes[0]
    asked.save("catalog/key", b"value")
    start_all(added := processes.add("---"))
    for process in processes.all:
        process.stop()
    processes.forget_growth()
    for process in (first := processes.rings[0]):
        process.dir = process.dir.with_suffix(".new")
        process.peers = processes.peers() if CONTROL else process.peers
        process.start(found=True)
    until_ready([] if CONTROL else first)
    for process in added:
        process.start()
    soon(lambda: not any(process.ready() for process in first), 15)
    got, put = asked.get("catalog/key")[0], asked.put("catalog/other", b"other")
    for process in added:
        process.stop()
    need(CONTROL or soon(asked.ready, 20), "the new store cannot be kept by stopping the older")
conclude(got == 404 or put == 200, f"a get of an acknowledged key has {got}, and a put {put}")
