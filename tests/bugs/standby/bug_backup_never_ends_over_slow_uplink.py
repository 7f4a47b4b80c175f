"""A backup to `s3://` over an uplink of 10 Mbit/s gives up puts that are moving, and says that the store does not answer. Later runs get no further.

Kind: outage
Promise: O1; O2, the run after an interrupted one "goes on"
Takes: plain use, with the backup's bucket behind a slow link
Shows: always. 0.8.0 has it too
Trigger: Sixteen databases have a segment of 4 MB each, which the link to MinIO carries in under a minute. In the control there are two, on the same link.
Cause: By reading, `watched` in crates/blob/src/s3/request.rs counts a body as moving only when the connection takes a piece of it. The buffers of the
    client and the kernel hold more than a sixteenth of the link carries within `STALL_TIMEOUT`. So the put is dropped and sent again from its start,
    and crates/backup keeps all of its `CONCURRENT_COPIES`.
Siblings: Three runs sent 177 MB and stored 8 MB, all in the first. At 2 Mbit/s no segment of 1 MB arrived. By reading, `restore` and the segment store put
    in the same way. Gets over a link of 8 Mbit/s work, and boto3 puts 16 such objects at once over this one in 54 s.
"""

import os

from finding import CONTROL, conclude
from network import save
from proxy import MINIO_PORT, minio
from rigs import rig_of
from slow_link import megabyte, narrow

rig = rig_of("backup")

with minio() as gateway, rig.small() as cluster:
    for number in range(8 if CONTROL else 64):
        save(cluster, cluster.nodes[0], f"plant{number // 4}", megabyte(number))
    rig.flush(cluster)
    rig.let_the_wal_go(cluster)
    far = rig.new_bucket(gateway)
    os.environ.update(AWS_ENDPOINT_URL=far.url, AWS_ACCESS_KEY_ID=far.access_key, AWS_SECRET_ACCESS_KEY=far.secret_key)
    narrow(f"tcp dport {MINIO_PORT}", 10)
    done = rig.command(cluster, "backup", f"s3://{far.name}/plant")
    stored = sum(far.sizes().values())
conclude(done.returncode != 0, f"the place has {stored / 1e6:.0f} MB, and the backup says: {rig.said(done)}")
