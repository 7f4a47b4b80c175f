# A promotion dropped a database whose rows `INTO` had moved

- **Found by** the tester of the standby, a model, before the release. 0.8.1 does not have it.
- **How it showed:** a database was renamed in InfluxDB's way, by `SELECT … INTO` and a final drop, while the standby was full. The promoted site had the rows under neither name.
- **Cause:** a promotion now carries out final drops, unless a restore's record or an `INSERT`'s deed tells of a move. `INTO` leaves neither.
- **Fix:** once its rows are saved, `INTO` commits the note `COPIED` for each database that it read, if the cluster has a standby. A deed would have filled the audit trail with each run of a periodic statement.
  Below 0.9.0's level the primary may not write it, so a full standby there frees nothing beside a new database, as in 0.8.1.
- **Cost:** one commit for each such statement, with a standby only. If that fails, the statement gets 504.
- **Left:** rows that a client reads and writes back leave no sign. [A later fix](standby-promotion_drops_source_of_clients_copy.md) covers those.
- **Test:** the script of this name.
