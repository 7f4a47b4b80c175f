# Parquet's page checksums were not checked

Script: `tests/bugs/clients/bug_parquet_checksum_ignored.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** A flipped bit saved 500.123 as 250.0615, with status 0.

**Cause.** The `parquet` crate was built without its feature `crc`.

**Fix.** It has it. The survey reads every page, so nothing of a damaged file is sent. Results in Parquet are still written without
checksums.

**Tests.** The script.
