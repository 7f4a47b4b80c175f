# The feed tells of a final delete under a name that another table had

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** after `table undrop --as`. A consumer that is behind gets `delete` and `drop_fields` for the new name, from before the undrop. If another table had that name then, a mirror erases that one's rows.
- **Cause.** A final delete is repeated in dropped namesakes, and each repeat is an event. `TableSchema::before` does not take a table's undrop back, so the event has the later name.
