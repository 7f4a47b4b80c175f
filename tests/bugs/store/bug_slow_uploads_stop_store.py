"""Some dozens of slow uploads keep a store process from taking any other put, however small, while it reports ready.

Kind: outage
Promise: S2, S10
Takes: ordinary fault
Shows: always
Trigger: 80 puts of 16 MiB arrive at 16 kB a second each, as over a congested link. A put of 6 bytes is sent to the same process. The control has 8.
Expected: An answer within 5 s: 200, or a 503 that sends the client to another process.
Got: No answer in 30 s, and `/ready` is 200. The uploads would last 17 minutes.
Cause: crates/store/src/front/upload.rs:111. Each put reserves 4 MiB of the 256 before its body arrives, and small puts wait in the same queue with no
    limit. Only a client that sends nothing for 20 s loses its share.
Siblings: The nodes' write channels reserve from the same memory, by the code.
"""

import socket
import threading
import time

from finding import CONTROL, conclude
from rigs import rig_of

rig = rig_of("store")
SIZE = 16 << 20

with rig.store("---") as processes:
    process, ended, uploads = processes[0], threading.Event(), []
    process.save("catalog/first", b"first")
    for number in range(8 if CONTROL else 80):
        path = f"/windlass/data/{number}"
        headers = rig.signed("PUT", process.address, path) | {"content-length": SIZE}
        uploads.append(socket.create_connection((process.ip, rig.PORT)))
        uploads[-1].sendall((f"PUT {path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n").encode())
        uploads[-1].setblocking(False)

    def trickle() -> None:
        while not ended.wait(0.5):
            for upload in uploads:
                try:
                    upload.send(bytes(8192))
                except OSError:
                    pass

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(2)
    began = time.monotonic()
    status = process.s3("PUT", "catalog/second", b"second", seconds=30)[0]
    took, is_ready = time.monotonic() - began, process.ready()
    ended.set()

conclude(
    took > 5 or status not in ((200,) if CONTROL else (200, 503)),
    f"beside {len(uploads)} slow uploads a put of 6 bytes got {status} after {took:.1f} s; the process is ready: {is_ready}",
)
