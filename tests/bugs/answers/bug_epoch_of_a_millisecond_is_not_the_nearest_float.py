"""`extract(epoch FROM time)` is not the float nearest to the time, so many times in milliseconds come out one too early.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md)
Takes: plain use
Shows: every run. 0.8.0 has it too
Trigger: times at quarters of a second, which floats hold exactly: 15.25 s becomes 15.2499998. The control has whole seconds.
Cause: the nanoseconds are rounded to a float, in steps of 256, before they are divided.
Siblings: `date_part('epoch', …)`. `extract(second FROM …)` drops its fraction.
"""

from cluster import up
from finding import CONTROL, conclude

TIMES = [1_740_787_200_000 + step * (1000 if CONTROL else 250) for step in range(400)]

with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "512MiB") as cluster:
    assert cluster.write("plant", "\n".join(f"meter ms={ms}i {ms * 10**6}" for ms in TIMES)) == 204
    status, rows = cluster.query("plant", "SELECT ms, (extract(epoch FROM time) * 1000)::bigint AS got FROM meter ORDER BY time")
assert status == 200 and len(rows) == len(TIMES), rows
wrong = [row for row in rows if row["got"] != row["ms"]]
conclude(bool(wrong), f"{len(wrong)} of {len(rows)} are wrong: {wrong[:2]}")
