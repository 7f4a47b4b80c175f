# INT96 times outside 1677 to 2262 wrapped around

Script: `tests/bugs/clients/bug_parquet_int96_wraps.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** 9999-12-31 was saved as 1816-03-29, with status 0.

**Cause.** Arrow reads them as nanoseconds, with wrapping arithmetic.

**Fix.** Such columns are read a second time as seconds, which gives the true time. Reading them only as microseconds would have lost
digits of good ones. See [clients-parquet_read_as_csv_text.md](clients-parquet_read_as_csv_text.md).

**Tests.** The script.
