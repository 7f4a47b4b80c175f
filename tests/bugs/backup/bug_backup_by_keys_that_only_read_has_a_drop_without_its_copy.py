"""With keys that can only read, a backup lacks old rows if a client copies them to another table and drops the first while it is taken.

Kind: loss
Promise: O1, O23. backup.md: a backup "holds every write that was acknowledged before it began", and such keys "need a quiet moment"
Takes: plain use (keys that only read, and one listing that takes a moment)
Shows: always
Trigger: A job copies a table by `INSERT … SELECT`, waits for the answer, and drops the original. It does so between the backup's last listing of the
    slots and that of the catalog's log, which a gateway holds up meanwhile. In the control the keys may write.
Expected: The backup has the rows in one table or the other, as the cluster had at every moment. Or it fails.
Got: It exits with 0, `verify --backup` calls it sound, and the database that is restored from it has the rows in neither table. Only a whole restore
    within the undo window, and then an undrop, would bring them back.
Cause: `Run::look` in crates/backup/src/look.rs takes the entries that came after the listing of the slots if they "stand alone", which drops do
    (`STANDING_ALONE` in src/backup/mod.rs). So the backup has a drop without the writes that were acknowledged before it. `Run::catch_up` in take.rs sees
    that the streams have grown, but when the pin is refused it falls back to that look (`.or(index)`), after printing that it waits for a quiet moment.
Fix: Without a pin, let no drop or delete stand alone once the streams have grown. Or list the slots again after the log.
Siblings: A field or a database that is dropped after its copy. A pin that fails for another reason, as on a full store. A fork by such keys, as in
    forks/fork_by_keys_that_only_read_shows_state_that_never_was. The deletes that were tried spoilt the look, but only by the notes beside them.
"""

import json
import threading

import boto3
from finding import CONTROL, conclude
from network import call
from proxy import Request, minio
from rig import Bucket, count, flush, folder, let_the_wal_go, must, need, new_bucket, put_rows, small, tool

ROWS = 100


def flags_with_policy(bucket: Bucket, url: str, actions: list[str]) -> list[str]:
    sts = boto3.client("sts", "us-east-1", endpoint_url=bucket.url, aws_access_key_id=bucket.access_key, aws_secret_access_key=bucket.secret_key)
    policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": actions, "Resource": ["arn:aws:s3:::*"]}]}
    keys = sts.assume_role(RoleArn="arn:minio:iam:::role/backups", RoleSessionName="backups", Policy=json.dumps(policy))["Credentials"]
    return [*Bucket(url, keys["AccessKeyId"], keys["SecretAccessKey"], bucket.name).flags(), "--store-session-token", keys["SessionToken"]]


def archive_before_the_last_listing(request: Request) -> bytes:
    if "prefix=wal/" in request.target:
        has_listed_slots.set()
    elif "prefix=catalog/log/" in request.target and has_listed_slots.is_set() and not answers:
        answers.append(call(cluster, cluster.nodes[0], "POST", "/api/v3/query_sql", {"db": "plant", "q": "INSERT INTO archive SELECT * FROM t"}))
        answers.append(call(cluster, cluster.nodes[0], "DELETE", "/api/v3/configure/table?db=plant&table=t"))
    return request.forward()


with minio() as gateway, folder() as place:
    bucket, has_listed_slots, answers = new_bucket(gateway), threading.Event(), []
    flags = flags_with_policy(bucket, gateway.url, ["s3:*"] if CONTROL else ["s3:GetObject", "s3:ListBucket"])
    with small(store=bucket) as cluster:
        put_rows(cluster, "plant", 0, ROWS)
        put_rows(cluster, "plant", -1, 1, "archive")
        flush(cluster)
        let_the_wal_go(cluster)
        gateway.rule = archive_before_the_last_listing
        taken = tool("backup", place / "backup", *flags).returncode == 0
        need([status for status, _ in answers] == [200, 200], f"the job got {answers}")
        need(taken or not CONTROL, "the backup")
        kept = ROWS
        if taken:
            must(cluster, "verify", "--backup", place / "backup")
            must(cluster, "restore", place / "backup", "--db", "plant", "--as", "copy")
            kept = (count(cluster, "copy") or 0) + count(cluster, "copy", "archive") - 1
conclude(kept < ROWS, f"the backup {'has' if taken else 'was refused, and the cluster has'} {kept} of the {ROWS} rows")
