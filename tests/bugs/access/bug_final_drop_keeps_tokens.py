"""`database drop plant --now` of a database that was emptied with `--keep-tokens` leaves the tokens their grants, and does not say so.

Kind: leak
Promise: T7
Takes: operator's slip
Shows: always
Trigger: `plant` is dropped with `--keep-tokens`, and its senders do not fill it again. It is then dropped with `--now` and without that flag, and the
    next tenant takes the name. In the control a sender wrote between the two drops.
Expected: a drop without `--keep-tokens` takes the name out of every token, or at least prints those that still name it.
Got: "dropped the database plant; this is final", and nothing more. The old token reads the next tenant's row 222.
Cause: crates/server/src/routes/configure/databases.rs:110 answers from `purge` alone when nothing has the name, and neither takes grants back nor
    lists `tokens_kept`.
Siblings: InfluxQL's `DROP DATABASE` of a name that has no database succeeds and leaves its grants too.
"""

from cluster import up
from finding import CONTROL, conclude
from rig import need, run, token

with up("--nodes", "1") as cluster:
    last = token(cluster, "departed", "--read", "plant", "--write", "plant")
    need(last.write("plant", "m v=111 1") == 204, "the first tenant's write")
    run(cluster, "database", "drop", "plant", "--keep-tokens")
    need(not CONTROL or last.write("plant", "m v=111 1") == 204, "the write between the drops")
    said = run(cluster, "database", "drop", "plant", "--now")
    need(token(cluster, "next", "--write", "plant").write("plant", "m v=222 1") == 204, "the next tenant's write")
    read = last.values("plant")
    conclude(bool(read) and "departed" not in said, f"the drop said {said!r}, and the old token reads {read}")
