# One endless line kept a whole file from loading

Script: `tests/bugs/clients/bug_write_stops_at_long_line.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** A line of 11 MB of NUL stopped the load in its first pass, so 0 of 200 good lines were saved.

**Cause.** The cutter failed where it could have skipped.

**Fix.** The line is refused by its number, and the input is skipped to the next newline. Held text is searched again only when a block
brings a line break.

**Tests.** The script, and `an_endless_line_costs_only_itself` in `src/client/write/lines.rs`. That replaces
`an_endless_line_is_an_error_that_names_it`, which asserted the bug: the documents promise that good lines are saved even if others are
refused.
