# Another column made a fraction thousands

Script: `tests/bugs/reports/bug_other_column_makes_fraction_thousands.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** 50.012 Hz was saved as 50012.

**Cause.** Under semicolons, a decimal comma in any column settled that points part thousands.

**Fix.** Only a column's own cells settle that. A file whose column has nothing but numbers like `1.250` now needs `--decimal`.

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do`.
