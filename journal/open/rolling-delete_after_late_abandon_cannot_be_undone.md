# A delete just after a late abandonment loses the undo that it offered

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** when a lowering is abandoned after it has deleted the past, and a delete follows within a second. It offers a day, and `undelete` gets 404.
- **Cause.** The first cut sets a horizon, and `janitor::begin` then finds no marks and moves that past the delete.
