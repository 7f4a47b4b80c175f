"""One table without a field in a restored database stops `rejoin`, and with `--accept-loss` the sound tables after it are wiped and kept in no file.

Kind: loss
Promise: A table that a restore has filled at the old site "is kept whole in `stranded-TIME-whole.lp`", and `--accept-loss` goes on past what "can be neither
    merged nor kept in a file" (crates/standby/README.md, SB11)
Takes: one fault: the primary is cut off, and the standby promoted
Shows: always. Release 0.9.0 exported no such tables, and did not refuse
Trigger: A database has a table whose only field was dropped. The old site restores that database to the time before a bad overwrite. The operator runs
    `rejoin`, and then again with the flag that it asks for. In the control that table keeps its field.
Expected: `rejoin` succeeds, and a file has the restored value.
Got: "copy.alarm cannot be exported: the format lp needs a field". With `--accept-loss` the warning names only that empty table, and `meter` is lost too.
Cause: `export` in src/standby/rest.rs takes the refusal of a query without fields for a failure, and returns at the first failure of any kind.
Fix: Pass over a table that has no field. With `--accept-loss`, go on to the next table, name each that is given up, and sync the file.
Siblings: Any one table that cannot be read or spelled, as with a damaged segment. bug_rejoin_leaves_rows_of_dropped_and_restored_databases.py
"""

import time

from finding import CONTROL, conclude
from second_rig import column, link_cut, need, pair, rfc3339

with pair() as (east, west):
    east.save("plant", "alarm,id=a v=1i 1\nmeter v=4711i 1")
    if not CONTROL:
        east.must(*"field drop --db plant alarm v --now".split())
    time.sleep(2)
    good = rfc3339(time.time())
    time.sleep(2)
    east.save("plant", "meter v=0i 1")
    west.catch_up()
    with link_cut(east, west):
        east.must("restore", "--db", "plant", "--at", good, "--as", "copy")
        need(column(east, "copy", "meter") == [4711], "the good value")
        east.kill()
    west.must("standby", "promote")
    west.await_ready()
    east.revive()
    east.await_role("superseded")
    rejoin = ("standby", "rejoin", "--of", west.url)
    if (done := east.command(*rejoin)).returncode:
        print(done.stderr)
        done = east.command(*rejoin, "--accept-loss")
    need(done.returncode == 0, f"the rejoin to succeed: {done.stderr}")
    is_kept = any("v=4711i" in it.read_text() for it in east.folder.glob("stranded-*"))
print(done.stdout, done.stderr)
conclude(not is_kept, f"the old site has rejoined, and the restored value is in {'a' if is_kept else 'no'} file")
