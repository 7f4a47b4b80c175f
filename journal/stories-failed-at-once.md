# Nine upgrade stories failed at once

On commit `522bcbe`, every `roll`, `lineage`, `stale` and `race` failed in one run of the release check's stories. Requests got 503 or 504 at ready nodes, or took just over the 5 s that they may.
None reported a lost point or a wrong answer. The four that began last passed: `judged`, `rotate` and both of `same-level`.

They are separate clusters, yet all violations lie in one half minute, but for two stories' that share a moment a minute later. The machine's load reached 115 on 32 cores: the stories ran beside several builds,
batches of bug scripts and two catch-up benchmarks, all on one disk. So the likely cause is that load, but that is inferred from the timing alone. The seeds are kept in `tools/check/failed_seeds.txt`.

Run nothing that syncs heavily beside these stories.
