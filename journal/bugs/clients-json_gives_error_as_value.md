# JSON gave an error's text as a date

Script: `tests/bugs/clients/bug_json_gives_error_as_value.py`. Found by an independent test of clients and formats, before it was fixed in
this round.

**How it showed.** `"day": "ERROR: Cast error…"`, with 200.

**Cause.** Arrow's JSON writer prints formatting errors.

**Fix.** Dates and coarse times are formatted once beforehand, and a failure fails the query. That doubles their formatting. Times in
nanoseconds cannot fail, and are spared.

**Tests.** The script.
