"""Under TLS, a write whose asyncio client has closed its connection is begun all the same, and replaces a value that was acknowledged later.

Kind: loss
Promise: W20: "A write whose client has closed the connection before its turn comes is dropped" (docs/reference/http-api.md); W24
Takes: an ordinary fault: a node stalls for longer than a client waits
Shows: always
Trigger: A client on Python's asyncio sends v=1 over TLS to a paused node, gives up and calls `close()`. That sends TLS's `close_notify`, and keeps the
    socket until the node replies. v=2 is then saved through another node, and the first goes on. The control is the same client without TLS.
Expected: the point stays 2.
Got: it is 1, on every node. That is so under TLS 1.3, and under 1.2, which has no half-close.
Cause: crates/server/src/listener/connection.rs:127 asks only the kernel, to which the connection is established. `hung_up` (lines 105-108) also needs the
    end of TCP besides that of the session. So a `close_notify` alone neither drops the request nor has the client probed.
Siblings: `InfluxDBClientAsync` of influxdb-client 1.50, on aiohttp 3.14, showed it after its own time-out, also with a write that waited for a new column.
"""

import asyncio
import functools
import signal
import ssl
import tempfile
from http.client import HTTPSConnection
from pathlib import Path

import rig as history
from finding import CONTROL, conclude
from rigs import rig_of


async def is_replaced(version: ssl.TLSVersion) -> bool:
    healthy, series = rig.writers()[0], f"t,s={version.name}"
    slow = rig.besides(healthy, *rig.owners("plant"))
    slow.save("plant", f"{series} v=0i 1")
    context = ssl.create_default_context(cafile=ca)
    context.maximum_version = version
    _, client = await asyncio.open_connection("127.0.0.1", slow.port, ssl=None if CONTROL else context)
    await asyncio.sleep(0.3)
    slow.send(signal.SIGSTOP)
    await asyncio.sleep(0.05)
    line = f"{series} v=1i 1"
    head = f"Host: localhost\r\nAuthorization: Bearer {rig.token}\r\nContent-Length: {len(line)}"
    client.write(f"POST {history.write_path('plant')} HTTP/1.1\r\n{head}\r\n\r\n{line}".encode())
    await asyncio.sleep(0.2)
    client.close()
    await asyncio.sleep(0.1)
    healthy.save("plant", f"{series} v=2i 1")
    sql = f"SELECT v FROM t WHERE s = '{version.name}'"
    assert healthy.rows("plant", sql) == [{"v": 2}]
    slow.send(signal.SIGCONT)
    await asyncio.sleep(2)
    return all(node.rows("plant", sql) == [{"v": 1}] for node in rig.nodes)


with tempfile.TemporaryDirectory() as folder:
    ca, cert, key = map(str, rig_of("access").certificate(Path(folder)))
    flags = [] if CONTROL else ["--tls-cert", cert, "--tls-key", key, "--peer-ca", ca]
    if not CONTROL:
        history.HTTPConnection = functools.partial(HTTPSConnection, context=ssl.create_default_context(cafile=ca))
    with history.Rig(3, "--memory", "512MiB", *flags, stores=1) as rig:
        rig.nodes[0].save("plant", "t,s=first v=0i 1")
        lost = [it.name for it in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3) if asyncio.run(is_replaced(it))]
conclude(bool(lost), f"{len(lost)} of 2 acknowledged values were replaced by an older write whose client had closed its connection: {lost}")
