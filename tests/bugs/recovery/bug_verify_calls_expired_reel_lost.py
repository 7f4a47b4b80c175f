"""`verify` calls a sound bucket damaged once the oldest part of the past has been deleted, and names reels that the cluster itself let go.

Kind: wrong
Promise: docs/operate/damage.md: `verify` "exits with 1 if anything is" wrong, and is to be run on a schedule
Takes: plain use, with a past that is shortened for room
Shows: always. 0.8.0 does not have it
Trigger: A node takes 4 MB a second under `--undo-space 40MiB`. `verify` runs every second, and must fail twice in a row. In the control the past has room.
Cause: `Terms::clean` in crates/shard/src/past/janitor.rs deletes each reel that ends below the floor at the horizon, though its table of contents stays. `find`
    in crates/shard/src/audit/copies/reels.rs demands every reel of each run that `runs_since` gives, and that includes the last run before the horizon.
Siblings: a bundled store that has run short of disk shows it too. `repair` then asks for `--accept-loss`.
"""

import os
import threading
import time

from finding import CONTROL, conclude
from cluster import up

FLAGS = ("--memory", "512MiB", "--flush-interval", "3s", "--undo-window", "60s", "--undo-space", "1GiB" if CONTROL else "40MiB")

with up("--nodes", "1", "--store-nodes", "1", "--", *FLAGS) as cluster:
    done = threading.Event()

    def write() -> None:
        while not done.wait(0.2):
            now = time.time_ns()
            cluster.write("plant", "\n".join(f't v="{os.urandom(500).hex()}" {now + n}' for n in range(1000)))

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    deadline, named = time.monotonic() + 48, []
    while len(named) < 2 and time.monotonic() < deadline:
        time.sleep(1)
        checked = cluster.command("verify")
        missing = [line for line in checked.stdout.splitlines() if "is missing" in line]
        named = [*named, missing[0]] if checked.returncode and missing else []
    done.set()
    writer.join()
conclude(len(named) == 2, f"`verify` says: {named[-1] if named else checked.stdout}")
