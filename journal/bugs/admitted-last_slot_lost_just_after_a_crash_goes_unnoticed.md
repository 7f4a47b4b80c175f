# A slot that was lost just after a crash went unnoticed

- **Found by** an independent tester of what the documents admitted.
- **How it showed:** queries answered 200 without an acknowledged row, and `verify` passed.
- **Cause:** a landmark names a stream's last slot only every 0.75 s.
- **Fix:** until then the writer keeps a [spare](../spare-slots.md) in its folder, and puts it again at its next start. The row is then not only missed, but back.
- **Cost:** a copy of each slot into the kernel's cache, beside its put. Nothing is synced.
- **Tests:** `tests/bugs/admitted/bug_last_slot_lost_just_after_a_crash_goes_unnoticed.py`, `a_spare_is_put_back_only_if_it_is_whole_and_its_generation_needs_it`, and the test in `src/serve/spares.rs`.
