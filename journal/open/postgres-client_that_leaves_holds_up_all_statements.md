# A client that leaves holds up all changing statements

- **Found by** an independent tester of PostgreSQL's port, before the release of 0.8.1. 0.8.0 does not have it.
- **How it showed:** after one tenant left during an `UPDATE`, the `INSERT` of another took 1.5 s.
- **Cause:** a dropped `Log::order` leaves its announcement standing, and `Door::before_change` waits for those of every database.
