"""A replaced store machine that boots again with the updated --peers makes its running replacement exit, and cannot serve in its place.

Kind: outage
Promise: S6, W7, W8
Takes: ordinary fault
Shows: always
Trigger: Process 1 dies and is replaced at a new address. --peers is updated everywhere, as one shared setting. The old machine then boots, and
    its service starts with that setting and its old disk. Then process 2 dies. The control boots the old machine with the first --peers.
Expected: "If the old process ever wakes, it is ignored and exits", as in 0.5.0. The store serves with process 2 down.
Got: The replacement exits with "another process has taken --index 1", and does so again at each restart. The old process is announced at the
    replacement's address, where nobody listens. With process 2 down the store takes no put.
Cause: crates/store/src/peer/gossip.rs:89, after 0.5.0. Any disk whose stored address differs from the flag drops its generation and takes a
    higher one, also when the others know a later generation at that very address, which shows that this disk is the one that was replaced.
Siblings: The same for an old disk whose machine has been given another address.
"""

from finding import CONTROL, conclude
from rig import soon, store, until_ready

with store("---") as processes:
    first, old, third = processes.all
    first.save("catalog/first", b"first")
    old.stop()
    new = processes.stand_in_for(old)
    new.start()
    until_ready([first, new, third])
    first.save("catalog/second", b"second")
    if not CONTROL:
        old.peers = processes.peers()
    old.start()
    soon(lambda: not old.alive() or not new.alive(), 20)
    is_ousted = not new.alive()
    third.stop()
    serves = soon(lambda: first.put("catalog/third", b"third") == 200, 15)
    figures = f"the replacement has exited: {is_ousted}; the old process runs: {old.alive()}; with process 2 down a put succeeds: {serves}"
conclude(is_ousted or not serves, figures)
