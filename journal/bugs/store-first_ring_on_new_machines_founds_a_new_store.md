# A first ring on new machines founds a new store beside the second

Script: `tests/bugs/store/bug_first_ring_on_new_machines_founds_a_new_store.py`. Found by an independent test of the store. It stayed open in 0.8.1, for the reason below, and [0.9.0 fixes it](#the-fix).

The first three processes of a grown store start on new machines or in new containers, on empty folders, with a `--peers` that names only themselves, while the others are silent. They found a
new store, and give other S3 clients 404 and 200. Database nodes refuse it by its ID.

**What was fixed.** They did so even while the others ran and could reach them: the script without its pause showed it. Founding took less time than the 200 ms between
greetings. An empty process now listens for 0.6 s first, which each first start of a replicated store costs. A test that rested on the others being quick would fail on a
busy machine, so `a_store_is_not_founded_before_another_ring_could_have_greeted_it` checks the wait itself.

A machine that has run the process [now remembers the growth](../bugs/store-first_ring_founds_a_new_store.md), which covers volumes that are not mounted and [a wrong `--dir`](../bugs/store-first_ring_with_a_wrong_dir_founds_a_new_store.md).
A store that was founded by mistake [stops once the others greet it](../bugs/store-store_founded_by_mistake_serves_beside_the_older.md), so the wrong answers last only as long as their silence.
Under the Kubernetes manifests every pod that is made after a growth has the `+`, so an explicit first start would add nothing there.

## No fix exists for a silent ring

The documents promise two things, and deployments rest on both.

1. **The first start.** Three processes with the same `--peers`, on empty folders, become ready with no further order.
2. **Growth.** A ring is added with no restart of the first, whose flags therefore do not change.

Take a first start F. By 1 it acknowledges a put, and answers a get with 404, at some time T. Now take a store that was started with the same flags and secrets, and grown by 2. Its first ring starts on empty folders, and
every packet from the second ring is held up until after T. Call that G. A process acts only on its flags, its folder, its clock, its random numbers and the messages that it gets. Up to T all of these can be
the same in G as in F: the flags by 2, the folders since they are empty, and the messages since the three hear only each other. So in G they give the same 200 and 404, and those are wrong.

The second ring cannot prevent it, being silent, and the first cannot ask, since it has no address to ask at. A note outside `--dir` is a further input, but a new container or machine lacks it just as it lacks the volume.
So any fix gives up 1 or 2, or assumes that a running ring is heard within a fixed time. The store does the last, with 0.6 s.

| Considered, and not built | Why |
|---|---|
| Listening for over a second before founding | It passes the script, whose pause is 1 s, and slows every first start. The bug stays. |
| Answering 503 for a missing key until the store has had a put | It would pass the script, which only gets. But a put is acknowledged as wrongly as before, and every client that reads before it writes, as a database node does, would wait for ever on a new store. |
| Going by the memos that the earlier processes left in `/dev/shm` | It would pass the script, whose new machines are new folders. A real new machine has none. |
| Taking in a ring only once the first ring's `--peers` names it | It gives up 2, and does nothing for stores that have grown already. |

**Built, and left out:** an explicit first start. The script then holds, with 503 for the key, if its rig gives the flag at each first start. With the rig as it is,
which starts a store as the documents say, no process gets ready. Every existing provisioning script would fail alike, which a patch release must not cause. It is the fix to take in a release that may change the first start.

An operator closes it by adding the `+` to the first ring's `--peers`, as `docs/store.md` says.

## The fix

0.9.0 gives up the first of the two promises. Empty processes begin a store only if process 0 has `--found`, and `/ready` says so. If any process has a roster or a group's files, the store exists and needs no flag.

- `windlass up` gives the flag when none of its store's folders has a roster. It sees every folder, so it cannot be wrong. The flag goes to that start alone, and not into `cluster.json`.
- A lone process needs none. No other process can hold its store, and requiring it would break the smallest set-ups for little.
- The files in `/var/tmp` and `/dev/shm` by which a machine remembered a growth are deleted, with their `unsafe` call: they guarded only the case that now waits anyway.
- The wait of 0.6 s and the stop beside an older store's rings stay, for an operator who gives the flag by mistake.

| Considered for Kubernetes and systemd | Why not |
|---|---|
| An order over S3, such as `windlass stores found` | A second mechanism, and the front would have to answer before a store exists |
| Refusing to start with the flag once the store exists | It would force the flag out of lasting settings, but a pod that restarts during the installation would crash until the operator acts. It warns instead |

Both read the variable from a source that is optional and that the installation removes: a ConfigMap, or a file in `/run`.

**Cost.** One more step for each new store. **Tests.** The script, `a_first_ring_without_its_disks_founds_a_store_only_when_it_is_told_to`, and `tests/deploy`.
