"""An export that is cut short within a timestamp loads with success, and its last reading is saved in 1970.

Kind: wrong
Promise: an export that "ends in the middle" of a line stops the load, as it does for a cut at any other place of that line.
Takes: a download or a copy that is cut short
Trigger: the file ends among the 19 digits of a time, which are a third of a usual line. In the control it ends just before them. 0.8.0 has this too.
Cause: `length_in_export` (src/client/write/lines.rs) takes a last line without a line end for whole if it has any timestamp, though
    exports end every line.
Siblings: a cut after 18 digits gives 1975. Most `lp` exports have no heading, so a cut within a number is saved with the present time.
"""

from finding import CONTROL
from rig import START, one_node, report, rows

LINES = f"t,id=a kw=1.5 {START}000000000\nt,id=a kw=2.5" + ("" if CONTROL else f" {START + 1}000")

faults = {}
with one_node() as cluster:
    for db, heading in {"own": "# WINDLASS EXPORT", "influx": "# INFLUXDB EXPORT: all"}.items():
        path = cluster.folder / f"{db}.lp"
        path.write_text(f"{heading}\n{LINES}")
        done = cluster.command("write", "--db", db, path)
        assert rows(cluster, "SELECT kw FROM t WHERE time > '2025-01-01'", db) == [{"kw": 1.5}], done
        early = rows(cluster, "SELECT time, kw FROM t WHERE time < '2025-01-01'", db)
        faults[db] = f"exit {done.returncode} with {early}" if early or not done.returncode else ""
report(faults)
