"""While releases are mixed, `windlass write` with a token that may only write merges two series of an import file, and says that it saved both.

Kind: loss
Promise: C14, B7, P1
Takes: plain use
Shows: always
Trigger: loads a file for `influx -import`, with two paths that differ by a backslash, beside a node of 0.6.0. The control's token may also read.
Expected: both readings, as that token gets once all nodes are new, and as the control's gets throughout.
Got: one reading overwrites the other, with exit 0.
Cause: src/client/write/send.rs:42 leaves the escapes to `/write`, where a token that may not read is sent. But
    crates/server/src/routes/write.rs:150 reads InfluxDB 1's only once no older node is in the roster.
Siblings: any doubled backslash is halved in this way, so loading the file again after the roll counts such a point twice.
"""

from cluster import previous, product, up
from finding import CONTROL, conclude

FILE = r"""# DML
# CONTEXT-DATABASE: d
disk,path=\\nas\logs free=1 1740787200000000000
disk,path=\nas\logs free=2 1740787200000000000
"""
with up("--nodes", "2", "--store-nodes", "1", binary=previous()) as cluster:
    assert cluster.write("d", "other v=1") == 204
    made = cluster.command("token", "create", "agent", "--write", "d", *(["--read", "d"] if CONTROL else []))
    assert made.returncode == 0, made
    cluster.nodes[1].restart(product())
    cluster.binary = product()
    (cluster.folder / "import.txt").write_text(FILE)
    done = cluster.command("write", "--url", cluster.nodes[1].url, "--token", made.stdout.strip(), "import.txt")
    status, rows = cluster.query("d", "SELECT path, free FROM disk")
    assert done.returncode != 0 or status == 200, rows
    assert not CONTROL or done.returncode == 0, done
    cluster.nodes[0].restart(product())
    again = cluster.command("write", "--url", cluster.nodes[1].url, "--token", made.stdout.strip(), "import.txt")
    status, rows_after = cluster.query("d", "SELECT path, free FROM disk")
    assert again.returncode == 0 and status == 200, (again, rows_after)
conclude(
    done.returncode == 0 and len(rows) != 2 or sorted(row["path"] for row in rows_after) != [r"\\nas\logs", r"\nas\logs"],
    f"exit {done.returncode}, {done.stdout.strip()}: {rows}; loaded again after the roll: {rows_after}",
)
