# One gate before every change

**Problem.** The log checks that the site is open, and orders a change after the earlier ones. A change that finds nothing to do commits nothing, so it met
neither check, and was acknowledged on the word of an old catalog.

**Design.** `Door::before_change` comes before any lookup: the site is open, and each announced order has its outcome. The operator's routes, InfluxQL and
SQL all pass it. Statements on views and tables without time are announced like orders, with an empty reach, so no write waits for them, on 0.8.0 either.

| Option | Why not |
|---|---|
| Raise the table's version also when nothing changes | `DROP TABLE IF EXISTS` has no table |
| Commit something for every change | It does not stop a late entry that was never announced |
| A new kind of reach for such tables | 0.8.0 would hold all writes for it |

**Cost.** One more entry for each such statement that changes something, and one more read of the tail. `DROP MEASUREMENT` waits for the writers of each policy
in which it finds no table, as `DELETE` does.

**Left.** An undelete that both begins and ends during one InfluxQL search is not noticed. The two requests overlap then.
