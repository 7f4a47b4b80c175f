# A ticket's decimal was text at an older node

- **Found by** an independent tester of the clients.
- **How it showed:** 0.6.0 compared it as text, and gave a wrong count.
- **Cause:** its type was in a key which that release passes over.
- **Fix:** while such a node is a member, `params` has the number as that release binds it, and a new key the exact text.
- **Cost:** none.
- **Test:** `tests/bugs/reports/bug_ticket_with_decimal_is_text_at_older_node.py`.
