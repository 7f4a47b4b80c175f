# A switch passes a segment that has rotted at the standby

- **Found by** a reading of the limits that the manual admitted. 0.8.0 has it too.
- **It shows** so: a bit of a segment changes in the standby's bucket. The switch succeeds, and queries of that segment get 500 with its name. The old primary's bucket still has it whole.
- **Cause.** `restock_rows` in crates/standby/src/mirror/stock.rs goes by a listing. An object is checked as it arrives, and never again.
- **No fix was built.** To read the whole bucket before a switch would take hours, and an order lapses after two minutes. It takes a slow, steady reading of the standby's bucket, or a `verify` that goes by a cut.
