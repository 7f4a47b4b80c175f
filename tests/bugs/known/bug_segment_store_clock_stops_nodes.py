"""If only the segment store's clock is wrong, a node that restarts exits, though it can restart while that store is away altogether.

Kind: outage
Promise: S15, W11, W8, E8 (docs/start/guarantees.md, "Two runs failed"; commit 3f2cc20)
Takes: ordinary fault
Shows: always
Trigger: A cluster has two tiers. The segment store answers every request as S3 does when its clock is over 15 minutes from the caller's:
    403 RequestTimeTooSkewed. The node is restarted. In the control that store answers 503 to everything.
Expected: The node starts and takes writes, which need only the main bucket.
Got: It exits with "the segment store ...: 403 Forbidden RequestTimeTooSkewed".
Cause: crates/blob/src/tiers/pairing.rs:240. At a start only "unavailable" is waited out. A refusal ends the process, even in a cluster whose
    segment store is already chosen, and for a cause that passes by itself.
Siblings: Likely the same for expired keys or any other 403 of that store.
"""

from cluster import up
from finding import CONTROL, conclude
from network import save, write
from proxy import GATEWAY_503, minio
from rig import flush, need, until

ERROR = b'<?xml version="1.0" encoding="UTF-8"?><Error><Code>RequestTimeTooSkewed</Code><Message>The clocks differ.</Message></Error>'
SKEWED = b"HTTP/1.1 403 Forbidden\r\nContent-Type: application/xml\r\nx-amz-request-id: 1\r\nContent-Length: %d\r\n\r\n" % len(ERROR)

with minio() as gateway:
    tier = [word.replace("--store", "--segment-store") for word in gateway.flags]
    with up("--nodes", "1", *tier, "--", "--grace", "0s") as cluster:
        node = cluster.nodes[0]

        def is_tiered() -> bool:
            save(cluster, node, "plant", "t v=1i 1")
            flush(cluster)
            return any(gateway.data.glob("windlass/shard/*"))

        need(until(is_tiered, 40), "no segment reached the segment store")
        gateway.rule = lambda request: GATEWAY_503 if CONTROL else SKEWED + ERROR * (request.method != "HEAD")
        node.stop()
        node.start()
        until(lambda: node.ready() or not node.alive(), 40)
        saved = node.alive() and until(lambda: write(cluster, node, "plant", "t v=2i 2") == 204, 15)
        last = open(node.entry["log"]).read().splitlines()[-1]
        alive = node.alive()
conclude(not saved, f"the restarted node {'runs' if alive else f'exited ({last[-160:]})'}, and {'takes' if saved else 'takes no'} writes")
