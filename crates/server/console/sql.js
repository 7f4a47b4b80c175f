// The SQL box, its history, and its result as a table and a chart.

import { download, query } from './api.js';
import { Chart } from './chart.js';
import { $, html } from './dom.js';
import * as format from './format.js';

const MAX_TABLE_CELLS = 10_000;
const MAX_SERIES = 200;
const MAX_INTEGER_LABELS = 4;
const MAX_HISTORY = 50;
const NUMERIC_TYPE = /^(float|u?int|decimal)\d/i;
const KEY = 'windlass-sql';

const chart = new Chart($('result-chart'), { choosable: true });
/** It outlives a reload, and not the tab or its user's signing out. */
const kept = JSON.parse(sessionStorage.getItem(KEY)) ?? { text: '', history: [] };
let running;
let shown;

function keep() {
  Object.assign(kept, { text: $('sql').value, db: $('database').value || kept.db });
  try {
    sessionStorage.setItem(KEY, JSON.stringify(kept));
  } catch {
    $('query-note').textContent = 'This text is too long to keep across a reload';
  }
}

function showHistory() {
  const entry = ({ db, text }, index) => html('option', { value: index }, `${db}: ${text.replaceAll(/\s+/g, ' ').slice(0, 90)}`);
  $('history').replaceChildren(html('option', { value: '' }, 'History'), ...kept.history.map(entry));
  $('history').hidden = !kept.history.length;
}

function remember() {
  const [db, text] = [$('database').value, $('sql').value];
  if (text.trim()) kept.history = [{ db, text }, ...kept.history.filter((old) => old.text !== text || old.db !== db)].slice(0, MAX_HISTORY);
  keep();
  showHistory();
}

/** Another database never takes the place of a chosen one that is gone. */
export function offer(names, chosen = $('database').value || kept.db) {
  kept.db = chosen;
  const isGone = chosen && !names.includes(chosen);
  const options = [...(isGone ? [['', `${chosen} is gone: choose another`]] : []), ...names.map((name) => [name, name])];
  if (JSON.stringify(options) !== JSON.stringify([...$('database').options].map(({ value, textContent }) => [value, textContent]))) {
    $('database').replaceChildren(...options.map(([value, text]) => html('option', { value }, text)));
  }
  if (chosen) $('database').value = isGone ? '' : chosen;
}

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** Runs a first query for a table, or for one of its columns, unless that would replace what somebody is typing. */
export function suggest(database, table, column) {
  const typed = $('sql').value;
  if (typed.trim() && !kept.history.some(({ text }) => text === typed)) return;
  const from = `FROM ${quoted(table.name)}`;
  const name = column && quoted(column.name);
  $('database').value = database;
  // A view of readings is shown as they would be.
  const hasTime = !table.kind || table.columns.some((each) => each.name === 'time' && each.type.startsWith('Timestamp'));
  $('sql').value = (
    !hasTime ? [`SELECT ${name ?? '*'}`, from, 'LIMIT 100']
    : !column ? ['SELECT *', from, 'ORDER BY time DESC', 'LIMIT 100']
    : NUMERIC_TYPE.test(column.type) ? [
      `SELECT date_bin(interval '1 minute', time) AS time, avg(${name}) AS ${name}`,
      from, "WHERE time > now() - interval '1 hour'", 'GROUP BY 1', 'ORDER BY 1']
    : [`SELECT ${name}, count(*) AS points, max(time) AS latest`, from, 'GROUP BY 1', 'ORDER BY 2 DESC', 'LIMIT 100']
  ).join('\n');
  run();
}

async function run() {
  running?.abort();
  if (!$('database').value) return present({}, [], kept.db ? `The database ${kept.db} is gone: choose another.` : 'There is no database to ask.');
  remember();
  const [mine, started, db, text] = [running = new AbortController(), performance.now(), $('database').value, $('sql').value];
  $('run').textContent = 'Cancel';
  $('query-note').textContent = 'Running…';
  try {
    const result = await query(db, text, mine.signal);
    const summary = `${result.more ? 'First ' : ''}${format.plural(result.rows.length, 'row')} in ${format.millis(performance.now() - started)}`;
    shown = { db, text, sheet: result.sheet };
    present(result, [summary]);
  } catch (error) {
    if (running === mine) present({}, mine.signal.aborted ? ['Cancelled'] : [], mine.signal.aborted ? '' : cause(error));
  }
  if (running === mine) [running, $('run').textContent] = [undefined, 'Run'];
}

const cause = (error) => (error.status ? error.message : 'The node stopped answering before the result was complete.');

