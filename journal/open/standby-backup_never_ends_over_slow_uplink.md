# A backup never ends over a slow uplink

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_backup_never_ends_over_slow_uplink.py).

## How it showed

A backup to `s3://` over an uplink of 10 Mbit/s gives up puts that are moving, and says that the store does not answer. Later runs get no further.

Sixteen databases have a segment of 4 MB each, which the link to MinIO carries in under a minute. In the control there are two, on the same link.

0.8.0 has it too.

## Cause

By reading, `watched` in crates/blob/src/s3/request.rs counts a body as moving only when the connection takes a piece of it. The buffers of the client and the kernel hold more than a sixteenth of the link carries within `STALL_TIMEOUT`. So the put is dropped and sent again from its start, and crates/backup keeps all of its `CONCURRENT_COPIES`.
