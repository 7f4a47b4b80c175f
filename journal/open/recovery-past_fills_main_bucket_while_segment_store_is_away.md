# The past fills the main bucket while the segment store is away

Script: `tests/bugs/recovery/bug_past_fills_main_bucket_while_segment_store_is_away.py`. Found by the tester of the operator's tools.

## How it showed

While the segment store is away, the past fills the bundled store's disk and is never shortened, so writes are refused long before `--segment-backlog`. It was
found by reading. At the first refusal the past had 96 MiB there, and the backlog 3 MiB.

One mebibyte of rows is overwritten again and again, on a disk with room for four times the backlog's bound. In the control the segment store stays.

## Cause

Reels and segments then go to the main bucket. Reels, and segments that a merge has replaced, count towards no backlog and are never moved
(crates/shard/src/tiers.rs:175). The janitor takes both to be in the segment store (past/janitor.rs:458, :461), so it sees no shortage.
