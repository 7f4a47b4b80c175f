# Parquet's plain bytes were saved in hexadecimal

Script: `tests/bugs/clients/bug_parquet_bytes_saved_as_hex.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** `WT01` became `57543031`, with status 0.

**Cause.** Arrow's formatter printed every type that was not a number.

**Fix.** Bytes are text if they are UTF-8, and a bad row if not. A column marked as UUID keeps its hexadecimal digits. See
[clients-parquet_read_as_csv_text.md](clients-parquet_read_as_csv_text.md).

**Tests.** The script.
