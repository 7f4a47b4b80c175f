# No repair gave up a lost split or stream

Found by the author of the refusals that it lifts. `tests/bugs/admitted/bug_lost_split_cannot_be_given_up.py` shows it.

**How it showed.** `repair --accept-loss` refused, so without a backup intact rows stayed out of reach.

**Cause.** Nothing could fit the manifests to the older catalog.

**Fix.** `crates/shard/src/audit/lost_end/reshaped.rs`. Each sealed shard takes its heirs' rows back, and goes on from the end of its own stream. Beside a damaged manifest it gets
their segments, and its manifest is rebuilt. All that bears a lost ID is deleted, in the past too. See [the design](../landmarks.md#refusals-need-repairs).

**Cost.** The repair rewrites all that the lost heirs had written.

**Tests.** The script, with and without `--control`.
