# Knowing which process is which

`up` starts the processes, but `upgrade roll`, the tests and people restart them from `cluster.json`. `up` must still stop them all, and
nobody may signal a stranger that has inherited a process ID.

| Option | Problem |
|---|---|
| Trust `pid` in `cluster.json` | Stale as soon as somebody restarts a process by hand; later it names a stranger |
| Let `up` do all restarts, through a control socket | The contract is that running `argv` with `env` restarts a process |
| Search `/proc` for the command line | Breaks when a test edits a flag or the binary |
| Each process locks a pid file (chosen) | One more flag |

The kernel drops the lock however the process ends, so an ID read from a locked file is always right. The file's path travels in `env`, so a
restart by hand keeps it. It also refuses a second start of the same node, which would otherwise replace the first in the cluster.

Children get a process group of their own. Otherwise Ctrl-C reaches the store together with the nodes that are flushing to it. That would
leave orphans when `up` is killed, so they also ask the kernel to die with their parent. Linux means the parent *thread*, which is why the
harness starts everything from one thread that never ends.

## A roll that resumes without a state file

A progress file ties a roll to one machine and goes stale. Skipping nodes by version cannot resume a plain restart. But joins are numbered,
so the newest number when a roll starts divides the fleet for good into restarted and not. That one number is the whole state.

The first design resumed over the current members alone. A node that had failed to come back is not a member, so the resumed roll would
have carried on with one node fewer each time. A roll now refuses to start while the roster has an absent node.

## Bugs

- **A failed local roll left its user stuck.** Found by rolling back to 0.1.0 after the level had risen. The first node exited, as it
  should, but the next roll refused because a node was down, and nothing but its `argv` could start it. A local roll now starts what is down.
- **A node restarted on the wrong bucket joined the cluster it found there.** Found by the history checker's `wrong-bucket` fault. A running
  node knew its cluster, but a fresh process had nothing to compare with. It now keeps the ID in `--dir`, or takes `--cluster-id`.
- **`restore` refused the very bucket that it was needed for.** Nodes that exited on an emptied bucket had each left the object with which
  they test conditional puts, so the bucket was "not empty". Found by a test that plays the whole recovery in order, where the tests of the
  two halves both passed.
