"""The rows of a database that is dropped with `--now` stay in the store for up to half an hour, in its past.

Kind: leak
Promise: E13, a dropped database's files go within about a minute (crates/shard/README.md); E20 and PA11, "`--now`, on a delete, a drop or a shorter retention, also
    reaches the past" (docs/use/past.md)
Takes: plain use
Shows: always. With a flush interval of 2 s, that minute is 2 s
Trigger: A database whose rows have reached a reel is dropped with `--now`. The control drops its table with `--now`.
Cause: The drop of a database starts no scrub (crates/catalog/src/draft/past.rs, `noting_erasure`), and the chore that empties it leaves `past/` alone
    (crates/chores/src/emptied.rs). So that waits for the janitor's whole pass (crates/shard/src/past/janitor.rs, `work`), every 30 minutes by default.
Siblings: by reading, the database's own segments wait as long if it has a restored copy. The past can be several times as large as a young database.
"""

import secrets
import time

import boto3
from finding import CONTROL, conclude
from rig import flush, need, order, site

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


def left_after_a_while(seconds: float) -> list[str]:
    deadline = time.monotonic() + seconds
    while (found := holders()) and time.monotonic() < deadline:
        time.sleep(2)
    return found


with site("--flush-interval", "2s") as plant:
    plant.save("plant", f'meter,customer=c17 name="{SECRET}" 1')
    flush(plant)
    deadline = time.monotonic() + 30
    while not any(key.startswith("past/") for key in holders()):
        need(time.monotonic() < deadline, "the name to be legible in a reel")
        time.sleep(1)
    if CONTROL:
        order(plant, "DELETE", "configure/table", db="plant", table="meter", now="true")
    else:
        order(plant, "DELETE", "configure/database", db="plant", now="true")
    left = left_after_a_while(35)
    conclude(bool(left), f"the erased name is left in these objects: {left}")
