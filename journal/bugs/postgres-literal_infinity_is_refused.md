# The literal `infinity` was refused

Script: `tests/bugs/postgres/bug_literal_infinity_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** "Error parsing timestamp".

**Cause.** Only the port's decoder knew the word.

**Fix.** The engine reads it in bounds of times and as a date.

**Tests.** The script.
