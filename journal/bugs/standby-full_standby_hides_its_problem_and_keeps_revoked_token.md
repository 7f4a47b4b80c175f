# A full standby took a revoked token, showed erased rows, and named no problem

- **Found by** an independent tester, a model.
- **How it showed:** 45 s after both orders the token still read the rows. For 20 s `problem` was null.
- **Cause:** both came only in a cut. A round failed only once the store had refused a put for its whole patience.
- **Fix:** [withdrawals](../withdrawals.md) go ahead of the cuts. A standby that is behind asks its store for its room.
- **Cost:** two small requests a second while the lag is over 2 s.
- **Tests:** the script of this name, and `bug_full_standby_keeps_final_drops_through_promotion.py` for tables, fields, periods and a promotion.
