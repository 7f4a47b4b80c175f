"""In a grown store, the first three processes found a new, empty store if all start on new machines with their old --peers, while the others are silent.

Kind: wrong
Promise: With two or three empty disks "the group waits" (crates/store/README.md).
Takes: rare faults
Shows: always
Trigger: Three processes are grown to six, and the first three keep their --peers. They start in other folders, without their files in /var/tmp and /dev/shm,
    as on new machines, while the others are down. The control has all six in their --peers.
Cause: crates/store/src/peer/joining.rs. Three empty processes that know only each other are exactly a new store.
Siblings: bug_first_ring_founds_a_new_store.py has them on their own machines, and is fixed.
"""

from finding import CONTROL, conclude
from rig import soon, start_all, store

with store("---") as processes:
    processes[0].save("catalog/key", b"value")
    start_all(processes.add("---"))
    for process in processes.all:
        process.stop()
    processes.forget_growth()
    for process in processes.rings[0]:
        process.dir = process.dir.with_suffix(".new")
        process.peers = processes.peers() if CONTROL else process.peers
        process.start()
    soon(processes[0].ready, 8)
    status = processes[0].get("catalog/key")[0]
conclude(status == 404, f"a get of an acknowledged key has {status}")
