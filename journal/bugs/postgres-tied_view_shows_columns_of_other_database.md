# A tied view showed the columns of another database

Script: `tests/bugs/postgres/bug_tied_view_shows_columns_of_other_database.py`. Found by an independent tester of the clients.

**How it showed.** `information_schema.views` had their names.

**Cause.** An unreleased fix writes them into the stored text.

**Fix.** A text with such a list is NULL for a reader who lacks a grant that the view needs.

**Cost.** Such views are planned when a scoped token lists them.
