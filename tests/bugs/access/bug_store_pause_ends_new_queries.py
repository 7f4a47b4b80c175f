"""In a pause of the store, a token's query gets 503 after a moment's wait, because another token's query has waited for 4 s.

Kind: outage
Promise: docs/operate/securing.md (such queries are ended "after 4 s")
Takes: ordinary fault
Shows: always
Trigger: the store stands still for 5.5 s. One token's query is sent at the start, and another token's 3 s later. The control leaves out the first.
Expected: the later query is answered after its 2.5 s, as it is when it is alone. Release 0.5.0 answers both.
Got: 503 after about 1.3 s, "this node cannot tell whether the query's token holds". On a node with steady queries, all that wait fail every 4 s.
Cause: crates/server/src/revocation.rs:36 ends every query of a token when one review fails, however young the query is. It also ends those that still
    wait for their own read of the tail, which hand out nothing before that read.
Siblings: none seen.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, token


def ask(user: User) -> tuple[int, str, float]:
    began = time.monotonic()
    return *user.call("GET", "/api/v3/query_sql", db="plant", q="SELECT v FROM m"), time.monotonic() - began


with up("--nodes", "1", "--store-nodes", "1", "--", "--threads", "2") as cluster, ThreadPoolExecutor() as pool:
    need(User(cluster).write("plant", "m v=1i 1") == 204, "a write")
    early, late = (token(cluster, name, "--read", "plant") for name in ("early", "late"))
    need(early.values("plant") == late.values("plant") == [1], "the tokens work")
    cluster.stores[0].send(signal.SIGSTOP)
    if not CONTROL:
        pool.submit(ask, early)
    time.sleep(3)
    answer = pool.submit(ask, late)
    time.sleep(2.5)
    cluster.stores[0].send(signal.SIGCONT)
    status, text, seconds = answer.result()

conclude(status != 200 and seconds < 4, f"the later query got {status} after {seconds:.1f} s: {text}")
