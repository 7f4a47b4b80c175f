"""A restore to a time at which the nodes were cut off from the store lacks the writes that were acknowledged just before that.

Kind: wrong
Promise: P8, a restore "has every write that was acknowledged a second before that time" (docs/use/past.md)
Takes: an outage of the store
Shows: mostly, also in 0.8.0
Trigger: Packets to the store are lost for 6 s just after some writes, while the catalog is busy with new tables. The database is restored to within that. The
    control loses no packets.
Expected: all rows, or a refusal that names two times that can be restored, of which the later has them all.
Cause: The cut waits behind another entry. A writer noted only a cut that it was late to ask for, and not one that was late to be committed
    (crates/cuts/src/cutter.rs).
"""

import contextlib
import itertools
import random
import re
import threading
import time

from finding import CONTROL, conclude
from rig import count, need, packets_lost_to, rfc3339, site

OFFER = r"the state at that time is not known: .* to (\S+) or before, or to (\S+) or after"

with site("--failure-timeout", "20s", latency="50,2") as plant:
    plant.save("plant", "t v=0i 0")
    numbers, is_done, found = itertools.count(), threading.Event(), []

    def make_tables() -> None:
        while not is_done.is_set():
            plant.write("other", f"t{next(numbers)} v=1")
            time.sleep(random.random() / 10)

    for saved in (2, 3):
        is_done.clear()
        makers = [threading.Thread(target=make_tables, daemon=True) for _ in range(16)]
        for maker in makers:
            maker.start()
            time.sleep(0.1)
        plant.save("plant", f"t v=1i {saved}")
        with contextlib.nullcontext() if CONTROL else packets_lost_to(plant.stores[0], above=0):
            at = rfc3339(time.time() + 3)
            is_done.set()
            time.sleep(6)
        for maker in makers:
            maker.join()
        done = plant.command("restore", "--db", "plant", "--at", at, "--as", f"copy{saved}")
        print(done.stdout, done.stderr)
        if offer := re.search(OFFER, done.stderr):
            need(not CONTROL and offer[1] < at < offer[2], f"a cause for {offer[0]}")
            plant.must("restore", "--db", "plant", "--at", offer[1], "--as", f"earlier{saved}")
            plant.must("restore", "--db", "plant", "--at", offer[2], "--as", f"copy{saved}")
        found.append(count(plant, f"copy{saved}", "t"))
    conclude(found != [2, 3], f"of 2 and 3 rows that were acknowledged before two outages, the copies have {found}")
