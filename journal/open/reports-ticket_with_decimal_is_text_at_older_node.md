# A decimal in a ticket is text at a node of 0.6.0

Script: `tests/bugs/reports/bug_ticket_with_decimal_is_text_at_older_node.py`. Found by a tester of the clients, by fetching tickets across releases.

A count was 2 where each release gives 10 by itself, and arithmetic was refused. Whole and long decimals travel as strings, with their types in a key that 0.6.0 passes over.
