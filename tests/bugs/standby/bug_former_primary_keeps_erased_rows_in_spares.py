"""A node that crashed at a primary, and comes back at a standby, keeps its last rows among its spares for good, also after their final drop.

Kind: leak
Promise: `--now` erases for good; a node's folder keeps erased rows for 30 minutes at most (crates/gather/README.md)
Takes: the loss of a site within 0.75 s of a write, and the documented promotion and rejoin
Shows: always
Trigger: The primary's nodes are killed just after a write, and its writer returns only after the rejoin.
    In the control the kill is 3 s later, when the slot's spare has gone.
Cause: Only a node that joins discards what its last process left (`put_spares_back` in crates/node/src/lifecycle.rs).
Siblings: a node that crashes, and is started with 0.8.1, which knows no spares.
"""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

from cluster import Process
from finding import CONTROL, conclude
from rig import Site, need, pair

TEXT = "the-name-of-a-customer"


@contextlib.contextmanager
def left_out(site: Site, node: Process) -> Iterator[None]:
    whole = site.nodes, site.processes
    site.nodes, site.processes = ([it for it in some if it is not node] for some in whole)
    try:
        yield
    finally:
        site.nodes, site.processes = whole


with pair(nodes=2) as (east, west):

    def holders(*nodes: Process) -> list[str]:
        files = (file for node in nodes for file in Path(node.entry["dir"]).glob("spill/spares/*"))
        return [it.name for it in files if TEXT.encode() in it.read_bytes()]

    east.save("plant", "t v=1i 1")
    west.catch_up()
    east.save("plant", "t v=2i 2")
    east.save("plant", f't name="{TEXT}" 3')
    time.sleep(3 if CONTROL else 0)
    east.kill(*east.nodes)
    need(CONTROL or holders(*east.nodes), "a spare")
    other, writer = sorted(east.nodes, key=lambda it: bool(holders(it)))
    west.must("standby", "promote")
    west.await_ready()
    with left_out(east, writer):
        east.revive()
        east.await_role("superseded")
        east.must("standby", "rejoin", "--of", west.url, "--url", other.url)
        east.await_role("standby")
    east.revive()
    east.await_role("standby")
    west.must("database", "drop", "plant", "--now")
    east.catch_up()
    time.sleep(5)
    left = holders(*east.nodes)
conclude(bool(left), f"the erased text is in the spares {left}")
