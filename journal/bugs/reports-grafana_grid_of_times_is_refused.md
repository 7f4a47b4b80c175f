# `generate_series` refused Grafana's times

Script: `tests/bugs/reports/bug_grafana_grid_of_times_is_refused.py`. Found by an independent test of 0.8.1.

**How it showed.** Times and steps in bare quotes got 400, and so did a column that was named by the alias alone.

**Cause.** DataFusion's table function takes only typed constants, and calls its column `value`.

**Fix.** `parse/series.rs` gives quoted arguments their types. Queries rely on `value`, so the alias names the column only in a statement that is refused otherwise, and not in a view.

**Tests.** The script.
