# A file of assets with a trailing delimiter was refused

Script: `tests/bugs/reports/bug_asset_file_with_trailing_delimiter_is_refused.py`. Found by an independent tester of loaders, exports and reports, as a lead.

**How it showed.** "A column name takes 1 to 1024 bytes, not 0".

**Cause.** Each row had to have a cell for each cell of the header.

**Fix.** Empty cells past the last name are dropped if the header has them. One row with a cell too many is still refused.

**Tests.** The script.
