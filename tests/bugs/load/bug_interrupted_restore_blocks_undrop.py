"""A dropped database cannot be brought back for an hour once a restore under its name was interrupted. If its window ends meanwhile, it is destroyed.

Kind: loss
Promise: E4, "For 24 hours (`serve --undo-window`), a drop or a shorter retention can be undone" (docs/use/managing-data.md)
Takes: an ordinary fault or slip: the restore's client leaves, or its node fails
Shows: always
Trigger: `plant` is dropped by mistake. `restore --db plant --at ... --as plant` is given up by its client while the store is slow. `undrop` is then sent
    until the drop's window, here 25 s, has ended. The control restores under another name.
Cause: A restore begins as a dropped database of its name (crates/catalog/src/draft/copies.rs, `begin_copy`), which stays for an hour if the request ends
    before its graft. An undrop takes the last drop of the name (crates/server/src/routes/configure/undo.rs, `undrop`), which is that one, and is refused with
    "that is a restore which has not finished", under `--as` too.
Siblings: `database dropped` lists the unfinished copy as a drop that can be undone. Only `drop --now` removes it, and that destroys the real one as well.
"""

import threading
import time
from datetime import UTC, datetime

from cluster import up
from finding import CONTROL, conclude
from network import call, read, save, send
from proxy import Request, minio

NAME = "other" if CONTROL else "plant"

with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--memory", "512MiB", "--undo-window", "25s") as cluster:
    node, is_slow, has_left = cluster.nodes[0], threading.Event(), threading.Event()

    def rule(request: Request) -> bytes:
        if request.method == "PUT" and request.key.startswith("catalog/log/") and b"turbine" in request.body:
            is_slow.set()
            has_left.wait(3)
        return request.forward()

    save(cluster, node, "plant", "turbine,id=a kw=1 1")
    time.sleep(2)
    moment = datetime.now(UTC).isoformat()
    status, text = call(cluster, node, "DELETE", "/api/v3/configure/database?db=plant")
    assert status == 200 and '"undo_until":null' not in text, text
    gateway.rule, deadline = rule, time.monotonic() + 25
    with send(cluster, node, "POST", "/api/v3/restore", f'{{"db": "plant", "at": "{moment}", "as": "{NAME}"}}'):
        assert is_slow.wait(10), "the restore did not begin"
    time.sleep(0.5)
    has_left.set()
    time.sleep(1)
    while (answer := call(cluster, node, "POST", "/api/v3/configure/undrop", {"db": "plant"}))[0] != 200 and time.monotonic() < deadline:
        time.sleep(1)
    rows = read(cluster, node, "plant", "SELECT id FROM turbine")
    conclude(not rows, f"the last undrop within the window got {answer}, and the database has {rows}")
