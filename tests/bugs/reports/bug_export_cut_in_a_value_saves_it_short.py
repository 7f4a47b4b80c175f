"""An export as `lp` that was cut within a value loads, and saves the first digits as a reading of now.

Kind: loss
Promise: "An export that ends in the middle of a line stops the load" (docs/reference/commands.md)
Takes: an ordinary fault
Trigger: the export has no heading, and lacks its last 24 bytes. The control is whole.
Cause: Only a heading made the loader look at the end of the last line.
"""

from finding import CONTROL
from rig import START, export, one_node, report, rows, save, write

with one_node() as cluster:
    save(cluster, *(f"t kw=1234 {START + second}" for second in range(10)))
    lines = export(cluster, "SELECT * FROM t", "lp")
    faults = {}
    for db, end in ("lf", b"\n"), ("crlf", b"\r\n"):
        done = write(cluster, (lines if CONTROL else lines[:-24]).replace(b"\n", end), db=db)
        short = rows(cluster, "SELECT * FROM t WHERE kw <> 1234", db)
        faults[db] = repr(short) if short or (done.returncode == 0) != CONTROL else ""
    write(cluster, lines if CONTROL else b"garbled\n" + lines[:-24], db="garbled")
    faults["after a malformed line"] = "".join(map(repr, rows(cluster, "SELECT * FROM t WHERE kw <> 1234", "garbled")))
report(faults)
