// The cluster page: traffic, nodes and the state of an upgrade.

import { Chart } from './chart.js';
import { $, html, seriesColor, swatch } from './dom.js';
import * as format from './format.js';
import * as traffic from './traffic.js';

const CHART_STEP_SECONDS = 3;
const MIN_CHART_SECONDS = 60;
const RATE_SECONDS = 10;
const MINUTE = 60;

const charts = {
  points: new Chart($('chart-points'), { format: format.count, fromZero: true, empty: 'Measuring…' }),
  writes: new Chart($('chart-writes'), { format: format.millis, fromZero: true, empty: 'No writes yet' }),
  queries: new Chart($('chart-queries'), { format: format.millis, fromZero: true, empty: 'No queries yet' }),
};

export async function show(cluster) {
  await traffic.refresh(cluster.nodes);
  const now = traffic.now();
  showFigures(cluster, now);
  showCharts(now);
  showNodes(cluster, now);
  showUpgrade(cluster);
}

function showFigures(cluster, now) {
  const [[recent], [minute]] = [traffic.windows(now, RATE_SECONDS, 1), traffic.windows(now, MINUTE, 1)];
  $('figure-points').textContent = format.count(recent.points / RATE_SECONDS);
  $('figure-write').textContent = format.millis(traffic.percentile(minute.writes, 0.99));
  $('figure-queries').textContent = format.count(traffic.requests(recent.queries) / RATE_SECONDS);
  $('figure-query-note').textContent = `a second; p99 ${format.millis(traffic.percentile(minute.queries, 0.99))}`;
  $('figure-tables').textContent = format.plural(cluster.tables, 'table');
  $('figure-catalog-note').textContent = `in ${format.plural(cluster.databases, 'database')}; log entry ${format.number(cluster.sequence)}`;
}

function showCharts(now) {
  const all = traffic.windows(now - (now % CHART_STEP_SECONDS), CHART_STEP_SECONDS, traffic.KEPT_SECONDS / CHART_STEP_SECONDS - 1);
  const firstBusy = all.findIndex((step) => step.writes.length || step.queries.length);
  const steps = all.slice(Math.min(firstBusy + 1, all.length - MIN_CHART_SECONDS / CHART_STEP_SECONDS));
  // Traffic began part-way through the first busy step, so its rate would mislead.
  const known = (step) => firstBusy < 0 || step.time > all[firstBusy].time;
  const series = (name, value) => ({ name, points: steps.map((step) => [step.time, known(step) ? value(step) : NaN]) });
  const complete = (step) => step.time - CHART_STEP_SECONDS * 1000 > traffic.completeSince;
  const rate = (name, wanted) => series(name, (step) => (complete(step) === wanted ? step.points / CHART_STEP_SECONDS : NaN));
  const partial = rate('without nodes that restarted since', false);
  charts.points.show([rate('all nodes', true), ...(partial.points.some(([, value]) => value > 0) ? [partial] : [])]);
  for (const kind of ['writes', 'queries']) {
    charts[kind].show([50, 99].map((rank) => series(`p${rank}`, (step) => traffic.percentile(step[kind], rank / 100))));
  }
}

const byName = (a, b) => a.name.localeCompare(b.name, 'en', { numeric: true });

function showNodes(cluster, now) {
  const cell = (text) => html('td', { class: 'number' }, text);
  const row = (node) => {
    const reports = node.url && traffic.nodes.get(node.name);
    const over = (seconds) => traffic.windows(now, seconds, 1, [reports])[0];
    const live = reports?.reachable;
    const tone = { active: '', draining: 'warn' }[node.state] ?? 'bad';
    return html('tr', {},
      html('td', { title: node.url }, node.name, node.name === cluster.coordinator && html('span', { class: 'badge plain' }, 'coordinator')),
      html('td', {}, html('span', { class: `badge ${tone}` }, node.state)),
      html('td', {}, node.version),
      cell(node.level),
      cell(format.number(node.shards)),
      cell(format.count(live ? over(RATE_SECONDS).points / RATE_SECONDS : NaN)),
      cell(format.millis(live ? traffic.percentile(over(MINUTE).writes, 0.99) : NaN)),
      cell(format.bytes(live ? reports.memory : NaN)),
      cell(format.duration(now - Date.parse(node.joined_at) / 1000)));
  };
  $('nodes').replaceChildren(...[...cluster.nodes, ...cluster.absent].sort(byName).map(row));
  const silent = cluster.nodes.filter((node) => !traffic.nodes.get(node.name).reachable).length;
  const { failures } = traffic.windows(now, MINUTE, 1)[0];
  $('nodes-note').textContent = silent
    ? `This browser cannot reach ${format.plural(silent, 'node')}, whose traffic is left out`
    : `${format.plural(failures, 'failed request')} in the last minute`;
}

function showUpgrade({ nodes, committed_level: committed, held, upgrade }) {
  const newestFirst = nodes.toSorted((a, b) => b.level - a.level || b.version.localeCompare(a.version, 'en', { numeric: true }));
  const versions = [...Map.groupBy(newestFirst, (node) => node.version)];
  const fact = (name, value) => [html('dt', {}, name), html('dd', {}, value)];
  const pending = upgrade.newest_level > committed;
  $('upgrade').replaceChildren(
    html('h2', {}, 'Upgrade'),
    html('div', { class: 'versions' }, versions.flatMap(([, members], index) =>
      members.map((node) => html('i', { title: node.name, style: { color: seriesColor(index) } })))),
    html('div', { class: 'legend' }, versions.map(([version, members], index) =>
      html('span', {}, swatch(index), `${version} on ${format.plural(members.length, 'node')}`))),
    html('dl', {},
      fact('Feature level', pending ? `${committed} → ${upgrade.newest_level}` : committed),
      fact('Rises', held ? 'on hold' : 'automatically'),
      pending && fact('Rollback', 'still possible'),
      pending && fact('Unlocks', upgrade.unlocks.join(', ') || 'nothing named')),
    html('p', { class: 'note' }, upgrade.summary),
  );
}
