# A promotion shortened a period without the rollup that was made for it

- **Found by** the tester of the standby, a model, before the release. 0.8.1 does not have it.
- **How it showed:** `rollup create` and `database retain --now` were given while the standby was full. The promoted site had neither the old rows nor their figures.
- **Cause:** only drops could be the end of a move. A period, and the drop of a rollup, were always carried out.
- **Fix:** those two are not carried out after a copy or a new rollup in their database. Nor are that database's earlier periods, since a short one without the longer one that followed would go on taking rows.
  `rejoin` lists them, and says that a copy or a rollup came first.
- **Cost:** such rows show again from the promotion until the operator repeats the order.
- **Test:** the script of this name.
