# A report's title block was taken for its table

Script: `tests/bugs/clients/bug_csv_title_block_taken_for_header.py`. Found by an independent test of the fixes to loading. The fix in
[clients-csv_later_line_taken_for_header.md](clients-csv_later_line_taken_for_header.md) caused it.

**How it showed.** Under `Date,Operator` and one line, every row of the true table was refused, and the block was saved as a reading.

**Cause.** The header with the earliest row always won.

**Fix.** A block is a title if it has one row, which is text or is followed by a gap, and a wider table with more rows and none of its other
names comes below. Letting the header with the most rows win was dropped on paper: it passes over the first rows of a logger that gains a
sensor, with status 0. A block with several dated rows still counts as the first table, with status 1.

**Tests.** The script.
