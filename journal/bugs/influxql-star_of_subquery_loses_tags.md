# `SELECT * … GROUP BY *` lost a subquery's tag

Script: `tests/bugs/influxql/bug_star_of_subquery_loses_tags.py`. Found by an independent test of clients and connectors, during this round.

**How it showed.** The tag `id` that the subquery selected was neither a tag nor a column.

**Cause.** A pattern in GROUP BY took every tag out of `*`, but groups only by the tags that the subquery groups by.

**Fix.** A tag that a subquery gives as a column stays in `*`. No cost.

**Tests.** The script, which does not depend on timing.
