# A subquery in `VALUES` was an internal error

Script: `tests/bugs/reports/bug_subquery_in_values_is_an_internal_error.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** "ScalarSubqueryExpr evaluated before the subquery was executed".

**Cause.** DataFusion computes the cells while it plans.

**Fix.** The rows are numbered, and a projection fills those cells in. A union would have lost their order.

**Tests.** The script.
