# A long number was rounded as a parameter

Script: `tests/bugs/reports/bug_long_number_as_parameter_is_rounded.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** A `DELETE` of one key took two rows.

**Cause.** Parameters in JSON were read as floats past 64 bits, by the node and by `--param`.

**Fix.** The command passes the digits on, and the node reads such a number as a decimal.

**Tests.** The script.
