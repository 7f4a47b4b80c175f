# Wrong answers passed on sparse tables

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_wrong_answers_pass_on_sparse_tables.py` shows it.

**How it showed.** With a reading a minute, a release that doubled every float passed.

**Cause.** The test queries covered a fixed span before the table's newest row. It held no row, and all releases agree on that.

**Fix.** The span ends at a value of the chosen field, which is looked for near the newest row first and then in the whole table. A roll
says so if it has found nothing to ask about.

**Cost.** Up to three more queries for each database when the questions are chosen.

**Tests.** The script, with and without `--control`.
