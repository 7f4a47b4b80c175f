# One unclosed string took the good lines after it along

Script: `tests/bugs/clients/bug_stray_quote.py`. Found by an independent test of clients and loading, before this round's fixes.

**How it showed.** After `path="C:\logs\"`, up to 100,000 good lines were dropped, and the 400 listed only the first.

**Cause.** A string may hold newlines, so the end of a bad line is a guess. Any later quote with a delimiter after it was taken to close the
string, and such a quote also opens `note=" reset"` and ends `size=5"`.

**Fix.** A string that holds a newline counts only if what follows its closing quote has the shape of the rest of a line: more `name=value`
pairs, and then text with no quote and no `=`. The values need not be good, so the text inside a true string of a refused line is still
never saved as points. Only lines that have already failed the fast path, or that are being cut into requests and hold a quote, pay for the
check.

**Tests.** The script, and `a_later_lines_quote_does_not_close_a_stray_one` in `crates/line/tests/line/rules.rs`.

**A wrong first guess.** Following the rest of the line through further strings to its true end reads a body of chained strings again from
each of its lines, which is quadratic. The check stops at the next newline.

**No fix is possible** where the stray quote and a later one make one well-formed line, as with a comment that ends in a quote. Those bytes
are also a valid point whose string has line breaks, and get 204.
