# The feed forgets withheld rows across a roll back

- **Found by** an independent tester of the past. 0.8.0 alone does not have it.
- **It shows** when a node of 0.8.0 takes a cursor past the undrop of rows that were withheld from it. Neither they nor an event ever come.
- **Cause.** The new release drops a mark whose table is back already, and neither goes back nor refuses.
