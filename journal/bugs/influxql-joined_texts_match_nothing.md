# `id = 'WT' + '1'` matched nothing

Script: `tests/bugs/influxql/bug_joined_texts_match_nothing.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** Both `=` and `!=` gave an empty result with 200.

**Cause.** The parser folded only numbers, and the sum of two texts was null.

**Fix.** It folds two texts too. Two dates that are added now fail as one bad date, where they were summed as nanoseconds. No cost.

**Tests.** The script, which does not depend on timing.
