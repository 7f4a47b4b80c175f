# A switch passed an entry of the catalog that had rotted at the standby

- **Found by** the tester of the standby, a model. 0.8.1 has it too.
- **How it showed:** the primary handed over, and the new one's nodes exited with "the catalog is damaged". No site took writes.
- **Cause:** [the rereading](standby-switch_passes_rotten_segment.md) covered what a cut names, and entries were only listed. Running nodes have them in memory.
- **Fix:** it also reads the entries after the standby's checkpoint, and a switch reads those first. A rotten one is fetched like a lost one, and checked against the next one's hash.
- **Cost:** a get for each such entry in each pass, at the same pace.
- **Left:** the entries before the checkpoint, which only backups and `verify` read, and the checkpoint's own packs. A promotion does not reread.
- **Test:** the script of this name.
