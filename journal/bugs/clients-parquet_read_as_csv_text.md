# Parquet's values were read again as CSV text

Script: `tests/bugs/clients/bug_parquet_read_as_csv_text.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** `--decimal comma` made 50.012 into 50012, and empty strings became NULL.

**Cause.** A row was a list of strings, with NULL as the empty one.

**Fix.** Each cell has a `Form`: null, text, an exact number or a float. Only text is surveyed or read by the file's decimal mark. A
float is spelt from its value, so a 32-bit 50.012 is now 50.01200103759766. Times still go as ISO text, which no flag but `--zone`
bears on. A row of NULLs is counted. The file is read to its end twice.

**Tests.** The script.
