# `generate_series` needs casts on times and steps in quotes, and a name for its column

Script: `tests/bugs/reports/bug_grafana_grid_of_times_is_refused.py`. Found by an independent test of 0.8.1. It loses nothing and gives no wrong answer.

**Cause,** with the files as in 0.8.1. DataFusion's table function takes only typed constants, and calls its column `value` whatever the alias is.

No fix has been tried.
