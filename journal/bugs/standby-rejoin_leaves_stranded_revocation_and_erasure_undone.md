# `rejoin` left stranded revocations and final erasures undone

- **Found by** an independent tester, a model.
- **How it showed:** it printed them and exited with 0. The token worked, and the rows showed, at both sites.
- **Cause:** only rows were handed over.
- **Fix:** the old site hands over its [withdrawals](../withdrawals.md). Tokens are revoked at once. Erasures need `--erasures repeat` or `skip`, unless the primary has made them too.
- **Cost:** a script that runs `rejoin` may now need that flag.
- **Tests:** the script of this name, and `bug_rejoin_leaves_stranded_final_drops_undone.py`.
