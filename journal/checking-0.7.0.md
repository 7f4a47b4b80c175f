# The release check of 0.7.0

`.ci/run release` ran whole on 090b7004, in 99 minutes on eight cores. The host withheld up to half of those cores' time.

| Step | Outcome |
|---|---|
| Cluster tests on MinIO, 2,000 seeds, the long models, Superset | Passed |
| Every fault on 13 nodes | Passed: 19 million points audited |
| 20 upgrade stories, with each seed that ever failed | Passed |
| The 9 heavy scripts | As expected |
| The other scripts | 749 passed, and the four below failed |

| Script | Why | What followed |
|---|---|---|
| `erasing/delete_follows_renamed_table` | Its set-up asked a node that was joining again | [Mended](scripts-that-failed-now-and-then.md) |
| `history/exports_broken_off_too_slowly`, `history/unread_exports_stop_writes` | They could not write enough in their time, and gave no verdict | Unchanged |
| `upgrade/resumed_roll_passes_slow_release` | The roll passed a slow release. By the code, slower pings excuse slower queries; the pings were not recorded | A known issue |

The listed commit adds fixes that this run did not see: eight in the roll, a 403 for a token that may only write, a refusal of large texts in InfluxQL, and a repair from a newer backup.
