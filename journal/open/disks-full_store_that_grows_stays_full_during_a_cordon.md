# Full store that grows stays full during a cordon

Script: `tests/bugs/disks/bug_full_store_that_grows_stays_full_during_a_cordon.py`. Found by an independent tester of 0.8.0.

**How it shows.** While a zone is cordoned, a full store that is grown moves nothing to its new disks, and puts go on getting 507.

**Cause,** model-labelled and as of 0.8.0. crates/store/src/balance/mod.rs:163. A group is given keys only if all its replicas are `is_ready`, which one that rests is not (peer/health.rs:54). With three zones every group has such a replica. Nothing is logged.

**Attempts.** None yet.
