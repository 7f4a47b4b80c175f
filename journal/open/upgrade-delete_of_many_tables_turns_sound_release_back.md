# A delete over many tables turns a sound release back

- **Found by** an independent tester of the store and of rolls. It came when deletes were first read from the audit trail alone.
- **It shows** if one InfluxQL `DELETE` during a roll covers tables whose names add up to over 256 bytes, and the roll asks about one of the later ones.
- **Cause.** The audit trail cuts its list of tables, so `last_erasure` misses the delete. The feed, which shows it, is no longer asked.
