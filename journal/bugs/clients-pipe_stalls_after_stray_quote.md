# A stray quote held up a pipe for hours

Script: `tests/bugs/clients/bug_pipe_stalls_after_stray_quote.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** After one line that was cut inside a string, none of 20 readings was sent, and Ctrl-C lost them all.

**Cause.** The command waited for the closing quote, 2 MiB more or the end of the input, with no limit in time.

**Fix.** Once a well-formed line has waited behind an open quote for 2 s and the input is idle, the quote's line is refused by the command
and the others go. It is not sent, since a later quote in the same request could close it.

The cost: a true string of several lines, of which one is itself a point, is misread if its sender stalls inside it for 2 s. The load then
ends with status 1 and names the line.

**Tests.** The script, and `a_stray_quote_does_not_hold_a_pipe_up` in `src/client/write/lines.rs`.
