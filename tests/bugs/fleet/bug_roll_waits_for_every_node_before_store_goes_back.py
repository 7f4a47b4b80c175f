"""A roll whose release keeps the only store process from starting waits up to 6 s for each node before it turns that back. Nothing is served meanwhile.

Kind: outage
Promise: a release that fails at a store process is turned back by `--store-undo-exec` (docs/operate/upgrading.md). 0.8.0 runs that at once
Takes: a bad release or a failed restart, with a store of one process
Shows: 3 of 3
Trigger: `--store-exec` stops the process and fails. The control gives the same command with the previous release.
Cause: `RemoteStores::restart` (src/upgrade/remote_stores.rs:78) saves the roll after the failed restart, and again before the one that undoes it. The catalog
    is in the store that is down, and `save_roll` (src/upgrade/fleet.rs:164) gives each node 3 s in turn.
Siblings: By reading, a store of three processes of which two are down.
"""

import time

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, upgrade, within

with up("--nodes", "4", "--store-nodes", "1", grace="200ms") as cluster:
    cluster.fill()
    store, times = next(name for name, it in cluster.entries.items() if it["role"] == "store"), []

    def fail(_: str) -> bool:
        cluster.stop(store)
        times.append(time.monotonic())
        return False

    def undo(_: str) -> None:
        times.append(time.monotonic())
        cluster.start(store, NEW)

    driver = OLD if CONTROL else NEW
    flags = ["--store", cluster.entries[store]["url"], "--store-exec", cluster.command(fail), "--store-undo-exec", cluster.command(undo)]
    roll = upgrade.Roll([driver, "upgrade", "roll", "--no-judge", "--exec", cluster.into(NEW), *flags], cluster.folder)
    cluster.children.append(roll.child)
    within(150, lambda: len(times) == 2 or roll.child.poll() is not None)
    need(len(times) == 2, f"the store was not turned back: {roll.said}")
    conclude(times[1] - times[0] > 10, f"with 4 nodes, the store was turned back {times[1] - times[0]:.1f} s after its restart had failed")
