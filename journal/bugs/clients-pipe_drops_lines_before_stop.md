# A pipe that was stopped dropped the good lines before the stop

Script: `tests/bugs/clients/bug_pipe_drops_lines_before_stop.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** The message named line 1001, and none of the 1,000 before it was saved.

**Cause.** The error left the cutter without sending the request that it was filling.

**Fix.** Whatever stops the reading, the lines so far are sent first. No cost.

**Tests.** The script, and `the_lines_before_one_that_stops_the_load_are_sent` in `src/client/write/lines.rs`.
