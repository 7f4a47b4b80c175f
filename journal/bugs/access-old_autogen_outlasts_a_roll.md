# A point in both `db` and an old `db/autogen` outlasted every roll

- **Found by** a model's reading of the admitted limits.
- **How it showed:** a point was written to `plant` and then to `plant/autogen`. InfluxQL showed the earlier value, before and after a roll.
- **Cause:** two databases share no order of writes, so which came last cannot be known.
- **Fix:** `upgrade roll` compares the times of the tables that both have, and refuses to begin if they overlap. The operator writes the rows that count into `db`, or gives the old database a
  name of its own. A rollback is never refused.
- **Considered:** comparing the points. That reads both tables whole, and writes go on meanwhile.
- **Limits:** a roll by other means and a migration do not ask. A pair that passes, and is later written under both names, has the fault again.
- **Cost:** one listing of the databases in each roll.
- **Test:** `tests/bugs/access/bug_old_autogen_outlasts_a_roll.py`.
