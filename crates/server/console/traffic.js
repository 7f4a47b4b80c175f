// The last minutes of every node's traffic, fetched from each node and added up here.

import { get } from './api.js';

export const KEPT_SECONDS = 300;
const BUCKETS_PER_DOUBLING = 4;
const TIMEOUT_MS = 1500;

/** By node name: `{seconds, next, memory, reachable, process, gap}`. A restarted node's earlier seconds stay. */
export const nodes = new Map();

/** Stretches of seconds, `{from, to}`, for which some node's figures have gone with its process or are yet to come. */
let gaps;

export const isComplete = (from, to) => !gaps.some((gap) => gap.from < to && from <= gap.to);

/** Whether a node has answered this browser, and no longer does. */
export const hasFallenSilent = (name) => Boolean(nodes.get(name)?.gap);

export async function refresh(members) {
  gaps ??= [{ from: 0, to: Math.max(...members.map((node) => Date.parse(node.joined_at) / 1000)) }];
  for (const [name, node] of nodes) node.reachable &&= members.some((member) => member.name === name);
  await Promise.all(members.map(refreshNode));
  const end = now();
  for (const { name } of members) if (hasFallenSilent(name)) nodes.get(name).gap.to = end;
  for (const [name, node] of nodes) if (node.next && !members.some((member) => member.name === name)) openGap(node);
  gaps = gaps.filter((gap) => gap.to >= end - KEPT_SECONDS);
}

function openGap(node) {
  if (!node.gap) gaps.push(node.gap = { from: node.next, to: Math.max(now(), node.next) });
}

async function refreshNode(member) {
  if (!nodes.has(member.name)) nodes.set(member.name, { seconds: [], next: 0 });
  const node = nodes.get(member.name);
  const answer = await get('api/traffic', { since: node.next }, TIMEOUT_MS, member).catch(() => undefined);
  node.reachable = Boolean(answer);
  const process = answer?.started;
  if (node.next && (!answer || process !== node.process)) openGap(node);
  if (!answer) return;
  // The same process has kept the seconds that were missed.
  if (process === node.process) gaps = gaps.filter((gap) => gap !== node.gap);
  node.seconds = [...node.seconds.filter(({ second }) => second >= answer.now - KEPT_SECONDS), ...answer.seconds];
  Object.assign(node, { next: answer.now, memory: answer.resident_bytes, process, gap: undefined });
}

/** The end of the seconds that every node that answers has reported. */
export function now() {
  const reporting = [...nodes.values()].filter((node) => node.reachable).map((node) => node.next);
  const newest = Math.max(...reporting);
  // A node whose clock is behind must not hold the charts back.
  return reporting.length ? Math.min(...reporting.filter((next) => next >= newest - 2)) : Math.floor(Date.now() / 1000);
}

/** Totals over `count` windows of `width` seconds, the last of which ends at `end`. */
export function windows(end, width, count, sources = nodes.values()) {
  const start = end - width * count;
  const totals = Array.from({ length: count }, (_, index) =>
    ({ time: (start + (index + 1) * width) * 1000, points: 0, failures: 0, refusals: 0, refusedLines: 0, writes: [], queries: [] }));
  for (const second of [...sources].flatMap((node) => node.seconds)) {
    const total = totals[Math.floor((second.second - start) / width)];
    if (!total) continue;
    total.points += second.points;
    total.failures += second.failures;
    total.refusals += second.refused_writes ?? 0;
    total.refusedLines += second.refused_lines ?? 0;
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
