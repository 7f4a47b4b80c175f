"""A roll stops two store processes together, passes one that exits just after its restart, and leaves some on a release that it "turned back".

Kind: wrong
Promise: U11, U16
Takes: ordinary fault
Shows: always
Trigger: three stand-ins for store processes are rolled by --store-exec, whose command returns before the process stops. First one misses the
    question just before its restart. Then the first has the release already, as after
    --resume, and the last exits a second after its restart. The control leaves those faults out.
Expected: never two down at once; a bad verdict; every process back on the earlier release.
Got: two were down; the roll passed; the first kept the release.
Cause: src/upgrade/remote_stores.rs and store_roll.rs.
"""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import up
from finding import CONTROL, conclude

EARLIER = "0.6.9"


class Store(ThreadingHTTPServer):
    def __init__(self, index, version, misses=0, exits=False):
        super().__init__(("127.0.0.1", 0), Handler)
        self.index, self.version, self.misses, self.exits = index, version, misses, exits
        self.run, self.asked, self.is_ready, self.had_company = 1, 0, True, False
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def restart(self, version):
        time.sleep(0.5)
        self.had_company |= not all(it.is_ready for it in stores)
        self.is_ready = False
        time.sleep(1)
        self.version, self.run, self.is_ready = version, self.run + 1, True

    def metrics(self):
        if self.exits and self.run == 2:
            self.exits = False
            threading.Timer(1, lambda: setattr(self, "run", 3)).start()
        lines = [f'ready{{index="{self.index}"}} {self.is_ready:d}', "committed_level 1", f'build_info{{version="{self.version}"}} 1', f"run {self.run}"]
        return "".join(f"windlass_store_{it}\n" for it in lines + [f'process_level{{index="{n}"}} 1' for n in range(3)])


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        store = self.server
        store.asked += 1
        if self.path != "/metrics":
            threading.Thread(target=store.restart, args=[self.path[1:]]).start()
        self.send_response(500 if store.asked == store.misses else 200)
        self.end_headers()
        self.wfile.write(store.metrics().encode())

    def log_message(self, *_):
        pass


def roll():
    urls = ",".join(f"http://127.0.0.1:{it.server_port}" for it in stores)
    commands = [
        "--store-exec",
        f"curl -so /dev/null --noproxy '*' $NODE_URL/{version}",
        "--store-undo-exec",
        f"curl -so /dev/null --noproxy '*' $NODE_URL/{EARLIER}",
    ]
    ran = cluster.command("upgrade", "roll", "--to", version, "--exec", "false", "--window", "6s", "--store", urls, *commands)
    print(ran.stdout, ran.stderr)
    return ran.returncode == 0


with up("--nodes", "1", "--store-nodes", "1") as cluster:
    version, faults = cluster.status()["nodes"][0]["version"], []
    stores = [Store(0, EARLIER, misses=0 if CONTROL else 2), Store(1, EARLIER), Store(2, EARLIER)]
    if not roll() or any(it.had_company for it in stores):
        faults.append("two were down at once, or a sound roll failed")
    stores = [Store(0, version), Store(1, EARLIER), Store(2, EARLIER, exits=not CONTROL)]
    if roll() != CONTROL:
        faults.append("the verdict was wrong")
    if {it.version for it in stores} != {version if CONTROL else EARLIER}:
        faults.append(f"they ended on {[it.version for it in stores]}")
conclude(bool(faults), f"faults: {faults}")
