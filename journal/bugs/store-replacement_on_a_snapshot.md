# A replacement on a snapshot voted beside its original

Script: `tests/bugs/store/bug_replacement_on_a_snapshot.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** A replacement started at a new address on a copy of the disk. The original woke in a partition, and both sides
acknowledged the same 20 conditional puts.

**Cause.** A process was known by its slot and generation, and the copy had both.

**Fix.** A process whose own address in `--peers` differs from the stored one drops its generation and joins as a replacement, with its data.
Its neighbours store the new generation before they answer its survey, and from then on ignore the original, which exits. They need no new
code for that. A replacement's generation rises by a random step of up to 4,096, so two that start at once nearly always differ, and the
higher one replaces the other. No test shows that last race.

**Cost.** None in format. Respelling a process's own address counts as a move. The first version let
[a replaced disk oust its replacement](store-replaced_machine_ousts_its_replacement.md).

**Not fixed.** A copy that starts under the *same* address, while the original still runs somewhere, is not told apart. A new generation at
every start would do that, but then either an old disk must exit, or a replaced machine that reboots takes its index back. Nor is a
replacement that runs 0.5.0 or earlier.

**Tests.** The script, and `a_copy_of_a_disk_at_a_new_address_replaces_its_original` in `crates/store/tests/store/membership.rs`.
