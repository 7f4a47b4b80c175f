// The cluster page: traffic, nodes and the state of an upgrade.

import { Chart } from './chart.js';
import { $, html, numberCell as cell, seriesColor, swatch } from './dom.js';
import * as format from './format.js';
import * as traffic from './traffic.js';

const CHART_STEP_SECONDS = 3;
const MIN_CHART_SECONDS = 60;
const RATE_SECONDS = 10;
const MINUTE = 60;
/** Restarts that are further apart than this are not counted as one roll. */
const ROLL_PAUSE_MS = 120_000;

const charts = {
  points: new Chart($('chart-points'), { format: format.count, fromZero: true, empty: 'Measuring…' }),
  writes: new Chart($('chart-writes'), { format: format.millis, fromZero: true, empty: 'No writes yet' }),
  queries: new Chart($('chart-queries'), { format: format.millis, fromZero: true, empty: 'No queries yet' }),
};

export function show(cluster) {
  const now = traffic.now();
  showFigures(cluster, now);
  showCharts(now);
  showNodes(cluster, now);
  showUpgrade(cluster);
}

/** When no node answers, nothing is known of any. */
export function showUnknown(cluster) {
  for (const node of traffic.nodes.values()) node.reachable = false;
  showNodes({ ...cluster, nodes: cluster.nodes.map((node) => ({ ...node, state: 'unknown' })) }, traffic.now());
}

const isSeen = ({ name }) => traffic.nodes.get(name)?.reachable;

function showFigures(cluster, now) {
  const [[recent], [minute]] = [traffic.windows(now, RATE_SECONDS, 1), traffic.windows(now, MINUTE, 1)];
  const whole = traffic.windows(now, 1, RATE_SECONDS).filter(({ time }) => traffic.isComplete(time / 1000 - 1, time / 1000));
  const seen = cluster.nodes.filter(isSeen).length;
  const rate = (value) => `${seen && seen < cluster.nodes.length && Number.isFinite(value) ? '≥ ' : ''}${format.count(seen ? value : NaN)}`;
  $('figure-points').textContent = rate(whole.reduce((sum, { points }) => sum + points, 0) / whole.length);
  $('figure-write').textContent = format.millis(traffic.percentile(minute.writes, 0.99));
  $('figure-queries').textContent = rate(traffic.requests(recent.queries) / RATE_SECONDS);
  $('figure-query-note').textContent = `a second; p99 ${format.millis(traffic.percentile(minute.queries, 0.99))}`;
  $('figure-tables').textContent = format.plural(cluster.tables + (cluster.other_tables ?? 0), 'table');
  $('figure-catalog-note').textContent = `in ${format.plural(cluster.databases, 'database')}; log entry ${format.number(cluster.sequence)}`;
}

function showCharts(now) {
  const all = traffic.windows(now - (now % CHART_STEP_SECONDS), CHART_STEP_SECONDS, traffic.KEPT_SECONDS / CHART_STEP_SECONDS - 1);
  const firstBusy = all.findIndex((step) => step.writes.length || step.queries.length);
  const steps = all.slice(Math.min(firstBusy + 1, all.length - MIN_CHART_SECONDS / CHART_STEP_SECONDS));
  // Traffic began part-way through the first busy step, so its rate would mislead.
  const hasFigures = [...traffic.nodes.values()].some((node) => node.next);
  const known = (step) => hasFigures && (firstBusy < 0 || step.time > all[firstBusy].time);
  const series = (name, value) => ({ name, points: steps.map((step) => [step.time, known(step) ? value(step) : NaN]) });
  // A step that lacks some node's figures would show a dip that did not happen, so the line passes over it.
  const { name, points } = series('all nodes', (step) => step.points / CHART_STEP_SECONDS);
  const isComplete = ([time]) => traffic.isComplete(time / 1000 - CHART_STEP_SECONDS, time / 1000);
  const isInside = ([time]) => time > points.find(isComplete)?.[0] && time < points.findLast(isComplete)[0];
  charts.points.show([{ name, points: points.filter((point) => isComplete(point) || !isInside(point)).map((point) => (isComplete(point) ? point : [point[0], NaN])) }]);
  for (const kind of ['writes', 'queries']) {
    charts[kind].show([50, 99].map((rank) => series(`p${rank}`, (step) => traffic.percentile(step[kind], rank / 100))));
  }
}

