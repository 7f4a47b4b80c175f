"""With the default `--undo-window`, the past grows past `--undo-space` unchecked for half an hour at a time.

Kind: other
Promise: PA14 and docs/use/past.md: where a store does not tell its room, "bound it with `--undo-space`"
Takes: plain use with `--undo-space`
Shows: always. 0.8.0 has it too
Trigger: 60 MB are written under `--undo-space 10MiB`, and flushed. In the control the window is a minute, so that passes are frequent.
Cause: Only `whole_pass` in crates/shard/src/past/janitor.rs compares the past with that bound. It runs once in a sixteenth of the window, up to 30 minutes, and
    `may_lack_room` brings it forward only for the bundled store's room.
Siblings: so on a bucket with a quota, a bulk load can fill it with the past.
"""

import os
import time

from finding import CONTROL, conclude
from rig import base, flush, main_bucket, small

with small("--flush-interval", "2s", "--undo-space", "10MiB", *(("--undo-window", "60s") if CONTROL else ())) as cluster:
    bucket = main_bucket(cluster)
    time.sleep(3)
    for first in range(0, 60_000, 2000):
        base.save(cluster, cluster.nodes[0], "plant", "\n".join(f't v="{os.urandom(500).hex()}" {n}' for n in range(first, first + 2000)))
        time.sleep(0.1)
    flush(cluster)
    time.sleep(5)
    began = time.monotonic()
    while (kept := sum(bucket.sizes("past/").values()) >> 20) > 20 and time.monotonic() < began + 35:
        time.sleep(1)
conclude(kept > 20, f"{time.monotonic() - began + 5:.0f} s after the last write the past takes {kept} MiB, and may take 10")
