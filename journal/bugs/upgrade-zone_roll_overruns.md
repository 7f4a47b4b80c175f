# A roll went past its zone, or was not judged

Found by a second reader of the roll's code.

| How it showed | Cause | Fix |
|---|---|---|
| `--stop-after zone --skip-down` rolled a second zone if the first one's last node died before its turn | It stopped only straight after a check | The command remembers the zone of its first step |
| After the last zone it rolled the store and ended the hold | There was no next zone to differ | It stops there too |
| An upgrade counted as a roll back, and so was not judged | A dead machine's later release was taken for the fleet's | Nodes that are left out count only if no other is due |

**Cost.** None. **Tests.** One for each in `crates/roll/tests/rolls.rs`.
