# A full primary could not be switched from

- **Found by** an independent tester, a model.
- **How it showed:** one refused slot stopped all cuts, with no `problem` shown, and `switch` was refused. So it is on 0.8.0.
- **Cause:** the writer puts that slot again without end, and a cut waits for it.
- **Fix:** the primary says that it is full, and a switch then has it yield at once. The writer of a closed site puts a seal in place of a slot that the store refuses for room.
- **Rejected, without being built:** sealing at every such refusal. Each would take an entry from the room that the store keeps for drops.
- **Cost:** a timer for each put of a slot. The full site becomes a standby only once it has room.
- **Test:** `tests/bugs/standby/bug_full_primary_cannot_be_switched_from.py`.
