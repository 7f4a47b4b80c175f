// Drives the console of `windlass up --demo` in headless Chromium.
//
// WINDLASS_BINARY names the binary, CHROMIUM the browser, and SCREENSHOTS a folder to save pictures in.

import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { chromium } from 'playwright-core';

const BINARY = process.env.WINDLASS_BINARY ?? fileURLToPath(new URL('../../target/debug/windlass', import.meta.url));
const PORT = process.env.WINDLASS_TEST_PORT ?? '15050';
const MARKUP = '<img/src=x/onerror=document.title="owned"><b>bold</b>';

const dir = mkdtempSync(join(tmpdir(), 'windlass-console-'));
const problems = [];
let up, cluster, url, browser, page;

async function write(database, body) {
  for (;;) {
    const headers = { Authorization: `Bearer ${cluster.token}` };
    const answer = await fetch(`${url}/api/v3/write_lp?db=${database}`, { method: 'POST', headers, body });
    if (answer.status < 503) return assert.equal(answer.status, 204, await answer.text());
  }
}

async function screenshot(name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

async function runSql(database, sql) {
  await page.selectOption('#database', database);
  await page.fill('#sql', sql);
  await page.press('#sql', 'Control+Enter');
  await page.waitForSelector('#run:text-is("Run")');
}

async function explore() {
  await page.goto(`${url}/#explore`);
  await page.reload();
  await page.waitForSelector('#tree .database');
}

before(async () => {
  up = spawn(BINARY, ['up', '--demo', '--dir', dir, '--port', PORT], { stdio: ['ignore', 'pipe', 'inherit'] });
  for await (const line of createInterface(up.stdout)) if (line.startsWith('ready')) break;
  cluster = JSON.parse(readFileSync(join(dir, 'cluster.json')));
  url = cluster.processes.find(({ role }) => role === 'node').url;
  const executablePath = process.env.CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium']).toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1360, height: 820 }, colorScheme: 'dark' });
  page.setDefaultTimeout(120_000);
  page.on('pageerror', (error) => problems.push(error.message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && problems.push(message.text()));
  page.on('request', (request) => new URL(request.url()).hostname === '127.0.0.1' || problems.push(request.url()));
});

after(async () => {
  await browser?.close();
  if (up.kill()) await once(up, 'exit');
  rmSync(dir, { recursive: true });
});

test('a wrong token is refused, and the link that `up` prints signs in', async () => {
  await page.goto(url);
  await page.fill('#token', 'not-the-token');
  await page.press('#token', 'Enter');
  await page.waitForSelector('#sign-in-error:has-text("not valid")');
  await screenshot('sign-in');
  await page.goto(`${url}/#token=${cluster.token}`);
  await page.waitForSelector('#pulse:text-is("3 nodes active")');
  assert.ok(!page.url().includes(cluster.token));
});

test('the cluster page shows the traffic of every node', async () => {
  for (const name of ['node1', 'node2', 'node3']) {
    await page.waitForSelector(`#nodes tr:has-text("${name}") td:nth-child(6):text-matches("^[1-9]")`);
  }
  await page.waitForSelector('#chart-writes path.line[d^="M"]', { state: 'attached' });
  assert.match(await page.textContent('#figure-tables'), /^3 tables$/);
  assert.match(await page.textContent('#upgrade'), /on 3 nodes.*No upgrade is in progress/);
  await screenshot('cluster');
});

test('choosing a field charts it, and SQL draws a series for each tag', async () => {
  await explore();
  await page.click('#tree .table:has-text("turbine")');
  await page.click('#tree .column:has-text("WTUR_W")');
  await page.waitForSelector('#result-chart .legend span:text-is("WTUR_W")');
  await runSql('windfarm', [
    "SELECT date_bin(interval '30 seconds', time) AS time, site, round(avg(\"WTUR_W\"), 1) AS kw",
    'FROM turbine', "WHERE time > now() - interval '1 hour'", 'GROUP BY 1, 2', 'ORDER BY 1 DESC, 2'].join('\n'));
  assert.deepEqual(await page.locator('#result-chart .legend span').allTextContents(), ['Harbour', 'Ridge']);
  await page.hover('#result-chart svg');
  assert.match(await page.textContent('#result-chart .tip'), /UTC.*Harbour.*Ridge/);
  await screenshot('explore');
});

test('errors are shown, big integers keep their digits, and a huge result is cut off', async () => {
  await runSql('windfarm', 'SELECT WTUR_W FROM turbine');
  assert.match(await page.textContent('#query-error'), /"WTUR_W"/);
  await runSql('windfarm', 'SELECT 9223372036854775807 AS n');
  assert.equal(await page.textContent('#result td'), '9223372036854775807');
  await runSql('windfarm', 'SELECT a.time, b.id FROM turbine a CROSS JOIN turbine b');
  assert.match(await page.textContent('#query-note'), /^First 20,000 rows/);
});

test('markup in names and values stays text', async () => {
  const key = MARKUP.replaceAll('=', '\\=');
  await write('markup', [1, 2].map((time) => `${MARKUP},t${key}=${key} ${key}=${time} ${time}`).join('\n'));
  await explore();
  await page.fill('#search', '<img');
  await page.click('#tree .table');
  await page.waitForSelector('#result td');
  assert.equal(await page.textContent('#tree .table .name'), MARKUP);
  assert.ok((await page.locator('#result th').allTextContents()).includes(MARKUP));
  assert.equal(await page.textContent('#result-chart .legend'), MARKUP);
  assert.equal(await page.locator('main img, #explore-view b').count(), 0);
  assert.equal(await page.title(), 'Windlass');
});

test('80,000 tables can be searched and scrolled with few elements', async () => {
  for (let site = 0; site < 40; site++) {
    await write(`site${site}`, Array.from({ length: 2000 }, (_, index) => `device_${site}_${index} v=1 1`).join('\n'));
  }
  await explore();
  await page.fill('#search', 'device');
  await page.waitForSelector('#tree-note:text-is("80,000 tables found")');
  await page.locator('#tree').evaluate((tree) => { tree.scrollTop = tree.scrollHeight; });
  await page.waitForSelector('#tree .table:has-text("device_9_999")');
  assert.ok(await page.locator('#tree button').count() < 100);
  await page.fill('#search', 'site17 _1234');
  await page.waitForSelector('#tree-note:text-is("1 table found")');
});

test('a killed node is shown as evicted', async () => {
  await page.goto(`${url}/#cluster`);
  process.kill(cluster.processes.find(({ name }) => name === 'node3').pid, 'SIGKILL');
  await page.waitForSelector('#nodes tr:has-text("node3") .badge:text-is("evicted")');
  await page.setViewportSize({ width: 420, height: 900 });
  await page.emulateMedia({ colorScheme: 'light' });
  await screenshot('phone');
});

test('no script failed, and nothing was fetched from elsewhere', () => assert.deepEqual(problems, []));
