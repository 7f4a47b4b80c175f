# Text in a refused line's string was saved as points

Script: `tests/bugs/clients/bug_refused_string_leaves_points.py`. Found by an independent test of the fixes to loading. The fix in
[clients-stray_quote.md](clients-stray_quote.md) caused it.

**How it showed.** A line with a good string of several lines and a later field such as `wind speed=1` was refused, and `exit code=1` in the
string made a table.

**Cause.** A closing quote was taken for a later line's whenever the text after it did not look like fields. The text before it was not
asked.

**Fix.** The quote must also stand where a later line can have one: in a comment, in its tags, or after the `=` of a field. A true string
whose last line looks like that, in a line that is also malformed after it, is still split. A stray quote is now closed by a later table
name that ends in a quote. Nothing stored or sent changes.

**Tests.** The script, and `a_later_lines_quote_does_not_close_a_stray_one` in `crates/line/tests/line/rules.rs`.
