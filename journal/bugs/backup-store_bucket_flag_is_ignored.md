# `--store-bucket` was ignored without `--store`

Found by an independent test of the operator's tools, during this round. `tests/bugs/backup/bug_store_bucket_flag_is_ignored.py` shows it.

**How it showed.** `repair --accept-loss` that was meant for a copy gave up rows of the local cluster.

**Cause.** Without `--store`, every flag of the store was dropped in favour of `cluster.json`.

**Fix.** A bucket, a region or a certificate is refused without `--store` when the command opens a bucket, and so is a bucket without `--segment-store`.

**Cost.** A shell that sets only `WINDLASS_STORE_BUCKET` must unset it for a local cluster.

**Tests.** The script, with and without `--control`.
