# What the fixes in 0.6.0 cost

At saturation a cluster takes 9% fewer points per CPU-second. Its median rate is 3% lower, within overlapping ranges, and a lone write takes 1.5 ms where it took 1.2.
On the Brightwater mix, the medians of cores and of write p50 and p99 are 5% to 9% higher, but the ranges overlap. So do those of every query figure.

These figures are for **all the fixes together**, a span of 100 commits. They include [the tracking of late writes](bugs/known-write_after_its_504.md), the line protocol
parser's checks, the bundled store's conditional puts and the rewrites of SQL plans. No fix was measured alone.

## Method

| | |
|---|---|
| Before | `16d2eca`, of version 0.5.0 |
| After | `9eff48f`. Later fixes are not measured, among them [that for overwrites over a broken link](bugs/history-broken_link_refuses_overwrites.md), which adds work for each contested row |
| Machine | An otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, on a shared host. The load tool ran on it too |
| Build | Release, without profile-guided optimisation. The load tool's source is the same in both |
| Runs | Four of each commit, in turn, of about 45 s. None was left out |

In a checkout of each commit, build once, then run the other two commands. Each starts and stops its own cluster.

```sh
RUSTC_WRAPPER= cargo build --release --workspace --locked --bins
target/release/windlass-load peers --nodes 3 --tables 10 --shrink-pause 0s --seed 1
target/release/windlass-load run --scale 1 --duration 15s --warm-up 8s --history-interval 180m --audit-every 0 --seed 1
```

## At saturation

`peers`, on 3 nodes. The queries run afterwards, one at a time.

| | Before, runs 1 to 4 | After, runs 1 to 4 | Medians | Change |
|---|---|---|---|---|
| Million points a second | 53.36, 55.24, 53.80, 53.67 | 51.80, 51.65, 55.30, 52.33 | 53.7 → 52.1 | -3% |
| Million points per CPU-second, to the last acknowledgement | 9.207, 9.114, 8.768, 8.895 | 7.916, 8.736, 8.449, 7.973 | 9.00 → 8.21 | -9% |
| The same, flushed and compacted | 8.169, 7.989, 7.869, 8.011 | 7.153, 7.759, 7.626, 7.173 | 8.00 → 7.40 | -8% |
| A lone writer's p50, ms | 1.047, 1.231, 1.279, 1.175 | 1.463, 1.535, 1.279, 1.535 | 1.20 → 1.50 | +25% |
| Query p50, ms: latest reading of a device | 0.959, 1.327, 1.231, 1.255 | 1.191, 1.015, 1.343, 1.199 | 1.24 → 1.20 | -4% |
| One field of one device | 0.603, 0.871, 0.731, 0.755 | 0.851, 0.787, 0.967, 0.719 | 0.74 → 0.82 | +10% |
| Average per minute, one table | 2.039, 2.959, 2.543, 2.607 | 2.751, 2.815, 2.463, 3.071 | 2.58 → 2.78 | +8% |
| Average per minute, all tables | 5.375, 6.431, 5.951, 6.367 | 6.783, 6.111, 5.791, 6.015 | 6.16 → 6.06 | -2% |

Points per CPU-second is the only figure whose ranges are apart: every run after the fixes is worse than every run before. The lone writer's ranges just touch.

## The Brightwater mix

`run`, on 6 nodes. Every run took the 3.03 million points a second that were offered, with no wrong answer or failed request. The closing audit was off.

| | Before, runs 1 to 4 | After, runs 1 to 4 | Medians | Change |
|---|---|---|---|---|
| Cores | 1.72, 1.95, 2.01, 1.81 | 2.18, 1.91, 1.94, 2.14 | 1.88 → 2.04 | +9% |
| Acknowledgement p50, ms | 5.8, 6.2, 6.4, 6.0 | 6.7, 6.1, 6.2, 6.7 | 6.10 → 6.45 | +6% |
| Its p99 | 13.4, 13.5, 14.0, 12.8 | 14.5, 13.8, 13.5, 14.4 | 13.45 → 14.10 | +5% |
| Its slowest | 34.8, 38.7, 27.6, 109.1 | 39.7, 38.4, 35.8, 26.1 | 36.75 → 37.10 | +1% |
| With new schema, p50 | 10.3, 11.6, 12.1, 11.1 | 12.5, 11.1, 11.6, 12.3 | 11.35 → 11.95 | +5% |
| With new schema, p99 | 27.9, 30.8, 30.3, 34.0 | 36.4, 31.0, 33.3, 31.6 | 30.55 → 32.45 | +6% |
| Device query p99, ms | 5.79, 6.01, 6.30, 6.08 | 6.88, 5.98, 6.08, 6.53 | 6.04 → 6.30 | +4% |
| Site query p99 | 6.3, 6.2, 5.9, 6.0 | 7.4, 5.5, 5.8, 6.0 | 6.10 → 5.90 | -3% |
| Table-wide query p50 | 2.9, 3.6, 3.4, 3.3 | 4.0, 3.4, 3.4, 3.7 | 3.35 → 3.55 | +6% |
| Table-wide query p99 | 9.7, 10.5, 9.8, 12.5 | 13.1, 11.2, 10.8, 13.5 | 10.15 → 12.15 | +20% |
| A node's peak memory, MiB | 554, 645, 559, 569 | 619, 618, 597, 598 | 564 → 608 | +8% |

Every run of both commits **misses** the gate of 5 ms for a device query's p99, so `run` exits with 1. The gate of 30 ms for writes with new schema
is missed in three runs before and all four after.

## Limits

- Four short runs cannot tell a few percent from noise. The cores of one commit vary by a sixth.
- The machine's CPUs waited for the host's for 3.5 s in all in the first run after, and 2.3 s in the second run before. In the others they waited under 1 s.
- Neither load sets out to overwrite points, so the cost of racing overwrites is not measured.
