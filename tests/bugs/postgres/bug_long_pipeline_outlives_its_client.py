"""A long `executemany` goes on after its client was killed, and overwrites what another client has saved since.

Kind: loss
Promise: a change "whose client leaves is dropped, unless its commit has begun" (docs/use/postgres.md). W24 and E16 ask less: the node has not seen it go.
Takes: plain use, and a client that is killed
Shows: 3 of 3. 0.8.0 has it too, and with a short pipeline as well.
Trigger: asyncpg sends 20,000 `UPDATE`s, and is killed after the first few. A second later another client sets the row. The control sends 1,000.
Cause: crates/postgres/src/socket.rs:21 waits for the connection's end, which stays in the client's kernel behind what the node has no room for.
    A single byte to the client would bring a reset, but the answers are held until a `Sync` or a full buffer, some hundreds of changes later.
Siblings: Any driver whose pipeline is larger than the node's buffers for receiving.
"""

import subprocess
import sys
import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import column, connect, plant, uri

CLIENT = """
import asyncio, asyncpg, sys
async def send():
    link = await asyncpg.connect(sys.argv[1])
    await link.executemany("UPDATE setting SET n = $1", [(n,) for n in range(int(sys.argv[2]))])
asyncio.run(send())
"""

with plant() as cluster:
    other = connect(cluster)
    other.execute("CREATE TABLE setting (id BIGINT PRIMARY KEY, n BIGINT); INSERT INTO setting VALUES (1, 0)")
    client = subprocess.Popen([sys.executable, "-c", CLIENT, uri(cluster), "1000" if CONTROL else "20000"])
    cluster.children.append(client)
    wait_for("the first updates", lambda: column(other, "SELECT n FROM setting") > [50])
    client.kill()
    client.wait()
    time.sleep(1)
    other.execute("UPDATE setting SET n = -1")
    time.sleep(2)
    [left] = column(other, "SELECT n FROM setting")
    conclude(left != -1, f"the row was set to -1 a second after the client had died, and is {left}")
