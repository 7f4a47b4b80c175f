"""A roll's test queries are not narrowed at all if a table's devices have different tags, so they can still overload an idle cluster.

Kind: other
Promise: crates/roll/README.md: "Those about over 10,000 values are narrowed to 16 series"
Takes: plain use
Shows: always. With 90,000 such devices on the nodes of bug_rolls_own_queries_overload_idle_cluster.py, 27.5% of the baseline's queries failed and the
    roll had two doubts about the canary, though it passed.
Trigger: half of a table's 8,000 devices have the tag `turbine`, and the others `meter`. In the control all have `turbine`.
Expected: the count that the roll asks for again and again covers 10,000 values at most.
Cause: `Subject::narrowed_tags` in src/upgrade/questions.rs leaves a tag free if one of the 16 series lacks it. Here that is every tag, and nothing
    counts the values of the narrowed question.
Fix: choose 16 series that have the same tags, count again, and shorten the span while the values are too many.
Siblings: a table without tags, for which `few_series` sends `SELECT  FROM` and gets 400, and one of a few very fast series. Both stay whole.
"""

import json
import time
from collections import Counter

from cluster import product, wait_for
from finding import CONTROL, conclude
from limits_rig import fleet

NEWEST, TAGS = time.time_ns() - 600 * 10**9, (b"turbine", b"turbine" if CONTROL else b"meter")

with fleet() as made:
    log = made.folder / "access.jsonl"
    made.start_store(1)
    made.start_nodes(3, "--audit-log", str(log))
    node = made.nodes[0]
    for turn in range(4):
        node.save("plant", b"\n".join(b"t,%s=d%d v=1 %d" % (TAGS[it // 1000 % 2], it, NEWEST - turn * 5 * 10**9) for it in range(8000)))

    def repeated() -> list[str]:
        asked = Counter(json.loads(line).get("query", "") for line in log.read_text().split("\n")[:-1])
        return [sql for sql, times in asked.items() if sql.startswith("SELECT count(") and times >= 10]

    made.spawn("roll", product(), "upgrade", "roll", "--url", node.url, "--exec", "true")
    wait_for("the roll's test queries", repeated)
    values = node.rows("plant", repeated()[0])[0]["n"]
conclude(values > 10_000, f"each of the roll's counts covers {values} values")
