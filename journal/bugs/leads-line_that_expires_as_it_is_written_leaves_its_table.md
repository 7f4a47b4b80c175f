# Line that expires as it is written leaves its table

- **Found by** an independent tester of 0.9.0.
- **How it showed:** a line that passes its retention period while it is written gets 400, and leaves its new table behind.
- **Cause:** a home took the line by the cluster's time and made its table. Whoever parsed it next read a later time.
- **Fix:** a line is refused for its age only if the request's own clock rules it out too, and a home makes columns only for lines that this clock lets pass. It gives any other text back, and the receiver judges it once.
- **Rejected:** naming the lines that have asked in the home's remark. That needs a new message, and a home can fail without sending it.
- **Cost:** a body with such a line is parsed twice.
- **Tests:** `tests/bugs/leads/bug_line_that_expires_as_it_is_written_leaves_its_table.py`.
