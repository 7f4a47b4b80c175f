# The feed delivered rows that had expired under a rollup

- **Found by** an independent tester of the past.
- **It showed** after `retain --now` and a longer period.
- **Cause.** The feed had a rule of its own for age, which knew no closed times.
- **Fix.** It asks `Erased`, as the scrub does. See [the design](../what-is-gone.md).
- **Test.** `past/feed_delivers_expired_rows_under_rollup`.
