// The console shows only what it knows, and acts only on what was chosen.

import assert from 'node:assert/strict';
import { afterEach, beforeEach, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { cluster, command, explore, named, page, post, runSql, url, write } from './fixture.js';

const ask = (path, method = 'GET') => fetch(`${url}/${path}`, { method, headers: { Authorization: `Bearer ${cluster.token}` } });
const view = async () => (await ask('api/cluster')).json();
const answer = (path, body) => page.route(`**/${path}*`, (route) => route.fulfill({ json: body() }));
const usage = (bytes, queries) => ({ written_bytes_per_second: bytes, queries_per_second: queries, refused_writes: 0, refused_queries: 0, running_queries: 0, query_memory_bytes: 0 });

async function show(name, token = cluster.token) {
  await page.goto('about:blank');
  await page.goto(`${url}/#token=${token}`);
  await page.click(`nav [href="#${name}"]`);
}

beforeEach(() => show('cluster'));
afterEach(() => page.unrouteAll({ behavior: 'ignoreErrors' }));

test('a text field does not split a series of the chart', async () => {
  await write('texts', 't v=1,state="a" 1\nt v=2,state="a" 2\nt v=3,state="b" 3\nt v=4,state="b" 4');
  await explore();
  await runSql('texts', 'SELECT time, state, v FROM t');
  assert.equal(await page.locator('#result-chart path.line').count(), 1);
});

test('no line is drawn across a NULL, and rows that are grouped by a text field are apart', async () => {
  await write('gaps', 't v=1,s="a" 1\nt v=2,s="a" 2\nt s="b" 3\nt v=4,s="b" 4');
  await explore();
  await runSql('gaps', 'SELECT time, v FROM t');
  assert.equal((await page.getAttribute('#result-chart path.line', 'd')).match(/[ML]/g).join(''), 'MLM');
  await runSql('gaps', 'SELECT a.time, b.s, count(*) FROM t a, t b GROUP BY 1, 2');
  assert.equal(await page.locator('#result-chart path.line').count(), 2);
});

test('the tip keeps the digits of a large integer, and a cell its spaces', async () => {
  await write('exact', 't n=9007199254740993i 1\nt n=9007199254740993i 2');
  await explore();
  await runSql('exact', "SELECT time, n, 'a   b' AS text FROM t");
  await page.hover('#result-chart svg');
  const shown = [await page.textContent('#result-chart .tip b'), await page.innerText('#result td:nth-child(3)')];
  assert.deepEqual(shown, ['9007199254740993', 'a   b']);
});

test('a search finds a column that came after its table was last listed', async () => {
  await write('searched', 'gone v=1 1');
  await explore();
  await page.fill('#search', 'gone');
  await page.waitForSelector('#tree .table:has-text("gone")');
  await page.fill('#search', '');
  await ask('api/v3/configure/table?db=searched&table=gone', 'DELETE');
  await write('searched', 'later newcomer=1 1');
  await sleep(4000);
  await page.fill('#search', 'newcomer');
  await page.waitForSelector('#tree .column:has-text("newcomer")');
});

test('the picker does not move to another database when its own is dropped', async () => {
  await write('chosen', 't v=1 1');
  await explore();
  await page.selectOption('#database', 'chosen');
  await ask('api/v3/configure/database?db=chosen', 'DELETE');
  await page.waitForSelector('#tree .database:has-text("chosen")', { state: 'detached' });
  assert.match(await page.inputValue('#database'), /^(chosen)?$/);
});

test('a token that may only write is not told that there is no database', async () => {
  const permissions = [{ resource_type: 'db', resource_names: ['windfarm'], actions: ['write'] }];
  const { token } = await (await post('api/v3/configure/token', JSON.stringify({ token_name: 'writer', permissions }))).json();
  await show('explore', token);
  await page.waitForSelector('#tree-note:not(:empty)');
  assert.doesNotMatch(await page.textContent('#tree-note'), /No database yet/);
});

test('a database that is busy with queries alone is among the busiest', async () => {
  const trickling = Array.from({ length: 111 }, (_, index) => [`db${index}`, usage(1, 0)]);
  await answer('api/console/activity', () => ({ usage: Object.fromEntries([...trickling, ['asked', usage(0, 900)]]) }));
  await show('activity');
  await page.waitForSelector('#usage td:text-is("asked")');
});

test('a slow click on Kill is not lost', async () => {
  await answer('api/console/activity', () => ({ queries: [{ id: 'q1', seconds: 1, database: 'd', token: 't', node: 'n', memory_bytes: 0, text: 'SELECT 1' }] }));
  await show('activity');
  await page.hover('#queries button');
  await page.mouse.down();
  await sleep(2500);
  await Promise.all([page.waitForRequest('**/api/queries/q1'), page.mouse.up()]);
});

test('traffic that the browser cannot see is unknown, and not 0', async () => {
  await page.route('**/api/traffic*', (route) => route.abort());
  await show('cluster');
  await page.waitForSelector('#nodes-note:has-text("cannot reach 3 nodes")');
  assert.equal(await page.textContent('#figure-queries'), '–');
});

test('a new tab does not show a dead node as active during a store outage', async () => {
  const outdated = { ...await view(), stale: true };
  await answer('api/cluster', () => outdated);
  await page.route(`${named('node3').url}/**`, (route) => route.abort());
  await show('cluster');
  assert.notEqual(await page.textContent('#nodes tr:has-text("node3") td:nth-child(2)'), 'active');
});

test('a roll back counts the nodes that have gone back', async () => {
  const mixed = await view();
  const [, second, third] = mixed.nodes;
  third.version = '0.1.0';
  await answer('api/cluster', () => mixed);
  await show('cluster');
  second.state = 'draining';
  await page.waitForSelector('#upgrade:has-text("Stopping")');
  Object.assign(second, { state: 'active', version: '0.1.0', incarnation: second.incarnation + 1000 });
  await page.waitForSelector('#upgrade:has-text("Restarted 1 of 3")');
});

test('rows that are grouped by a boolean are apart', async () => {
  await write('flags', 't,id=a v=1,ok=true 1\nt,id=b v=2,ok=false 1\nt,id=a v=3,ok=true 2\nt,id=b v=4,ok=false 2');
  await explore();
  await runSql('flags', 'SELECT time, ok, avg(v) AS v FROM t GROUP BY 1, 2');
  assert.equal(await page.locator('#result-chart path.line').count(), 2);
});

test('views and tables without time are listed, counted, found and shown', async () => {
  await write('mixed', 'series v=1 1');
  command('query', '--db', 'mixed', 'CREATE TABLE owners (id BIGINT PRIMARY KEY, surname TEXT)');
  command('query', '--db', 'mixed', "INSERT INTO owners VALUES (1, 'first')");
  command('query', '--db', 'mixed', 'CREATE VIEW named AS SELECT surname FROM owners');
  assert.equal(command('table', 'list', '--db', 'mixed'), 'series\nowners\nnamed\n');
  await explore();
  assert.equal(await page.textContent('#tree .database:has-text("mixed") small'), '3');
  await page.fill('#search', 'surname');
  await page.waitForSelector('#tree-note:has-text("2 tables and 2 columns found")');
  await page.click('#tree .table:has-text("owners")');
  await page.waitForSelector('#tree .column .name:text-is("id")');
  await page.waitForSelector('#result td:text-is("first")');
});

test('a query from the history says that its database is gone', async () => {
  await write('passing', 't v=1 1');
  await explore();
  await runSql('passing', 'SELECT 41');
  await runSql('windfarm', 'SELECT 42');
  await ask('api/v3/configure/database?db=passing', 'DELETE');
  await explore();
  await page.selectOption('#history', { label: 'passing: SELECT 41' });
  assert.equal(await page.textContent('#database option:checked'), 'passing is gone: choose another');
});

test('rates are those of the last seconds, and the database that takes the most time is first', async () => {
  const began = performance.now();
  const totals = (queries, bytes, work) => {
    const seconds = (performance.now() - began) / 1000;
    return { queries: queries * seconds, written_bytes: bytes * seconds, query_seconds: work * seconds, write_cpu_seconds: 0 };
  };
  await answer('api/console/activity', () => ({ usage: { written: { ...usage(9, 1), ...totals(0, 9, 0) }, asked: { ...usage(0, 62), ...totals(300, 0, 1) } } }));
  await show('activity');
  await page.waitForSelector('#usage tr:first-child:has-text("asked") td:nth-child(4):text-matches("^(29|30)[0-9]$")');
});

test('Kill keeps the focus', async () => {
  let seconds = 1;
  await answer('api/console/activity', () => ({ queries: [{ id: 'q1', seconds, database: 'd', token: 't', node: 'n', memory_bytes: 0, text: 'SELECT 1' }] }));
  await show('activity');
  await page.focus('#queries button');
  seconds = 7;
  await page.waitForSelector('#queries td:text-is("7 s")');
  await Promise.all([page.waitForRequest('**/api/queries/q1'), page.keyboard.press('Enter')]);
});

test('a level that is being lowered is not said to rise', async () => {
  const lowered = await view();
  lowered.upgrade.lowering = { to_level: 83 };
  await answer('api/cluster', () => lowered);
  await page.waitForSelector(`#upgrade:has-text("${lowered.committed_level} → 83"):not(:has-text("Rises"))`);
});

test('a change is refused with where to run it', async () => {
  await explore();
  await runSql('windfarm', 'INSERT INTO t (time, v) VALUES (now(), 1)');
  assert.match(await page.textContent('#query-error'), /`windlass query`.*the console/);
});

test('cordoned nodes are not called active', async (context) => {
  assert.equal((await ask('api/cordon?name=node2', 'PUT')).status, 200);
  context.after(() => ask('api/cordon?name=node2', 'DELETE'));
  await page.waitForSelector('#pulse.warn:text-is("2 of 3 nodes active, 1 cordoned")');
  assert.match(command('upgrade', 'status'), /^node2 .* cordoned/m);
});

test('a query to a paused node goes to another', async (context) => {
  await explore();
  process.kill(named('node1').pid, 'SIGSTOP');
  context.after(() => process.kill(named('node1').pid, 'SIGCONT'));
  await page.fill('#sql', 'SELECT 7');
  await page.press('#sql', 'Control+Enter');
  await page.waitForSelector('#result td:text-is("7")');
});

test('the header warns of a store process that is down', async () => {
  await page.waitForSelector('#pulse:text-is("3 nodes active")');
  process.kill(named('store3').pid, 'SIGKILL');
  await page.waitForSelector('#store .badge.bad:text-is("down")');
  await page.waitForSelector('#pulse:is(.warn, .bad):has-text("store")');
});

test('a node that is left stopped is not called restarting', async () => {
  process.kill(named('node3').pid, 'SIGTERM');
  await page.waitForSelector('#nodes tr:has-text("node3") .badge:text-is("left")');
  await page.waitForSelector('#upgrade:has-text("Stopped: node3"):not(:has-text("Restarting"))');
});
