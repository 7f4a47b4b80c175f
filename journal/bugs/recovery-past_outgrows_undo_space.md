# With the default `--undo-window`, the past grows past `--undo-space` unchecked for half an hour at a time

- **Found by** an independent tester of the operator's tools. It shows always. 0.8.0 has it too.
- **It shows** so: 60 MB are written under `--undo-space 10MiB`, and flushed. In the control the window is a minute, so that passes are frequent.
- **Cause.** Only `whole_pass` in crates/shard/src/past/janitor.rs compares the past with that bound. It runs once in a sixteenth of the window, up to 30 minutes, and `may_lack_room` brings it forward only for the bundled store's room.
- **Fix.** With that option, the coordinator counts the past every 10 s while the catalog grows, and once more afterwards.
- **Cost.** Those listings, which take at most a twentieth of its janitor's time. Without the option nothing changes.
- **Test.** `tests/bugs/recovery/bug_past_outgrows_undo_space.py`.
