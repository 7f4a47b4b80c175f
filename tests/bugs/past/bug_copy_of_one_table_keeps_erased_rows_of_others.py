"""Rows that are erased with `--now` stay in the store for good if some other table of their database has been restored, though no copy ever had them.

Kind: leak
Promise: E13, E20 and PA11, "To erase them promptly, pass `--now`" (docs/use/managing-data.md). The exception for "databases that were restored earlier"
    (docs/use/past.md) is for rows that such a database has, and that can be erased there.
Takes: plain use
Shows: always
Trigger: `restore --table turbine` makes a copy, which has no table `meter`. A customer is then deleted from the source's `meter` with `--now`, and that table
    is dropped with `--now`. The control drops the copy first.
Cause: The copy borrows whole segments, with the rows of every table in them (crates/manifest/src/loan.rs, `lent`), and the janitor spares what is lent
    (crates/shard/src/past/janitor.rs, `is_lent`). Nothing has the copy rewrite such a segment: it sees only its own tables, and no erasure in them
    (crates/shard/src/reclaim.rs, `judge`). A delete in the copy gets 404, and a full compaction leaves the segment as it is.
Siblings: by reading, the same for a restore of the whole database and a table that had been dropped by that time, once its drop is final.
"""

import secrets
import time

import boto3
from finding import CONTROL, conclude
from rig import flush, need, quiet_moment, site

SECRET = secrets.token_urlsafe(24)


def holders() -> list[str]:
    env = plant.nodes[0].entry["env"]
    keys = {"aws_access_key_id": env["WINDLASS_STORE_ACCESS_KEY"], "aws_secret_access_key": env["WINDLASS_STORE_SECRET_KEY"]}
    store, found = boto3.client("s3", endpoint_url=plant.stores[0].url, region_name="us-east-1", **keys), []
    for listed in store.list_objects_v2(Bucket="windlass")["Contents"]:
        try:
            found += [listed["Key"]] if SECRET[4:-4].encode() in store.get_object(Bucket="windlass", Key=listed["Key"])["Body"].read() else []
        except store.exceptions.NoSuchKey:
            pass
    return found


with site("--flush-interval", "2s") as plant:
    plant.save("plant", f'turbine,id=a kw=1 1\nmeter,customer=c17 name="{SECRET}" 1\nmeter,customer=c1 name="other" 1')
    flush(plant)
    moment = quiet_moment()
    need(any(key.startswith("shard/") for key in holders()), "the name to be legible in a segment")
    plant.must("restore", "--db", "plant", "--table", "turbine", "--at", moment, "--as", "turbines")
    need("not found" in plant.sql("turbines", "SELECT * FROM meter"), "a copy without that table")
    if CONTROL:
        need(plant.ask("DELETE", "/api/v3/configure/database", db="turbines", now="true")[0] == 200, "the copy's drop")
    plant.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now")
    need(plant.ask("DELETE", "/api/v3/configure/table", db="plant", table="meter", now="true")[0] == 200, "the table's drop")
    need(plant.ask("POST", "/api/node/compact")[0] == 200, "a compaction")
    deadline = time.monotonic() + 40
    while (left := holders()) and time.monotonic() < deadline:
        time.sleep(2)
    conclude(bool(left), f"the erased name is left in these objects: {left}")
