# Outdated --peers kept the store down after a power cut

Script: `tests/bugs/store/bug_outdated_peers_after_two_replacements.py`. Found by an independent test of the blob store, before this round's fixes.

After two replacements at new addresses, each replacement waited for the other's dead address. At a start the flag overwrote the stored
addresses. Where the two differ, they are now tried in turn until that process has said where it is. This can cost one failed greeting.

Always falling back would have been dangerous: a copy of a whole store, started at new addresses, would reach the original and take over its
indexes. So a process whose own address has changed uses its flag alone. The tests are the script, and
`a_copy_of_a_whole_store_runs_at_new_addresses_and_leaves_the_original_alone` in `crates/store/tests/store/membership.rs`.
