# A stray `END` cut a statement short

- **Found by** an independent tester of the clients.
- **How it showed:** an `UPDATE` with `END END WHERE …` changed every row.
- **Cause:** the parser stops without an error at an `END` after a statement.
- **Fix:** a statement must use up its tokens.
- **Cost:** a stored view with such a text is refused until it is made anew.
- **Test:** `tests/bugs/reports/bug_stray_end_cuts_statement_short.py`.
