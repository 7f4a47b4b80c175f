# Tied view shows columns of other database

Script: `tests/bugs/postgres/bug_tied_view_shows_columns_of_other_database.py`. Found by an independent tester of clients.

**How it shows.** `information_schema.views` shows a token the names of columns in a database that it may not read, though the view's author wrote only `*`.

**Cause.** `tied` (crates/sql/src/general/ties.rs) writes that table's columns into the stored text, which any reader of the view's database sees.
