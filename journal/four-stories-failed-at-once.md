# Four upgrade stories failed at once

On commit `522bcbe`, `roll` (seed 482434224), `race` (820827050) and `stale` (523534191 and 237308804) failed in one run of the release check. Writes got 503 at ready nodes, or
took just over the 5 s that they may. None reported a lost point or a wrong answer.

They are four separate clusters, and all their violations lie within the same half minute. In it the machine's load was 115 on 32 cores: eight stories ran beside several builds, six bug scripts and
two catch-up benchmarks that wrote to the same disk. The answers name the store's puts as what was slow. So the likely cause is that load, but that is inferred from the timing alone. The seeds are kept.

Run nothing that syncs heavily beside these stories.
