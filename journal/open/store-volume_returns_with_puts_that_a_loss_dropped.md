# A volume returns with a put that an accepted loss has dropped

- **Found by** an independent tester of the store. Under 0.8.0 the volume exits.
- **It shows** if a put's record is damaged in all three folders in use, the loss is accepted, and a volume that has the put is mounted again. The key then has one value or the other, depending on who leads.
- **Cause.** `state_despite_gaps` keeps the IDs of the entries that it leaves out, so `is_merely_old` and Raft take two different states for the same.
