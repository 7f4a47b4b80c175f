# A file of assets saved other dates

Script: `tests/bugs/reports/bug_asset_file_saves_other_dates.py`. Found by an independent tester of loaders, exports and reports, as a lead.

**How it showed.** Such dates were saved, and `0001-01-01` was refused.

**Cause.** The years 50 to 68 were this century's. An instant got its date in UTC. No year was below 1000.

**Fix.** Those years of two digits are refused. A date is the one that is written, and four digits are any year.

**Tests.** The script.
