// A standby's list of nodes calls each that is away "down". Only the node itself can say that it was told to stop.

import { get } from './api.js';

const TIMEOUT_MS = 1500;

/** By name: `{url, incarnation, hasDrained}`, of each node that this page has seen at work. */
const seen = new Map();

async function asItSays(node) {
  const known = seen.get(node.name);
  const answer = known && await get('api/traffic', { since: Number.MAX_SAFE_INTEGER }, TIMEOUT_MS, known).catch(() => undefined);
  if (answer) known.hasDrained = answer.draining;
  return known?.hasDrained ? { ...node, state: answer ? 'draining' : 'left' } : node;
}

/** Gives a standby's nodes the states that they would have at a primary. */
export async function withStops(cluster) {
  if (!cluster.standby) return cluster;
  for (const { name, url, incarnation } of cluster.nodes) if (seen.get(name)?.incarnation !== incarnation) seen.set(name, { url, incarnation });
  const [nodes, absent] = await Promise.all([cluster.nodes, cluster.absent].map((some) => Promise.all(some.map(asItSays))));
  return { ...cluster, nodes, absent };
}
