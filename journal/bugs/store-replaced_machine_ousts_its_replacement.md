# A replaced machine ousted its replacement

Script: `tests/bugs/store/bug_replaced_machine_ousts_its_replacement.py`. Found by an independent test of the store's fixes. It was a regression of
[the fix for replacements on a snapshot](store-replacement_on_a_snapshot.md), and was never released.

**How it showed.** The old machine booted with the updated `--peers`. Its replacement exited for good, and nobody listened at the announced address.

**Cause.** A disk whose address had changed forgot its generation, and took one above whatever the others knew.

**Fix.** It remembers its generation until it has joined, and exits if anybody knows a later one, as it would at its old address. The roster
on its disk keeps the old generation and address until then. Otherwise a restart in between would have made it look like an empty disk.

**A sibling,** which the same test reported without a script. When a ring of six moved to new addresses with one machine dead, `catalog/` got 503
though the root group was whole. Each moved process waited for all its neighbours before it joined. It now waits for any one whole group. That is
enough to hear of a replacement, and each of its other groups still needs both other replicas before this one votes.

**Cost.** A snapshot from before its process last moved or was replaced needs its `roster*` deleted, as in 0.5.0. The error says so.

**Tests.** The script, and in `crates/store/tests/store/membership.rs` the end of `a_copy_of_a_disk_at_a_new_address_replaces_its_original`, and
`a_store_that_moves_without_one_process_serves_the_groups_that_are_whole`.
