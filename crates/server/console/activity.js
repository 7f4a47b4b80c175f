// The activity page: the load of each database and token, the tables that grow, and the queries that are running.

import { get, request } from './api.js';
import { $, html, numberCell, oneAtATime } from './dom.js';
import * as format from './format.js';

const MAX_ROWS = 100;
const RATE_MS = 10_000;

/** The last answers, as `{at, usage, source}`. */
let samples = [];

/** A node counts a query's time once it has ended, so this adds that of the running ones. */
function withRunning(usage, queries) {
  const running = Map.groupBy(queries, ({ database }) => database);
  const seconds = (name, ended) => (running.get(name) ?? []).reduce((sum, query) => sum + query.seconds, ended);
  return Object.fromEntries(Object.entries(usage).map(([name, each]) => [name, { ...each, query_seconds: seconds(name, each.query_seconds) }]));
}

/** Adds the rates since the oldest recent answer by the same processes. The nodes' own means take minutes to follow a change. */
function withRates(usage, source) {
  const at = performance.now();
  samples = [...samples.filter((old) => old.source === source && at - old.at <= RATE_MS), { at, usage, source }];
  const [first] = samples;
  return Object.entries(usage).map(([name, now]) => {
    const rate = (total) => Math.max(0, now[total] - (first.usage[name]?.[total] ?? 0)) / ((at - first.at) / 1000);
    return [name, { ...now, bytesRate: rate('written_bytes'), queryRate: rate('queries'), work: rate('query_seconds') + rate('write_cpu_seconds') }];
  });
}

/** By the time that their requests take now, and then by their share of the last minutes' writes or queries. */
function busiestFirst(databases) {
  const shareOf = (figure) => {
    const total = databases.reduce((sum, [, usage]) => sum + usage[figure], 0);
    return (usage) => (total && usage[figure] / total);
  };
  const shares = ['written_bytes_per_second', 'queries_per_second'].map(shareOf);
  const load = ([, usage]) => Math.max(...shares.map((share) => share(usage)));
  return databases.toSorted((a, b) => b[1].work - a[1].work || load(b) - load(a));
}

function databaseRow([name, usage]) {
  return html('tr', {},
    html('td', {}, name),
    numberCell(`${format.bytes(usage.bytesRate)}/s`),
    numberCell(format.count(usage.refused_writes)),
    numberCell(format.count(Number(usage.queryRate.toFixed(2)))),
    numberCell(format.count(usage.refused_queries)),
    numberCell(format.number(usage.running_queries)),
    numberCell(format.number(Number(usage.work.toFixed(2)))),
    numberCell(format.bytes(usage.query_memory_bytes)));
}

function queryRow(query) {
  const kill = () => request(`api/queries/${query.id}`, { method: 'DELETE' }).catch((error) => { $('queries-note').textContent = error.message; });
  return html('tr', {},
    numberCell(format.millis(query.seconds * 1000)),
    ...[query.database, query.token, query.node].map((text) => html('td', {}, text)),
    numberCell(format.bytes(query.memory_bytes)),
    html('td', { title: query.text }, html('code', {}, query.text)),
    html('td', { class: 'number' }, html('button', { class: 'quiet', value: query.id, onclick: kill }, 'Kill')));
}

function tokenRow(token) {
  const limit = (value) => numberCell(value === null ? '' : format.number(value));
  return html('tr', {},
    html('td', {}, token.token),
    numberCell(format.count(Math.round(token.points_per_second))),
    limit(token.points_per_second_limit),
    numberCell(format.count(Number(token.queries_per_second.toFixed(2)))),
    limit(token.queries_limit),
    numberCell(format.count(token.refused_writes)),
    numberCell(format.count(token.limited)));
}

function growthRow(table) {
  return html('tr', {},
    html('td', {}, table.database),
    html('td', {}, table.table),
    numberCell(format.count(table.new_series)),
    numberCell(format.count(table.future_rows)));
}

const showSenders = oneAtATime(async () => {
  const { tokens = [], tables = [], silent_nodes: silent = [], error } = await get('api/console/senders').catch((failure) => ({ error: failure }));
  const note = (count, noun) => (error ? error.message : `${format.plural(count, noun)}${silent.length ? `; without ${silent.join(', ')}` : ''}`);
  $('tokens').replaceChildren(...tokens.map(tokenRow));
  $('tokens-note').textContent = note(tokens.length, 'token');
  $('growth').replaceChildren(...tables.map(growthRow));
  $('growth-note').textContent = note(tables.length, 'table');
});

export const show = oneAtATime(async ({ nodes }) => {
  showSenders();
  const { usage = {}, queries = [], silent_nodes: silent = {}, error } = await get('api/console/activity').catch((failure) => ({ error: failure }));
  const source = !error && nodes.filter(({ name }) => !Object.hasOwn(silent, name)).map((node) => node.incarnation).join();
  const databases = busiestFirst(withRates(withRunning(usage, queries), source));
  const missing = Object.keys(silent).length ? `; without ${Object.keys(silent).join(', ')}` : '';
  const note = (count, noun) => (error ? error.message : `${count > MAX_ROWS ? `${MAX_ROWS} of ` : ''}${noun}${missing}`);
  $('usage').replaceChildren(...databases.slice(0, MAX_ROWS).map(databaseRow));
  $('usage-note').textContent = note(databases.length, format.plural(databases.length, 'database'));
  const focused = document.activeElement.closest('#queries button')?.value;
  // A button that is replaced while it is pressed gets no click.
  if (!$('queries').matches(':active')) $('queries').replaceChildren(...queries.slice(0, MAX_ROWS).map(queryRow));
  [...$('queries').querySelectorAll('button')].find(({ value }) => value === focused)?.focus({ preventScroll: true });
  $('queries-note').textContent = note(queries.length, `${queries.length} running`);
});
