// The SQL box, its table and its chart.

import { query } from './api.js';
import { Chart } from './chart.js';
import { $, html } from './dom.js';
import * as format from './format.js';

/** Reading stops here, which cancels the query on the node. */
const MAX_ROWS = 20_000;
const MAX_TABLE_CELLS = 10_000;
const MAX_SERIES = 8;
const TIMESTAMP = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)?$/;
const NUMERIC_TYPES = ['float64', 'int64', 'uint64'];

const chart = new Chart($('result-chart'), { format: format.number });
let running;
let shown;

/** A number with its digits as sent: JavaScript would round a 64-bit integer. */
class Digits {
  constructor(value, text) { Object.assign(this, { value, text }); }
  toJSON() { return this.value; }
}

const parseRow = (line) => JSON.parse(line, (_, value, context) =>
  (typeof value === 'number' ? new Digits(value, context?.source ?? String(value)) : value));

export function offer(names) {
  const chosen = $('database').value;
  $('database').replaceChildren(...names.map((name) => html('option', { value: name }, name)));
  if (names.includes(chosen)) $('database').value = chosen;
}

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** Runs a first query for a table, or for one of its columns. */
export function suggest(database, table, column) {
  const from = `FROM ${quoted(table.name)}`;
  const name = column && quoted(column.name);
  $('database').value = database;
  $('sql').value = (
    !column ? ['SELECT *', from, 'ORDER BY time DESC', 'LIMIT 100']
    : NUMERIC_TYPES.includes(column.type) ? [
      `SELECT date_bin(interval '1 minute', time) AS time, avg(${name}) AS ${name}`,
      from, "WHERE time > now() - interval '1 hour'", 'GROUP BY 1', 'ORDER BY 1']
    : [`SELECT ${name}, count(*) AS points, max(time) AS latest`, from, 'GROUP BY 1', 'ORDER BY 2 DESC', 'LIMIT 100']
  ).join('\n');
  run();
}

async function readRows(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const rows = [];
  for (let rest = ''; ;) {
    const { value, done } = await reader.read();
    if (done) return { rows, whole: true };
    const lines = (rest + value).split('\n');
    rest = lines.pop();
    for (const line of lines) {
      if (rows.length === MAX_ROWS) return reader.cancel().then(() => ({ rows, whole: false }));
      rows.push(parseRow(line));
    }
  }
}

async function run() {
  running?.abort();
  const [mine, started, db, text] = [running = new AbortController(), performance.now(), $('database').value, $('sql').value];
  $('run').textContent = 'Cancel';
  $('query-note').textContent = 'Running…';
  try {
    const { rows, whole } = await readRows(await query(db, text, 'jsonl', mine.signal));
    const summary = `${whole ? '' : 'First '}${format.plural(rows.length, 'row')} in ${format.millis(performance.now() - started)}`;
    shown = { db, text };
    present(rows, [summary]);
  } catch (error) {
    if (running === mine) present([], mine.signal.aborted ? ['Cancelled'] : [], mine.signal.aborted ? '' : error.message);
  }
  if (running === mine) [running, $('run').textContent] = [undefined, 'Run'];
}

function present(rows, notes, error = '') {
  const columns = [...new Set(rows.flatMap(Object.keys))];
  const listed = rows.slice(0, Math.ceil(MAX_TABLE_CELLS / Math.max(columns.length, 10)));
  const series = toSeries(rows, columns);
  if (listed.length < rows.length) notes.push(`${format.number(listed.length)} listed`);
  if (series.length > MAX_SERIES) notes.push(`${MAX_SERIES} of ${format.number(series.length)} series drawn`);
  $('query-note').textContent = notes.join('; ');
  $('query-error').textContent = error;
  $('query-error').hidden = !error;
  $('result').hidden = $('download').hidden = !rows.length;
  $('result').replaceChildren(toTable(listed, columns));
  $('result-chart-card').hidden = !series.length;
  chart.show(series.slice(0, MAX_SERIES));
}

const sample = (rows, column) => rows.find((row) => Object.hasOwn(row, column))?.[column];

function toTable(rows, columns) {
  const classes = columns.map((column) => (sample(rows, column) instanceof Digits ? 'number' : undefined));
  const text = (value) => (value instanceof Digits ? value.text : typeof value === 'string' ? value : JSON.stringify(value));
  const cell = (row, column, index) => (Object.hasOwn(row, column)
    ? html('td', { class: classes[index] }, text(row[column]))
    : html('td', { class: `null ${classes[index] ?? ''}` }, 'NULL'));
  return html('table', {},
    html('thead', {}, html('tr', {}, columns.map((column, index) => html('th', { class: classes[index] }, column)))),
    html('tbody', {}, rows.map((row) => html('tr', {}, columns.map((column, index) => cell(row, column, index))))));
}

/** One series for each numeric column and each combination of the text columns, if there is a time column. */
function toSeries(rows, columns) {
  const holds = (test) => columns.filter((column) => test(sample(rows, column)));
  const times = holds((value) => typeof value === 'string' && TIMESTAMP.test(value));
  const time = times.includes('time') ? 'time' : times[0];
  if (!time) return [];
  const values = holds((value) => value instanceof Digits);
  const labels = holds((value) => typeof value === 'string').filter((column) => !times.includes(column));
  const instant = (text) => Date.parse(TIMESTAMP.exec(text)[2] ? text : `${text}Z`);
  const groups = Map.groupBy(rows.filter((row) => TIMESTAMP.test(row[time])), (row) => labels.map((label) => row[label]).join(' '));
  if (![...groups.values()].some((group) => group.length > 1)) return [];
  return values.flatMap((column) => [...groups].map(([label, group]) => ({
    name: values.length > 1 || !label ? `${label} ${column}`.trim() : label,
    points: group.map((row) => [instant(row[time]), row[column]?.value]).sort(([a], [b]) => a - b),
  })));
}

async function download() {
  const url = URL.createObjectURL(await (await query(shown.db, shown.text, 'csv')).blob());
  html('a', { href: url, download: 'result.csv' }).click();
  URL.revokeObjectURL(url);
}

$('query').addEventListener('submit', (event) => {
  event.preventDefault();
  if (running) running.abort();
  else run();
});
$('sql').addEventListener('keydown', (event) => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) run();
});
$('download').addEventListener('click', () => download().catch((error) => present([], [], error.message)));