const byName = (a, b) => a.name.localeCompare(b.name, 'en', { numeric: true });

const zoneOf = (node) => node.zone ?? '';

function zoneRow(zone, nodes, { cordons = [] }) {
  const working = nodes.filter((node) => node.state === 'active' && !node.off_duty).length;
  const shards = nodes.reduce((sum, node) => sum + (node.shards ?? 0), 0);
  return html('tr', { class: 'zone' }, html('th', { colspan: 9, scope: 'rowgroup' },
    `${zone ? `Zone ${zone}` : 'No zone'}: ${working} of ${format.plural(nodes.length, 'node')} at work, ${format.plural(shards, 'shard')} `,
    cordons.includes(zone) && html('span', { class: 'badge warn' }, 'cordoned')));
}

function showNodes(cluster, now) {
  const row = (node) => {
    const reports = node.url && traffic.nodes.get(node.name);
    const over = (seconds) => traffic.windows(now, seconds, 1, [reports])[0];
    const live = reports?.reachable;
    // Without the store, the catalog says only what was true.
    const doubt = traffic.hasFallenSilent(node.name) ? 'down' : cluster.stale && !live && 'unknown';
    const state = (node.state === 'active' && (doubt || node.off_duty)) || node.state;
    const tone = { active: '', draining: 'warn', cordoned: 'warn', left: 'warn' }[state] ?? 'bad';
    const role = node.name === cluster.coordinator ? 'coordinator' : node.role === 'query' && 'query node';
    // A node joins anew when its site changes its role, and a standby's nodes never join.
    const since = live ? reports.process : !cluster.standby && Date.parse(node.joined_at);
    return html('tr', {},
      html('td', { title: node.url }, node.name, role && html('span', { class: 'badge plain' }, role)),
      html('td', {}, html('span', { class: `badge ${tone}` }, state)),
      html('td', {}, node.version),
      cell(node.level),
      cell(format.number(node.shards)),
      cell(format.count(live ? over(RATE_SECONDS).points / RATE_SECONDS : NaN)),
      cell(format.millis(live ? traffic.percentile(over(MINUTE).writes, 0.99) : NaN)),
      cell(format.bytes(live ? reports.memory : NaN)),
      cell(format.duration(since ? now - since / 1000 : NaN)));
  };
  const all = [...cluster.nodes, ...cluster.absent].sort(byName);
  const zones = [...new Set(all.map(zoneOf))].sort();
  $('nodes').replaceChildren(...zones.flatMap((zone) => {
    const nodes = all.filter((node) => zoneOf(node) === zone);
    return [...(zones.some(Boolean) ? [zoneRow(zone, nodes, cluster)] : []), ...nodes.map(row)];
  }));
  const silent = cluster.nodes.filter((node) => !isSeen(node)).length;
  const { failures, refusals, refusedLines } = traffic.windows(now, MINUTE, 1)[0];
  const refused = `${format.plural(refusals, 'write')} refused${refusedLines ? ` (${format.plural(refusedLines, 'line')})` : ''}`;
  const unseen = silent ? `. This browser cannot reach ${format.plural(silent, 'node')}, whose traffic is left out` : '';
  $('nodes-note').textContent = `Last minute: ${format.plural(failures, 'failed request')}, ${refused}${unseen}`;
  $('nodes-note').classList.toggle('error', failures + refusals > 0);
}

/** The nodes that have been seen to stop and those of them that have come back, and when the last did either. */
const roll = { stopped: new Set(), back: new Set(), incarnations: new Map(), at: -Infinity };

/** Only `upgrade roll` leaves a record of itself, so this follows the members. It must see every view, on any page. */
export function follow({ nodes, absent, standby }) {
  if (performance.now() - roll.at > ROLL_PAUSE_MS) [roll.stopped, roll.back] = [new Set(), new Set()];
  // A standby's incarnations are in no order.
  const isLater = (now, before) => now !== undefined && (standby ? now !== before : now > before);
  const hasRestarted = ({ name, incarnation }) => roll.stopped.has(name) && isLater(incarnation, roll.incarnations.get(name));
  for (const node of [...nodes, ...absent].filter((each) => isAway(each) || hasRestarted(each))) {
    (isAway(node) ? roll.stopped : roll.back).add(node.name);
    roll.at = performance.now();
  }
  for (const { name, incarnation = 0 } of absent) if (!roll.incarnations.has(name)) roll.incarnations.set(name, incarnation);
  for (const { name, incarnation } of nodes) roll.incarnations.set(name, incarnation);
}

