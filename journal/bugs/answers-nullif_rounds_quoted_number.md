# `nullif` rounded a quoted number

Script: `tests/bugs/answers/bug_nullif_rounds_quoted_number.py`. Found by an independent tester of the fixes to loaders and statements.

**How it showed.** 1.10 equalled `'1.104'`.

**Cause.** Only comparisons kept the places of text.

**Fix.** Among values to choose from, a quoted number with more places becomes a decimal of its own.

**Tests.** The script.
