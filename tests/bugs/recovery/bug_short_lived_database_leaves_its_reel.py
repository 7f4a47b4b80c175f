"""The rows of a database that is dropped for good within seconds of its making stay in the bucket for half an hour.

Kind: leak
Promise: `drop --now` is final, and "a final erasure also reaches the past" (docs/start/guarantees.md)
Takes: plain use
Shows: always
Trigger: Several databases are each written and dropped with `--now`, one after the other, and their slots are trimmed. In the control each lasts for six seconds.
Cause: `keep_scrubbing` in the past's janitor knew of a drop only if the database was in the catalog at its last look, five seconds before. Otherwise the
    reels waited for its next whole pass.
Siblings: This is what made the control of bug_backup_copies_database_that_was_dropped_for_good.py fail now and then.
"""

import secrets
import time

from finding import CONTROL, conclude
from network import save
from rig import flush, main_bucket, must, need, small
from rigs import rig_of

SECRET, admitted = secrets.token_hex(8), rig_of("admitted")

with small("--grace", "0s", "--flush-interval", "1min") as cluster:
    bucket = main_bucket(cluster)
    save(cluster, cluster.nodes[0], "other", "t v=1 1")
    for number in range(3):
        save(cluster, cluster.nodes[0], f"tenant{number}", f"meter,customer={SECRET} kwh=1 1")
        time.sleep(6 * CONTROL)
        need("this is final" in must(cluster, "database", "drop", f"tenant{number}", "--now"), "a final drop")
    flush(cluster)
    admitted.let_the_wal_go(cluster)
    admitted.until(lambda: not admitted.holders(bucket, SECRET), 100)
    kept = admitted.holders(bucket, SECRET)
conclude(bool(kept), f"100 s after the drops, these objects have a tenant's customer: {kept}")
