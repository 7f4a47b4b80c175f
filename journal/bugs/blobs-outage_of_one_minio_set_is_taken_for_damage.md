# Outage of one minio set is taken for damage

Found by an independent tester of 0.9.0.

**How it showed.** While one of MinIO's erasure sets is away, a node that starts exits with "the catalog is damaged", though nothing is.

**Cause, as the tester read it.** `S3::get` (crates/blob/src/s3/mod.rs) takes a key that gets `SlowDownRead` for 2 s as rotten, if it is listed and the first entry can be read: "With disks away it gives nothing else either". That holds only for one set. With several, the first entry lies on one, and the listing still has all keys.

**Fix.** Before a withheld object counts as damaged, MinIO is asked whether all its erasure sets can be read.

**Cost.** One request for each withheld object. It needs `/minio/health/cluster/read` to pass any gateway.

**Test.** `tests/bugs/blobs/bug_outage_of_one_minio_set_is_taken_for_damage.py`.
