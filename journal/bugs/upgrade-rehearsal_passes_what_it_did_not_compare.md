# A rehearsal passed what it had not compared

Found by an independent tester of rehearsals, between the real 0.8.1 and 0.9.0. No release had it.

| Case | Cause | Fix |
|---|---|---|
| `SELECT system.host FROM system`, which is Telegraf's table | Any word that began with `system.` meant a system table, whose rows are not compared | Not if the text also has the bare word |
| A new release that answers at random | Noise in either release excused a column | Only the present release's noise does, or a `LIMIT` |
| A figure over the last 20 seconds | Its one column varies, and the report said that "the rest agrees" | It says that no value was compared, and its last line counts such queries |

The last still exits with 0, since a sound release must pass beside `now()`. A difference of under a billionth is listed in the same way.

**Tests.** `a_table_that_is_called_system_is_compared` and `a_steady_answer_must_stay_so_unless_a_limit_leaves_the_choice` in `src/upgrade/rehearse/judge.rs`.
