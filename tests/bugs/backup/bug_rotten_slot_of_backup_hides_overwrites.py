"""If the backup's copy of one slot is damaged, a repair drops the overwrites in a later, intact one, and sets nothing aside.

Kind: loss
Promise: O12, P6, B1
Takes: two damaged objects
Shows: always
Trigger: While the flush of 100 rows waits for the store, they are overwritten and a backup is taken. The overwrites are flushed, that segment is lost,
    and one bit of the first slot changes in the backup. Then `repair --backup --accept-loss`. The control leaves the backup whole.
Expected: the 100 overwrites show, or are set aside.
Got: the older values show, and nothing is set aside.
Cause: crates/shard/src/audit/recover.rs, `surroundings`. Only a damaged segment counts as a gap, so the intact segment's values pass for later writes.
Siblings: bug_rotten_copy_hides_intact_overwrites.py
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from network import save
from proxy import BUCKET, Request, minio
from rig import SECOND, START, Bucket, ask, flush, folder, kill, let_the_wal_go, must, need, rot, start_on_empty_folders

is_held, is_released = threading.Event(), threading.Event()


def hold_manifests(request: Request) -> bytes:
    if request.method == "PUT" and request.key.endswith("/manifest"):
        is_held.set()
        is_released.wait(60)
    return request.forward()


def put(value: int) -> None:
    save(cluster, cluster.nodes[0], "plant", "\n".join(f"t v={value}i,x={at * 7919 * value % 10007}i {START + at * SECOND}" for at in range(100)))
    need(len(ask(cluster, "plant", f"SELECT time FROM t WHERE v = {value}") or []) == 100, "the rows show")


with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--grace", "0s", "--flush-interval", "1h") as cluster, folder() as place:
    bucket = Bucket(gateway.direct_url, gateway.access_key, gateway.secret_key, BUCKET)
    put(1)
    first = max(map(bucket.get, bucket.slots()), key=len)
    gateway.rule = hold_manifests
    with ThreadPoolExecutor() as pool:
        flushing = pool.submit(flush, cluster)
        need(is_held.wait(20), "the flush waits")
        put(2)
        must(cluster, "backup", place)
        is_released.set()
        flushing.result()
    flush(cluster)
    let_the_wal_go(cluster)
    kill(cluster)
    need(len(bucket.segments()) == 2, "two segments")
    bucket.delete(bucket.segments()[-1])
    if not CONTROL:
        rot(place, first[-64:])
    must(cluster, "repair", "--backup", place, "--accept-loss")
    saved = sum(it.read_text().count("v=2i") for it in cluster.folder.glob("set-aside-*.lp"))
    start_on_empty_folders(cluster)
    shown = ask(cluster, "plant", "SELECT time FROM t WHERE v = 2")
    need(shown is not None, "the query")
conclude(len(shown) + saved != 100, f"of the 100 overwrites that the backup has, {len(shown)} show and {saved} are set aside")
