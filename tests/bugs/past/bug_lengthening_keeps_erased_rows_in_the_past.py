"""Rows that `retain --now` has erased stay in the store for the whole undo window, if the period is lengthened again straight afterwards.

Kind: leak
Promise: E20 and PA11, "`--now`, on a delete, a drop or a shorter retention, also reaches the past ... The coordinator then rewrites what the past holds of
    that database" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: To be rid of its old rows once, a table is given a day with `--now`, and then `forever` again. The control lengthens only when they have left the store.
Cause: After the lengthening only an expiry says that the rows are gone. The scrub's engine replaces all deletions, expiries among them, with the final
    deletes (crates/shard/src/past/scrub.rs, `scrubber`), and a reel is judged by the present period (crates/cuts/src/erased.rs, `takes`).
Siblings: with the default flush interval a segment reaches the scrub after up to half a minute, and in a large database after hours. Restores and the feed
    do heed the expiry, unless the database has a rollup.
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


with site("--flush-interval", "4s") as plant:
    plant.save("plant", f'meter,customer=c17 name="{SECRET}" 1\nmeter,customer=c1 name="other"')
    flush(plant)
    need(holders(), "the name to be legible in the store")
    table = {"db": "plant", "table": "meter"}
    need(order(plant, "PUT", "configure/table", table | {"retention_period": "1d", "now": True})["undo_until"] is None, "a final period")
    if CONTROL:
        left_after_a_while(30)
    order(plant, "PUT", "configure/table", table | {"retention_period": "forever"})
    need(plant.sql("plant", "SELECT customer FROM meter") == [{"customer": "c1"}], "the row to stay gone")
    left = left_after_a_while(35)
    conclude(bool(left), f"the erased name is left in these objects: {left}")