function present({ columns = [], rows = [], more = false }, notes, error = '') {
  const listed = rows.slice(0, Math.ceil(MAX_TABLE_CELLS / Math.max(columns.length, 10)));
  const { series, count } = toSeries(rows, columns);
  if (listed.length < rows.length) notes.push(`${format.number(listed.length)} listed`);
  if (count > series.length) notes.push(`${series.length} of ${format.number(count)} series offered`);
  $('query-note').textContent = notes.join('; ');
  showError(error);
  $('result').hidden = $('download').hidden = !rows.length;
  $('download-all').hidden = !more;
  $('result').replaceChildren(toTable(listed, columns));
  $('result-chart-card').hidden = !series.length;
  chart.show(series);
}

const showError = (text) => Object.assign($('query-error'), { textContent: text, hidden: !text });

function toTable(rows, columns) {
  const align = (index) => (columns[index].kind === 'number' ? 'number' : '');
  const cell = (text, index) => html('td', { class: `${align(index)} ${text === null ? 'null' : ''}` }, text ?? 'NULL');
  return html('table', {},
    html('thead', {}, html('tr', {}, columns.map(({ name }, index) => html('th', { class: align(index) }, name)))),
    html('tbody', {}, rows.map((row) => html('tr', {}, row.map(cell)))));
}

/** One series for each numeric column and each combination of the labels, if there is a time column. */
function toSeries(rows, columns) {
  const of = (wanted) => [...columns.keys()].filter((index) => columns[index].kind === wanted);
  const [times, numbers, texts, others] = ['time', 'number', 'text', 'other'].map(of);
  const time = times.find((index) => columns[index].name === 'time') ?? times[0];
  const instant = (text) => Date.parse(/(Z|[+-]\d\d:\d\d)$/.test(text) ? text : `${text}Z`);
  const timed = rows.filter((row) => Number.isFinite(instant(row[time])));
  const byLabels = (labels) => Map.groupBy(timed, (row) => JSON.stringify(labels.map((label) => row[label])));
  const isTelling = (labels) => [...byLabels(labels).values()].every((group) => new Set(group.map((row) => row[time])).size === group.length);
  // Any column but a tag is a label only where it tells apart rows of one time, as when they are grouped by it.
  const [tags, words] = [texts.filter((index) => !columns[index].is_field), [...texts, ...others]];
  const integers = numbers.filter((index) => timed.every((row) => /^-?\d*$/.test(row[index] ?? ''))).slice(0, MAX_INTEGER_LABELS);
  // An integer that differs in nearly every row is a reading, and one column must be left to draw.
  const keys = [...integers.map((index) => [index]), ...integers.map((_, last) => integers.slice(0, last + 1))]
    .filter((some) => some.length < numbers.length).map((some) => [...words, ...some]);
  const labels = [tags, words].find(isTelling) ?? keys.find((some) => isTelling(some) && 2 * byLabels(some).size <= timed.length) ?? words;
  const [groups, values] = [byLabels(labels), numbers.filter((index) => !labels.includes(index))];
  if (![...groups.values()].some((group) => group.length > 1)) return { series: [], count: 0 };
  const ordered = [...groups].sort(([a], [b]) => a.localeCompare(b, 'en', { numeric: true }));
  const all = values.flatMap((value) => ordered.filter(([, group]) => group.some((row) => row[value] !== null)).map((group) => [value, group]));
  const series = all.slice(0, MAX_SERIES).map(([value, [key, group]]) => {
    const label = JSON.parse(key).filter((part) => part !== null).join(' ');
    const points = group.map((row) => [instant(row[time]), Number(row[value] ?? NaN), row[value] ?? 'NULL']);
    return { name: values.length > 1 || !label ? `${label} ${columns[value].name}`.trim() : label, points: points.sort(([a], [b]) => a - b) };
  });
  return { series, count: all.length };
}

function save(blob) {
  const url = URL.createObjectURL(blob);
  html('a', { href: url, download: 'result.csv' }).click();
  URL.revokeObjectURL(url);
}

async function downloadAll() {
  save(await download(shown.db, shown.text));
}

$('query').addEventListener('submit', (event) => {
  event.preventDefault();
  if (running) running.abort();
  else run();
});
$('sql').addEventListener('keydown', (event) => {
  if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) run();
});
$('sql').addEventListener('input', keep);
$('database').addEventListener('change', keep);
$('history').addEventListener('change', () => {
  const { db, text } = kept.history[$('history').value];
  remember();
  offer([...$('database').options].map(({ value }) => value).filter(Boolean), db);
  $('sql').value = text;
  keep();
});
$('download').addEventListener('click', () => save(new Blob([shown.sheet], { type: 'text/csv' })));
$('download-all').addEventListener('click', () => downloadAll().catch((error) => showError(cause(error))));
$('sql').value = kept.text;
showHistory();
