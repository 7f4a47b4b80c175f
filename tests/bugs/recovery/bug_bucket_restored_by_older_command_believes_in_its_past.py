"""On a bucket that the `restore` of 0.7.0 has filled, `undelete` succeeds and brings back nothing, and `restore --at` gives an empty copy.

Kind: wrong
Promise: PA2, a restored database shows a state that the cluster really had; PA15, a lost object of the past is noticed; docs/use/past.md, "A backup holds the
    shared segments and no past, so a restored cluster begins a new one"
Takes: an operator's slip: the machine with the backups still has the earlier release's command, which copies the backup and exits with 0
Shows: 3 of 3. Nodes of 0.8.0 refuse both requests on such a bucket
Trigger: A backup at level 94 is restored by 0.7.0. The control restores it by this build.
Cause: `first_entry_here` (crates/shard/src/past/janitor/begin.rs) moves the horizon only if `cluster/inherited` is there. A `restore` that cannot read
    the backup's catalog puts `cluster/restored` but not that. 0.8.0 went by the absence of `past/catalog/begun`. With no kept version, the present
    manifest then passes for the earlier one.
Siblings: The same with the `restore` of 0.6.0. `last_run` (src/backup/mod.rs:210) of this build also goes on without that object after any error.
"""

from finding import CONTROL, conclude
from rig import command, count, main_bucket, must, start_on_empty_folders
from stored import KEEP_THE_PAST, stored

with stored("0.7.0-restored-0.8.1", flush_interval="1s", serve=KEEP_THE_PAST) as (cluster, notes):
    if CONTROL:
        bucket = main_bucket(cluster)
        bucket.delete(*bucket.keys())
        must(cluster, "restore", "backup")
    start_on_empty_folders(cluster)
    has_copy = command(cluster, "restore", "--db", "plant", "--at", notes["moment"], "--as", "copy").returncode == 0
    is_undeleted = command(cluster, "undelete", "--db", "plant", "t").returncode == 0
    outcomes = {"restore --at": count(cluster, "copy") if has_copy else "refused", "undelete": count(cluster, "plant") if is_undeleted else "refused"}
    conclude(any(it not in (100, "refused") for it in outcomes.values()), f"of 100 rows: {outcomes}")
