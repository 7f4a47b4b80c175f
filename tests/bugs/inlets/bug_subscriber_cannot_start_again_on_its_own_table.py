"""Once its table has many rows with text, `subscribe --format json` cannot start again, since its own query of them runs out of memory.

Kind: outage
Promise: MQ2 ("Started again with the same `--client-id`, it loses no message"), MQ1
Takes: plain use
Shows: always. 0.9.0 starts.
Trigger: the guide's command, with `--topic-tags`, saves events that have a text of 300 bytes. It is stopped when the table has 400,000, and
    started again. The node has 1 GiB. In the control the table has 1,000.
Expected: it starts, and saves the message that has waited. It exits with "the query needs more than its 96 MiB of memory", at every try, while
    the broker's queue fills and then drops messages. The reason does advise `--tags`, with which it would start.
Cause: src/client/subscribe/mod.rs, `recall`, asks for up to 500,000 rows with one `SELECT * … ORDER BY time DESC LIMIT`, which must fit in a
    query's memory, and any refusal but 403 ends the command.
Fix: read them in pages of time, bounded by bytes, and start with a warning if they cannot be read.
Siblings: a table so large that the query passes its time limit, and a token that is at its limit of `--queries`. Neither was tried.
"""

import json

from cluster import http, wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, comes_true, count, one_node, publish

ROWS, STEP, START = 1000 if CONTROL else 400_000, 1000 if CONTROL else 10_000, 1_740_787_200
FLAGS = ("--topic", "plant/+/+", "--format", "json", "--table", "events", "--topic-tags", "_/site/id", "--time", "ts")

with one_node() as cluster:
    broker = Broker(cluster)
    subscriber, device = broker.subscriber("plant", *FLAGS), broker.device()

    def send(second: int, text: str) -> None:
        publish(device, "plant/north/WT01", [json.dumps({"ts": second, "text": text})])

    send(START, "first")
    wait_for("the first message", lambda: count(cluster, "plant", "events"))
    # These stand for its weeks of work.
    url = f"{cluster.nodes[0].url}/api/v3/write_lp?db=plant&precision=s"
    for first in range(0, ROWS, STEP):
        lines = "\n".join(f'events,site=north,id=WT{n % 50:02} text="{n:0300}" {START + 1 + n}' for n in range(first, first + STEP))
        wait_for("a write", lambda: http(url, cluster.token, lines.encode(), 60)[0] == 204)
    subscriber.stop()
    send(START + 2 * ROWS, "last")
    again = broker.subscriber("plant", *FLAGS)
    is_saved = again.runs() and comes_true(lambda: count(cluster, "plant", "events WHERE text = 'last'"), 60)
    said = again.said().strip()
conclude(not is_saved, f"with {ROWS} rows, its next start says {said!r}")
