# Upgrading the root's leader after `--accept-loss` deleted new keys

Script: `tests/bugs/store/bug_upgrade_after_accept_loss_deletes_new_keys.py`. Found by an independent test of the store's second fixes, during this round.

**How it showed.** A root leader of an earlier release served by the map that the loss had left. When it was upgraded, objects that had been
acknowledged since got 404 or their old values.

**Cause.** The group that had lost a move had taken puts under the old leader. The new one took all that it had in those slices for stale.

**Fix.** That of [the same mistake after an earlier loss](store-second_accept_loss_prefers_forgotten_keys.md): keys that are newer than all
the holder's are copied, and the later value stays.

**Tests.** The script.
