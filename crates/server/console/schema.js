// The schema browser. Only the rows in view exist as elements, so 80,000 tables scroll as lightly as ten.

import { get, query } from './api.js';
import { $, html, oneAtATime } from './dom.js';
import { plural } from './format.js';
import * as sql from './sql.js';

const ROW_HEIGHT = 28;
const SPARE_ROWS = 10;
/** The least time between two reloads that follow changes of the catalog. */
const FOLLOW_MS = 3000;
/** Searching columns loads every table's schema, so it covers no more tables than this until Enter is pressed. */
const UNASKED_TABLES = 2000;
const MAX_FOUND_COLUMNS = 500;
const TYPING_MS = 250;
/** For more lists of tables than this, one request brings them all. */
const FEW_LISTS = 4;
const DESCRIBE_MS = 30_000;
const COLUMNS = "FROM information_schema.columns WHERE table_schema = 'iox'";

/** Each is `{name, count, open, tables}`. A table is `{name, open, columns}`, with a `kind` unless it has series. Lists load when first needed. */
let databases = [];
let rows = [];
let loaded = { at: 0 };
/** The search for columns: `{names: database → table → names, count, unsearched, stop}`. */
let found;

const reporting = (action) => (...values) => action(...values).catch((error) => { $('tree-note').textContent = error.message; });
const literal = (text) => `'${text.replaceAll("'", "''")}'`;
const words = () => $('search').value.toLowerCase().split(/\s+/).filter(Boolean);

/** What is open stays open. */
export const load = oneAtATime(reporting(async () => {
  const listed = (await get('api/v3/configure/database')).map((each) => ({ ...each, tables: each.tables + (each.other_tables ?? 0) }));
  const known = new Map(databases.map((database) => [database.name, database]));
  const isResized = new Set(listed.filter((each) => known.get(each['iox::database'])?.count !== each.tables).map((each) => each['iox::database']));
  // One table may have taken another's place, so the next search lists them all again.
  databases = listed.map(({ 'iox::database': name, tables: count, retention_period }) =>
    Object.assign(known.get(name) ?? { name, open: listed.length === 1 }, { count, retention_period, isStale: true }));
  sql.offer(databases.map(({ name }) => name));
  await loadTables(databases.filter(({ name, open }) => open || (words().length && isResized.has(name))));
  const open = databases.flatMap((database) => (database.tables ?? []).filter((table) => table.open).map((table) => [database, table]));
  await Promise.allSettled(open.map(([database, table]) => describe(database, table)));
  arrange();
}));

export function follow({ sequence }) {
  if (sequence === loaded.sequence || performance.now() - loaded.at < FOLLOW_MS) return;
  loaded = { sequence, at: performance.now() };
  load();
}

async function loadTables(wanted) {
  const stale = wanted.filter((database) => database.isStale);
  const requests = stale.length > FEW_LISTS ? [{}] : stale.map(({ name }) => ({ db: name }));
  const listed = Map.groupBy((await Promise.all(requests.map((params) => get('api/v3/configure/table', { ...params, all: true })))).flat(), ({ db }) => db);
  for (const database of stale) {
    const known = new Map((database.tables ?? []).map((table) => [table.name, table]));
    database.tables = (listed.get(database.name) ?? []).map(({ table: name, kind }) => Object.assign(known.get(name) ?? { name }, { kind }));
    database.isStale = false;
  }
}

async function describe(database, table) {
  if (table.kind) {
    const text = `SELECT column_name, data_type ${COLUMNS} AND table_name = ${literal(table.name)} ORDER BY ordinal_position`;
    const { rows: columns } = await query(database.name, text, AbortSignal.timeout(DESCRIBE_MS));
    table.columns = columns.map(([name, type]) => ({ name, type }));
    return;
  }
  const [described] = await get('api/v3/configure/table', { db: database.name, table: table.name });
  Object.assign(table, described);
}

const loadAll = oneAtATime(() => loadTables(databases));

const search = reporting(async (everywhere) => {
  found?.stop.abort();
  const mine = found = { names: new Map(), count: 0, unsearched: 0, stop: new AbortController() };
  if (words().length) await loadAll();
  arrange();
  await new Promise((resolve) => { setTimeout(resolve, everywhere ? 0 : TYPING_MS); });
  const isChosen = ({ name }) => name === $('database').value;
  let room = everywhere ? Infinity : UNASKED_TABLES;
  for (const database of databases.toSorted((a, b) => isChosen(b) - isChosen(a) || a.count - b.count)) {
    if (found !== mine || !words().length) return;
    if (mine.count < MAX_FOUND_COLUMNS && (room -= database.count) >= 0) await searchColumns(database, mine);
    else mine.unsearched += database.count;
  }
  if (found === mine) arrange();
});

