// The schema browser. Only the rows in view exist as elements, so 80,000 tables scroll as lightly as ten.

import { get } from './api.js';
import { $, html } from './dom.js';
import { plural } from './format.js';
import * as sql from './sql.js';

const ROW_HEIGHT = 28;
const SPARE_ROWS = 10;

/** Each is `{name, count, open, tables}`. A table is `{name, open, columns}`. Lists load when first needed. */
let databases = [];
let rows = [];
let everything;

const reporting = (action) => (...values) => action(...values).catch((error) => { $('tree-note').textContent = error.message; });

export const load = reporting(async () => {
  const listed = await get('api/v3/configure/database');
  const known = new Map(databases.map((database) => [database.name, database]));
  databases = listed.map(({ 'iox::database': name, tables: count, retention_period }) =>
    (known.get(name)?.count === count ? known.get(name) : { name, count, retention_period, open: known.get(name)?.open ?? listed.length === 1 }));
  everything = undefined;
  sql.offer(databases.map(({ name }) => name));
  await Promise.all(databases.filter((database) => database.open).map(loadTables));
  await search();
});

const asTables = (listed) => listed.map(({ table }) => ({ name: table }));

async function loadTables(database) {
  database.tables ??= asTables(await get('api/v3/configure/table', { db: database.name }));
}

/** A search covers every name, which one request brings. */
async function loadEverything() {
  const listed = Map.groupBy(await get('api/v3/configure/table'), ({ db }) => db);
  for (const database of databases) database.tables ??= asTables(listed.get(database.name) ?? []);
}

const search = reporting(async () => {
  if ($('search').value.trim()) {
    await (everything ??= loadEverything()).catch((error) => {
      everything = undefined;
      throw error;
    });
  }
  arrange();
});

/** Flattens the open and matching parts of the tree into rows. Every word must match database or table. */
function arrange() {
  const words = $('search').value.toLowerCase().split(/\s+/).filter(Boolean);
  let matches = 0;
  rows = [];
  for (const database of databases) {
    const unmet = words.filter((word) => !database.name.toLowerCase().includes(word));
    const tables = (database.tables ?? []).filter((table) => unmet.every((word) => (table.lower ??= table.name.toLowerCase()).includes(word)));
    if (unmet.length && !tables.length) continue;
    const open = database.open || unmet.length > 0;
    matches += words.length ? tables.length : database.count;
    rows.push({ database, open });
    for (const table of open ? tables : []) {
      rows.push({ database, table });
      for (const column of table.open ? table.columns : []) rows.push({ database, table, column });
    }
  }
  $('tree-note').textContent = databases.length ? `${plural(matches, 'table')}${words.length ? ' found' : ''}` : 'No database yet. The first write creates one.';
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
    : table ? ['table', table.name, '', Boolean(table.open)]
    : ['database', database.name, database.count.toLocaleString('en'), row.open];
  const { description, type, retention_period: kept } = column ?? table ?? database;
  const title = [name, type, description, kept && `Kept for ${kept}`].filter(Boolean).join('\n');
  const attributes = { class: kind, title, 'aria-expanded': open, 'data-row': index, onclick: () => choose(row) };
  return html('button', { ...attributes, style: { top: `${index * ROW_HEIGHT}px` } }, html('span', { class: 'name' }, name), html('small', {}, note));
}

const choose = reporting(async ({ database, table, column }) => {
  if (column) {
    sql.suggest(database.name, table, column);
  } else if (!table) {
    await loadTables(database);
    database.open = !database.open;
  } else if (table.open) {
    table.open = false;
  } else {
    const [described] = await get('api/v3/configure/table', { db: database.name, table: table.name });
    Object.assign(table, described, { open: true });
    sql.suggest(database.name, table);
  }
  arrange();
});

$('search').addEventListener('input', () => {
  $('tree').scrollTop = 0;
  search();
});
$('tree').addEventListener('scroll', draw);
new ResizeObserver(draw).observe($('tree'));
