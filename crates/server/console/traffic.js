// The last minutes of every node's traffic, fetched from each node and added up here.

import { get } from './api.js';

export const KEPT_SECONDS = 300;
const BUCKETS_PER_DOUBLING = 4;
const TIMEOUT_MS = 1500;

/** By node name: `{seconds, next, memory, reachable}`. A restarted node's earlier seconds stay. */
export const nodes = new Map();

/** A node's figures start afresh with its process, so totals before this time may lack some. */
export let completeSince;

export async function refresh(members) {
  completeSince ??= Math.max(...members.map((node) => Date.parse(node.joined_at)));
  await Promise.all(members.map(async ({ name, url }) => {
    if (!nodes.has(name)) nodes.set(name, { seconds: [], next: 0 });
    const node = nodes.get(name);
    const answer = await get(`${url}/api/traffic`, { since: node.next }, TIMEOUT_MS).catch(() => undefined);
    node.reachable = Boolean(answer);
    if (!answer) return;
    node.seconds = [...node.seconds.filter(({ second }) => second >= answer.now - KEPT_SECONDS), ...answer.seconds];
    Object.assign(node, { next: answer.now, memory: answer.resident_bytes });
  }));
}

/** The end of the seconds that every node that answers has reported. */
export function now() {
  const reporting = [...nodes.values()].filter((node) => node.reachable).map((node) => node.next);
  const newest = Math.max(...reporting);
  // A member that has left keeps its last report, and must not hold the charts back.
  return reporting.length ? Math.min(...reporting.filter((next) => next >= newest - 2)) : Math.floor(Date.now() / 1000);
}

/** Totals over `count` windows of `width` seconds, the last of which ends at `end`. */
export function windows(end, width, count, sources = nodes.values()) {
  const start = end - width * count;
  const totals = Array.from({ length: count }, (_, index) =>
    ({ time: (start + (index + 1) * width) * 1000, points: 0, failures: 0, writes: [], queries: [] }));
  for (const second of [...sources].flatMap((node) => node.seconds)) {
    const total = totals[Math.floor((second.second - start) / width)];
    if (!total) continue;
    total.points += second.points;
    total.failures += second.failures;
    for (const kind of ['writes', 'queries']) {
      for (const [bucket, requests] of Object.entries(second[kind])) total[kind][bucket] = (total[kind][bucket] ?? 0) + requests;
    }
  }
  return totals;
}

export const requests = (histogram) => histogram.reduce((sum, count) => sum + count, 0);

/** In milliseconds, or NaN if there were no requests. */
export function percentile(histogram, share) {
  let below = requests(histogram) * share;
  const bucket = histogram.findIndex((count = 0) => count && (below -= count) <= 0);
  return bucket < 0 ? NaN : 2 ** (bucket / BUCKETS_PER_DOUBLING) / 1000;
}
