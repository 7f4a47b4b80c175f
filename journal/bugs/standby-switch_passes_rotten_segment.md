# A switch passed a segment that had rotted at the standby

- **Found by** a reading of the limits that the manual admitted, by a model.
- **How it showed:** the switch succeeded, and queries of that segment got 500. The old primary still had it whole.
- **Cause:** the standby went by a listing. An object was checked as it arrived, and never again.
- **Fix:** the leader rereads all that its cut names, from a random place on, and replaces what has rotted. A switch first does so at full speed for up to 20 s, and is called off if something stays rotten.
  A rotten copy of a manifest is fetched again like a lost one.
- **Cost:** about 3 MiB or 6 gets a second at a standby, and up to 20 s before a switch, in which the primary takes writes.
- **Left:** a bucket that takes longer is only as sound as at its last pass, which is four days for a terabyte. No reading can close that: a bit may rot just after it.
- **Test:** the script of this name.