const isAway = ({ state }) => state === 'draining' || state === 'left';

/** Nothing says whether a node that stops will be started again. */
function progress({ nodes, absent, upgrade, standby }) {
  const all = [...nodes, ...absent];
  const inState = (word, wanted) => {
    const names = all.filter(({ state }) => state === wanted).map(({ name }) => name);
    return names.length && `${word}: ${names.join(', ')}.`;
  };
  const lines = [roll.back.size && `Restarted ${roll.back.size} of ${all.length}.`, inState('Stopping', 'draining'), inState('Stopped', 'left')].filter(Boolean);
  return lines.length && upgrade.outlook === 'current' ? lines : [...lines, `${standby ? 'At the primary: ' : ''}${upgrade.summary}`];
}

const PHASES = {
  rolling: ['under way', 'warn'],
  rolling_back: ['rolling back', 'warn'],
  passed: ['passed', ''],
  rejected: ['rejected', 'bad'],
  turned_back: ['turned back', 'bad'],
};

const isUnderWay = (record) => record?.phase === 'rolling';

/** What `upgrade roll` has recorded. */
function recordedRoll({ phase, summary, restarted, nodes, restarting, evidence }, title) {
  const [word, tone] = PHASES[phase] ?? [phase, 'plain'];
  const now = restarting.length ? `Restarting ${restarting.join(', ')}.` : 'Comparing the restarted nodes with the others.';
  return html('div', { id: 'roll' },
    html('h2', {}, `${title} `, html('span', { class: `badge ${tone}` }, word)),
    isUnderWay({ phase }) && html('progress', { value: restarted, max: nodes }),
    html('p', { class: 'note' }, isUnderWay({ phase }) ? `${summary} ${now}` : summary),
    evidence.map((line) => html('p', { class: 'note error' }, line)));
}

function showUpgrade(cluster) {
  const { nodes, committed_level: committed, lowered_from: former, held, upgrade } = cluster;
  const newestFirst = nodes.toSorted((a, b) => b.level - a.level || b.version.localeCompare(a.version, 'en', { numeric: true }));
  const versions = [...Map.groupBy(newestFirst, (node) => node.version)];
  const fact = (name, value) => [html('dt', {}, name), html('dd', {}, value)];
  const [pending, holds] = [upgrade.newest_level > committed && !upgrade.lowering, upgrade.holds ?? []];
  const isLowered = former > committed && held && !upgrade.lowering;
  const next = upgrade.lowering?.to_level ?? (pending && upgrade.newest_level);
  $('upgrade').replaceChildren(
    html('h2', {}, 'Upgrade'),
    html('div', { class: 'versions' }, versions.flatMap(([, members], index) =>
      members.map((node) => html('i', { title: node.name, style: { color: seriesColor(index) } })))),
    html('div', { class: 'legend' }, versions.map(([version, members], index) =>
      html('span', {}, swatch(index), `${version} on ${format.plural(members.length, 'node')}`))),
    html('dl', {},
      fact('Feature level', isLowered ? `${committed}, lowered from ${former}` : next ? `${committed} → ${next}` : committed),
      !upgrade.lowering && fact('Rises', held || holds.length ? 'on hold' : 'automatically'),
      holds.length > 0 && fact('Held by', holds.map(({ name }) => name).join(', ')),
      (pending || isLowered) && fact('Rollback', isLowered ? 'possible again' : 'still possible'),
      pending && !isLowered && fact('Unlocks', upgrade.unlocks.join(', ') || 'nothing named')),
    ...(isUnderWay(upgrade.roll) ? [] : progress(cluster)).map((line) => html('p', { class: 'note' }, line)),
    ...holds.filter(({ reason }) => reason).map(({ name, reason }) => html('p', { class: 'note' }, `Hold ${name}: ${reason}`)),
    ...(upgrade.roll ? [recordedRoll(upgrade.roll, cluster.standby ? "The primary's roll" : 'Roll')] : []),
  );
}
