"""A revoked token's running query goes on to its end on a node that is cut off from the cluster but not from the client.

Kind: leak
Promise: T4, W11
Takes: ordinary fault
Shows: always
Trigger: a scoped token begins a large download from the node that owns the data. That node is cut off from the store and the other node, which
    evicts it and takes the revocation. 4 s later the client reads on. In the control nothing is cut.
Expected: the query ends within a second of the revocation. A node that cannot know whether a token still holds stops serving it.
Got: the answer arrives whole, about 20 MB of it after the revocation, while the node's /ready is 503 and it gives every new request 503.
Cause: crates/server/src/access.rs:184 checks running queries against the catalog at hand, however old that is. Nothing makes it read the log's tail, or
    end the queries when it cannot.
Siblings: a node that only misses the push learns at its next poll, after 1 s to 4 s (crates/log/src/tail/mod.rs:34).
"""

import time

from cluster import PORT, up
from finding import CONTROL, conclude
from rig import Relay, User, fill, need, nft, reply_on, rest_of, set_flag, token, until

with up("--nodes", "2", "--store-nodes", "1", "--", "--grace", "100ms") as cluster:
    relays = [Relay(("127.0.0.1", PORT + 100 + number), ("127.0.0.1", PORT + 800)) for number in range(2)]
    for number, node in enumerate(cluster.nodes):
        set_flag(node, "--store", f"http://127.0.0.1:{PORT + 100 + number}")
        node.restart()
    fill(User(cluster), "plant", 100_000)
    [shard] = User(cluster).sql("plant", "SELECT owner FROM system.shards")[1]
    owner = [node.entry["name"] for node in cluster.nodes].index(shard["owner"])
    operator, reader = User(cluster, node=1 - owner), token(cluster, "reader", "--read", "plant").at(owner)
    reply = reply_on(reader.begin("GET", "/api/v3/query_sql", db="plant", q="SELECT * FROM m", format="jsonl"))
    need(reply.status == 200 and reply.read(1000) and len(operator.running()) == 1, "the download begins")

    if not CONTROL:
        relays[owner].flowing.clear()
        nft(f"table inet cut {{ chain input {{ type filter hook input priority 0; tcp dport {{ {PORT + 400}, {PORT + 401} }} drop; }}; }}")
    until("the revocation", lambda: operator.call("DELETE", "/api/v3/configure/token", token_name="reader")[0] in (200, 404), 60)
    time.sleep(4)
    is_ready = cluster.nodes[owner].ready()
    whole, size = rest_of(reply)
    conclude(
        whole,
        f"4 s after the revocation the download {'went on to its end' if whole else 'broke off'}, with {size / 1e6:.0f} MB more; the node is ready: {is_ready}",
    )
