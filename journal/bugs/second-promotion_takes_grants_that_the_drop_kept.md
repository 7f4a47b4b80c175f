# Promotion takes grants that the drop kept

Found by an independent tester of 0.9.0.

**How it showed.** A promotion, and a `rejoin`, take a database out of every token although it was dropped with `--keep-tokens`, so its senders get 403.

**Cause, as the tester read it.** `Withdrawal::changes` in crates/catalog/src/withdrawal.rs makes every drop of a database a `DropDatabaseAndGrants`. `Withdrawn::All` does not say which it was.

**Fix.** A drop whose entry changes no token or group crosses as that of the database alone.

**Cost.** Until the upgrade to 0.9.1 is finalized, a promotion takes the grants as before.

**Test.** `tests/bugs/second/bug_promotion_takes_grants_that_the_drop_kept.py`.
