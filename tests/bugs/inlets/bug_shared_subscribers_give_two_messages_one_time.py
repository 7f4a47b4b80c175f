"""Subscribers that share a topic give some messages without a time the same nanosecond, so one overwrites the other in silence.

Kind: loss
Promise: MQ1 (a message is acknowledged only once it is saved), MQ3, MQ4
Takes: plain use
Shows: in nearly every run, for some in 100,000, if the subscribers run at the same moment. 0.9.0 has it too.
Trigger: three subscribers share one topic by `$share`, with `--tags topic`. Bursts of JSON without a time come on it. In the control each
    message has a time.
Expected: a row for each message.
Cause: src/client/subscribe/message.rs, `Stamp::next`, keeps times apart only within one process. In a burst each subscriber takes a message every
    few microseconds, so two of them now and then read the same nanosecond.
Fix: give rows without a time a tag with the client's ID when the topic is shared, or refuse such rows then. Low digits from a hash of the ID
    would help only until two IDs share them.
Siblings: lines without a time. A clock that counts in microseconds would make it far more frequent.
"""

import json

from cluster import wait_for
from finding import CONTROL, conclude
from inlets_rig import Broker, count, flood, one_node, rows_of

BURST, BURSTS = 30_000, 10
FLAGS = ("--format", "json", "--table", "t", "--tags", "topic", "--topic", "$share/all/meters")

with one_node() as cluster:
    broker, sent = Broker(cluster), 0
    subscribers = [broker.subscriber("plant", *FLAGS, name=f"windlass-{number}") for number in range(3)]
    for burst in range(1, BURSTS + 1):
        flood(broker, "meters", (json.dumps({"n": n, "time": 1_750_000_000 + n if CONTROL else None}) for n in range(sent, sent + BURST)))
        sent += BURST
        # The broker deals them out in turn, so each subscriber gets one of these after all its others.
        for number in range(len(subscribers)):
            flood(broker, "meters", [f'{{"end": {burst}, "time": {1_740_787_200 + 10 * burst + number}}}'])
        ends = "SELECT * FROM t WHERE time < '2025-03-02'"
        wait_for("the burst's end", lambda: len(rows_of(cluster, "plant", ends)) == burst * len(subscribers), 120)
        if (saved := count(cluster, "plant", "t WHERE n >= 0")) != sent:
            break
    set_aside = count(cluster, "plant", "mqtt_rejected")
conclude(saved != sent, f"of {sent} messages, {saved} are saved and {set_aside} set aside")
