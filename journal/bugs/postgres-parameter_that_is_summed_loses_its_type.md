# A parameter that is summed lost its type

Script: `tests/bugs/postgres/bug_parameter_that_is_summed_loses_its_type.py`. Found by an independent tester of these fixes.

**How it showed.** "SUM not supported for Null". 0.8.0 was right.

**Cause.** The query that asks for types could not be planned.

**Fix.** A number stands in that place.

**Tests.** The script.
