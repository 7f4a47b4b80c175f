"""If all clocks are a year behind for some seconds, the whole past is deleted once they are mended. No delete can be undone, and young cursors end.

Kind: loss
Promise: P9, a cursor lasts five minutes; docs/use/past.md, "A jump of the clocks ends no window until it is confirmed"
Takes: a clock that is set back by more than the undo window, on a machine that has both the nodes and the store
Shows: 3 runs of 3
Trigger: Rows are deleted. All processes restart 400 days behind, take a write, and restart with the right time. The database is restored to before the
    delete, and the delete is taken back. The control leaves the clock right.
Cause: The cuts that follow writes were dated by the jumped clocks (crates/shard/src/past/mod.rs). The horizon then moved to the newest of them, as to one that
    is older than the window (crates/cuts/src/search.rs).
Siblings: until the horizon had moved, a restore to a time before the jump gave the state after it.
"""

import time

from finding import CONTROL, conclude
from rig import command, count, flush, must, put_rows, quiet_moment, restart_with_clocks_ahead, said, small

with small("--grace", "0s", "--flush-interval", "2s") as cluster:
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    before = quiet_moment()
    must(cluster, "delete", "--db", "plant", "t", "--stop", "2025-01-01T00:00:00Z")
    restart_with_clocks_ahead(cluster, 0 if CONTROL else -400 * 86_400)
    put_rows(cluster, "plant", 100, 10)
    time.sleep(3)
    restart_with_clocks_ahead(cluster, 0)
    put_rows(cluster, "plant", 110, 10)
    time.sleep(5)
    restore = command(cluster, "restore", "--db", "plant", "--at", before, "--as", "copy")
    copied = count(cluster, "copy") if restore.returncode == 0 else said(restore)
    undelete, rows = command(cluster, "undelete", "--db", "plant", "t"), count(cluster, "plant")
conclude((copied, rows) != (100, 120), f"the restore gives {copied} for 100 rows; the undelete exits with {undelete.returncode}, and {rows} of 120 rows show")
