# An expired line got 204 beside a deletion

Script: `tests/bugs/history/bug_expired_line_gets_204_beside_delete.py`, which is also its test. Found by an independent check of clients'
records against the promises.

**How it showed.** Requests with a new field and a line a year old were sent while rows of their table were being deleted. 53 of 60 got
204, and no query showed the old line.

**Cause.** A line that may have left a column or a row behind is not refused for its age afterwards. A deletion makes the receiver resolve
the request again, and the second attempt did not know which lines those were, so it waived the retention for all.

**Fix.** Each attempt notes the lines for which no attempt has made a row or asked for a column. Those get no waiver.

**Cost.** One offset for each such line while the request runs. With `accept_partial=false`, a request that has made columns and then has
such a line refused gets 503, and its repetition 400.
