# A stray `END` cuts a statement short

Script: `tests/bugs/reports/bug_stray_end_cuts_statement_short.py`. Found by a tester of the clients, by sending statements with slips.

An `UPDATE` with `END END WHERE …` changed every row. The parser stops without an error at an `END` after a statement, and nothing checks for further tokens.