/** Finds the columns whose names hold a word, if the other words are in their names or their tables'. */
async function searchColumns(database, into) {
  const unmet = words().filter((word) => !database.name.toLowerCase().includes(word));
  const holds = (text) => (word) => `strpos(lower(${text}), ${literal(word)}) > 0`;
  const tests = [unmet.map(holds('column_name')).join(' OR '), ...unmet.map(holds("table_name || ' ' || column_name"))];
  const text = `SELECT table_name, column_name ${COLUMNS} AND (${tests.join(') AND (')}) LIMIT ${MAX_FOUND_COLUMNS}`;
  const result = unmet.length ? await query(database.name, text, into.stop.signal).catch((error) => (into.stop.signal.aborted ? undefined : Promise.reject(error))) : undefined;
  if (!result?.rows.length) return;
  into.names.set(database.name, Map.groupBy(result.rows, ([table]) => table));
  into.count += result.rows.length;
  arrange();
}

/** Flattens the open and matching parts of the tree into rows. Every word must match database, table or column. */
function arrange() {
  const wanted = words();
  let matches = 0;
  rows = [];
  for (const database of databases) {
    const unmet = wanted.filter((word) => !database.name.toLowerCase().includes(word));
    const columns = (table) => found?.names.get(database.name)?.get(table.name)?.map(([, name]) => ({ name })) ?? [];
    const isNamed = (table) => unmet.every((word) => (table.lower ??= table.name.toLowerCase()).includes(word));
    const tables = (database.tables ?? []).filter((table) => isNamed(table) || columns(table).length);
    if (unmet.length && !tables.length) continue;
    const open = database.open || unmet.length > 0;
    matches += wanted.length ? tables.length : database.count;
    rows.push({ database, open });
    for (const table of open ? tables : []) {
      rows.push({ database, table });
      for (const column of table.open ? table.columns : columns(table)) rows.push({ database, table, column });
    }
  }
  const more = !found?.unsearched ? '' : found.count < MAX_FOUND_COLUMNS ? '. Enter searches all columns' : ', and maybe more';
  const note = `${plural(matches, 'table')}${found?.count ? ` and ${plural(found.count, 'column')}` : ''}${wanted.length ? ' found' : ''}${more}`;
  $('tree-note').textContent = databases.length ? note : 'There is no database that this token may read. A first write creates its database.';
  $('tree-rows').style.height = `${rows.length * ROW_HEIGHT}px`;
  draw();
}

function draw() {
  const first = Math.max(0, Math.floor($('tree').scrollTop / ROW_HEIGHT) - SPARE_ROWS);
  const last = first + Math.ceil($('tree').clientHeight / ROW_HEIGHT) + 2 * SPARE_ROWS;
  const focused = document.activeElement.dataset.row;
  $('tree-rows').replaceChildren(...rows.slice(first, last).map((row, offset) => element(row, first + offset)));
  $('tree-rows').querySelector(`[data-row="${Number(focused)}"]`)?.focus({ preventScroll: true });
}

function element(row, index) {
  const { database, table, column } = row;
  const [kind, name, note, open] = column ? ['column', column.name, column.unit ?? column.type, undefined]
    : table ? ['table', table.name, table.kind ?? '', Boolean(table.open)]
    : ['database', database.name, database.count.toLocaleString('en'), row.open];
  const { description, type, retention_period: kept } = column ?? table ?? database;
  const title = [name, type, description, kept && `Kept for ${kept}`].filter(Boolean).join('\n');
  const attributes = { class: kind, title, 'aria-expanded': open, 'data-row': index, onclick: () => choose(row) };
  return html('button', { ...attributes, style: { top: `${index * ROW_HEIGHT}px` } }, html('span', { class: 'name' }, name), html('small', {}, note));
}

const choose = reporting(async ({ database, table, column }) => {
  if (column) {
    if (!column.type) await describe(database, table);
    sql.suggest(database.name, table, table.columns.find(({ name }) => name === column.name) ?? column);
  } else if (!table) {
    await loadTables([database]);
    database.open = !database.open;
  } else if (table.open) {
    table.open = false;
  } else {
    await describe(database, table);
    table.open = true;
    sql.suggest(database.name, table);
  }
  arrange();
});

$('search').addEventListener('input', () => {
  $('tree').scrollTop = 0;
  search(false);
});
$('search').addEventListener('keydown', (event) => event.key === 'Enter' && search(true));
$('tree').addEventListener('scroll', draw);
new ResizeObserver(draw).observe($('tree'));
