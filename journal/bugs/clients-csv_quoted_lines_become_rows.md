# The lines of a well-quoted cell were saved as rows

Script: `tests/bugs/clients/bug_csv_quoted_lines_become_rows.py`. Found by an independent test of the fixes to loading. The fix in
[clients-csv_stray_quote.md](clients-csv_stray_quote.md) caused it.

**How it showed.** A quoted log whose lines start with dates was refused, also in Windlass's own export, and its lines were saved as rows of
devices that do not exist.

**Cause.** Quotes were taken for stray ones if the first line and any later one could be rows. The first always can if the text is the last
column.

**Fix.** Good CSV is read as written unless the lines of both quotes are rows, spell their times alike, and have numbers or the same text in
some other column. The bytes have both readings, so no rule is right for all files. A true cell that ends in a row of its own file is still
read as rows, with status 1. Two stray quotes that make good CSV, in a file whose rows agree in nothing else, give one row; a new note
counts rows with a text of several lines, so that this shows. Comparing the order of the times was dropped on paper, since the lines of a
log also lie between their row and the next.

**Tests.** The script. `a_stray_quote_or_byte_costs_its_own_line_wherever_a_block_ends` still shows the other side, unchanged.
