# The feed forgets one table's withheld rows while it delivers another's

- **Found by** an independent tester of the past. 0.8.0 does not have it.
- **It shows** when a table that was dropped after the first undrop is brought back between two pages of the first table's rows.
- **Cause.** Going back clears the mark of all tables, and that one is not marked again.
