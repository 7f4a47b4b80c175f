"""An undelete that a promoted standby finishes leaves its rows out of the buckets that a rollup has closed since the delete.

Kind: loss
Promise: PA7, "If the node fails once a restore or an undelete has begun, the coordinator finishes it". docs/use/past.md states it as a limit
Takes: the loss of a site during an undelete, and raw rows that expire within the undo window
Shows: always
Trigger: A delete cuts a bucket, into which a later row is written. It is taken back once the buckets are closed, while the primary's store takes no segment.
    The primary is killed, and the standby promoted. In the control the primary finishes the undelete first.
Cause: Those buckets are computed from the reels since the delete, which crates/standby/src/mirror/needs/undeletes.rs does not copy.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from proxy import Request, minio
from rig import SECOND, command, flush, must, need, said, sites, until

FLAGS = ("--memory", "1GiB", "--grace", "0s", "--flush-interval", "4s")
WHOLE = [{"total": sum(range(40)) + 1000}]
released = threading.Event()


def rule(request: Request) -> bytes:
    if request.method == "PUT" and request.key.startswith("shard/1/") and "manifest" not in request.key:
        released.wait(120)
    return request.forward()


def rolled_up() -> object:
    return west.sql("plant", "SELECT sum(kw) AS total FROM second.turbine")


with (
    minio() as gateway,
    sites.site(*FLAGS, nodes=1, flags=gateway.flags) as east,
    sites.site(*FLAGS, number=1, nodes=1, of=east) as west,
    ThreadPoolExecutor() as pool,
):
    must(east, "database", "create", "plant", "--retention", "30s")
    must(east, "rollup", "create", "--db", "plant", "second", "--every", "1s")
    first = int(time.time()) - 20
    east.save("plant", "\n".join(f"turbine kw={n}i {first * SECOND + n * SECOND // 10}" for n in range(40)))
    flush(east)
    must(east, "delete", "--db", "plant", "turbine", "--start", sites.rfc3339(first + 1.5))
    east.save("plant", f"turbine kw=1000i {first * SECOND + 1_950_000_000}")
    # A bucket is closed a minute after its rows expire.
    time.sleep(max(0, first + 110 - time.time()))
    need(rolled_up() == [{"total": sum(range(15)) + 1000}], f"a rollup without the deleted rows, and not {rolled_up()}")
    if not CONTROL:
        gateway.rule = rule
    undelete = pool.submit(command, east, "undelete", "--db", "plant", "turbine")
    if CONTROL:
        print(said(undelete.result()))
    need(until(lambda: west.sql("plant", "SELECT 1 FROM system.audit WHERE action = 'undelete rows'"), 60), "a standby that knows of it")
    west.catch_up()
    need(undelete.done() == CONTROL, "an undelete that is under way")
    east.kill()
    released.set()
    must(west, "standby", "promote")
    until(lambda: rolled_up() == WHOLE, 30)
    found = rolled_up()
conclude(found != WHOLE, f"the promoted site's rollup has {found}, and not {WHOLE}")
