"""The first `UPDATE` of a long `executemany` is begun after its client was killed, and overwrites what another client has saved since.

Kind: loss
Promise: A change "whose client leaves is dropped, unless its commit has begun" (docs/use/postgres.md)
Takes: a node that stalls, and a client that gives up
Trigger: asyncpg sends 20,000 `UPDATE`s to a paused node, and is killed. Another client sets the row through a second node, and then the first resumes.
    The control sends 10. 0.8.0 has this too.
Cause: The connection's end waits behind unsent data, and only an answer draws a reset. `change` (crates/postgres/src/session/queries.rs) sends the
    answers only if `is_midway`, so not before the first change, though its `BindComplete` is there to be sent.
"""

import signal
import subprocess
import sys
import time

from finding import CONTROL, conclude
from rig import column, connect, plant, uri

CLIENT = """
import asyncio, asyncpg, sys
async def send():
    link = await asyncpg.connect(sys.argv[1])
    await link.executemany("UPDATE setting SET n = $1", [(0,)])
    print(flush=True)
    input()
    await link.executemany("UPDATE setting SET n = $1", [(n + 1,) for n in range(int(sys.argv[2]))])
asyncio.run(send())
"""

with plant(nodes=2) as cluster:
    other, stalled = connect(cluster), cluster.nodes[1]
    other.execute("CREATE TABLE setting (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO setting VALUES (1, 0)")
    client = subprocess.Popen(
        [sys.executable, "-c", CLIENT, uri(cluster, 1), "10" if CONTROL else "20000"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    cluster.children.append(client)
    assert client.stdin and client.stdout and client.stdout.readline()
    stalled.send(signal.SIGSTOP)
    client.stdin.write(b"\n")
    time.sleep(0.3)
    client.kill()
    client.wait()
    other.execute("UPDATE setting SET n = -1")
    stalled.send(signal.SIGCONT)
    time.sleep(2)
    [left] = column(other, "SELECT n FROM setting")
conclude(left != -1, f"the row was set to -1 after the client had died, and is {left}")
