"""`up --fork-of B --dir trial` still serves the rows of another cluster, A, if `trial` holds an earlier fork of A and B is a later fork of A.

Kind: wrong
Promise: FK1; crates/fork/README.md, a folder that is opened again takes only "the source's new keys or address"
Takes: plain use (an operator's slip)
Shows: always. With 0.9.0 too, for any B.
Trigger: `trial` has a stopped fork of A. Staging is a later fork of A, and has taken rows of its own. `up --fork-of STAGING --dir trial` follows. In the
    control the folder is new.
Expected: The fork has staging's rows, or is refused, as it is for any other cluster than A.
Got: A's old rows, and "This is a fork, of its source". The folder now has staging's keys in place of A's, so it reads A's files only while staging runs.
Cause: `Lineage::is_of` in crates/fork/src/lineage.rs asks only whether the bucket has the entry from which the fork parted. Every later fork of A has it.
Fix: Also refuse a bucket that has a fork's first entry after that one, as `parts_after` in crates/repair/src/history.rs does for backups.
Siblings: From reading: a copy of A that was restored from a later backup, and runs beside it.
"""

from cluster import PORT
from finding import CONTROL, conclude
from forks_rig import Refused, count, flush, folder, fork, need, put_rows, small

with small("--grace", "0s") as source, folder() as place:
    put_rows(source, "plant", 0, 100)
    flush(source)
    if not CONTROL:
        with fork(source, within=place):
            pass
    with fork(source, port=PORT + 2000) as staging:
        put_rows(staging, "plant", 100, 50)
        try:
            with fork(staging, within=place) as trial:
                rows = count(trial, "plant")
        except Refused as why:
            need(not CONTROL, f"a fork: {why}")
            conclude(False, f"it is refused: {why}")
conclude(rows != 150, f"the fork has {rows} of staging's 150 rows")
