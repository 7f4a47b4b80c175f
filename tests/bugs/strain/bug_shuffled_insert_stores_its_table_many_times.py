"""A large `INSERT` into a table without time, whose keys come in no order, stores the table many times over for five minutes.

Kind: other
Promise: None in so many words. The waste grows with the square of the rows, so a statement within the limits of docs/use/assets.md can fill the store
Takes: plain use
Shows: 3 runs of 3
Trigger: A node of 320 MiB inserts 1.5 million shuffled rows. The control's keys rise.
Cause: Each merge of the gathered rows stores every page that they touch anew (crates/assets/src/edit/mod.rs), and only the sweeper deletes pages.
Siblings: An `UPDATE` of keys.
"""

from finding import CONTROL, conclude
from rig import need, smallest

ROWS, BYTES_PER_ROW = 1_500_000, 20
KEY = "value" if CONTROL else "value * 7919 % 1500007"


def stored_bytes() -> int:
    return sum(it.stat().st_blocks * 512 for it in (node.cluster.folder / node.cluster.stores[0].entry["dir"]).rglob("*"))


with smallest() as node:
    node.save("t v=1 1")
    need(node.sql("CREATE TABLE a (id BIGINT PRIMARY KEY, v DOUBLE)")[0] == 200, "the table was refused")
    before = stored_bytes()
    need(node.sql(f"INSERT INTO a SELECT {KEY}, random() FROM generate_series(1, {ROWS})", seconds=150)[0] == 200, "the rows were refused")
    grown = stored_bytes() - before
conclude(grown > 4 * ROWS * BYTES_PER_ROW, f"the store grew by {grown >> 20} MiB")
