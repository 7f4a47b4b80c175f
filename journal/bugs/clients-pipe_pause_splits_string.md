# A pause in a pipe split a good string

Script: `tests/bugs/clients/bug_pipe_pause_splits_string.py`. Found by an independent test of the fixes to loading. The fix in
[clients-pipe_stalls_after_stray_quote.md](clients-pipe_stalls_after_stray_quote.md) caused it.

**How it showed.** After a pause of 2 s inside a string of several lines, its point was refused and `exit code=1` was saved as a point.

**Cause.** One later line that parsed was enough to give up on the quote, even while the input stood in the middle of a line.

**Fix.** Most of the later lines must be points, where a line that is not whole counts as text. They must be three or more, or all be whole
and have timestamps. Never giving up in the middle of a line was dropped on paper: a program that writes whole buffers nearly always stops
there, and a stray quote would stall its pipe again. The cost is that one or two readings without a timestamp wait behind a stray quote for
a third, or for the end. A string that is mostly line protocol is still misread if its sender stalls inside it, with status 1.

**Tests.** The script, and `text_that_happens_to_be_a_point_does_not_end_a_string` in `src/client/write/lines.rs`.
