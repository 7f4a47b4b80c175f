// What an operator looks for is in plain sight.

import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { request } from 'node:http';
import { createServer } from 'node:https';
import { join } from 'node:path';
import { test } from 'node:test';
import { PORT, cluster, command, dir, explore, page, post, problems, runSql, start, url, write } from './fixture.js';

async function show(name, node = url, token = cluster.token) {
  await page.goto('about:blank');
  await page.goto(`${node}/#token=${token}`);
  await page.click(`nav [href="#${name}"]`);
}

const legend = () => page.locator('#result-chart .legend [aria-pressed]').allTextContents();

test('a database is first while its long queries are still running', async () => {
  await write('heavy', 't v=1 1');
  const q = 'SELECT count(*) FROM generate_series(1, 1000000000000) WHERE value % 7 = 1';
  const answers = [1, 2].map(() => post('api/v3/query_sql', JSON.stringify({ db: 'heavy', q })));
  await show('activity');
  await page.waitForSelector('#usage tr:first-child:has-text("heavy") td:nth-child(7):text-matches("^[12]")');
  for (const line of command('queries', 'list').split('\n').filter((each) => each.includes('heavy'))) command('queries', 'kill', line.trim().split(' ')[0]);
  await Promise.all(answers);
});

test('both pages count views and tables without time', async () => {
  await write('plant', 'readings,id=a kw=1 1\nreadings,id=a kw=3 2');
  command('query', '--db', 'plant', 'CREATE TABLE owners (id TEXT PRIMARY KEY)');
  command('query', '--db', 'plant', "CREATE VIEW recent AS SELECT now() - value * interval '1 minute' AS time, value AS kw FROM generate_series(1, 200)");
  await explore();
  const counted = await page.textContent('#tree-note:has-text("tables")');
  await show('cluster');
  assert.equal(await page.textContent('#figure-tables:not(:empty)'), counted);
});

test('a view is marked, and shown as a table of readings is', async () => {
  await explore();
  await page.click('#tree .database:has-text("plant")');
  assert.deepEqual([await page.textContent('#tree .table:has-text("recent") small'), await page.textContent('#tree .table:has-text("readings") small')], ['view', '']);
  await page.click('#tree .table:has-text("recent")');
  await page.waitForSelector('#query-note:has-text("100 rows")');
  assert.match(await page.inputValue('#sql'), /ORDER BY time DESC/);
  await page.click('#tree .column:has-text("kw")');
  await page.waitForSelector('#query-note:text-matches("^(59|60) rows")');
  assert.equal(await page.locator('#result-chart path.line').count(), 1);
});

test('rows that are grouped by an integer are apart, and readings that are integers are drawn', async () => {
  await write('banks', [1, 2, 3].flatMap((time) => [1, 2].map((bank) => `t,id=${bank} bank=${bank}i,n=${10 * time + bank}i,v=${bank}.5 ${time}`)).join('\n'));
  await explore();
  await runSql('banks', 'SELECT time, bank, count(*) AS rows FROM t GROUP BY 1, 2');
  assert.deepEqual(await legend(), ['1', '2']);
  await runSql('banks', 'SELECT time, sum(n) AS n, bank FROM t GROUP BY 1, 3');
  assert.deepEqual(await legend(), ['1', '2']);
  await runSql('banks', 'SELECT time, n, v FROM t');
  assert.deepEqual(await legend(), ['n', 'v']);
  await runSql('banks', "SELECT time, bank, v FROM t WHERE id = '1'");
  assert.deepEqual(await legend(), ['bank', 'v']);
});

test('a query of a dropped database names it', async () => {
  await page.selectOption('#database', 'banks');
  command('database', 'drop', 'banks');
  await page.waitForSelector('#database:has-text("banks is gone")');
  await page.click('#run');
  assert.match(await page.textContent('#query-error:not([hidden])'), /banks is gone/);
});

test('every badge has a contrast of 4.5 to 1, in light and dark', async () => {
  for (const colorScheme of ['light', 'dark']) {
    await page.emulateMedia({ colorScheme });
    const contrasts = await page.evaluate(() => ['', 'warn', 'bad', 'plain'].map((tone) => {
      const header = document.querySelector('header');
      const badge = header.appendChild(Object.assign(document.createElement('span'), { className: `badge ${tone}` }));
      const canvas = document.createElement('canvas').getContext('2d');
      const luminance = (...layers) => {
        for (const color of layers) Object.assign(canvas, { fillStyle: color }).fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map((byte) => ((byte / 255 + 0.055) / 1.055) ** 2.4);
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
      };
      const { color, backgroundColor } = getComputedStyle(badge);
      const ratio = luminance(color) / luminance(getComputedStyle(header).backgroundColor, backgroundColor);
      badge.remove();
      return Math.max(ratio, 1 / ratio);
    }));
    assert.ok(contrasts.every((each) => each >= 4.5), `${colorScheme}: ${contrasts}`);
  }
});

test('it works under a path of a proxy that ends TLS', async (context) => {
  const pem = join(dir, 'proxy.pem');
  execFileSync('openssl', ['req', '-x509', '-newkey', 'rsa:2048', '-nodes', '-subj', '/CN=127.0.0.1', '-keyout', pem, '-out', pem], { stdio: 'ignore' });
  const proxy = createServer({ key: readFileSync(pem), cert: readFileSync(pem) }, (asked, answer) => {
    if (!asked.url.startsWith('/windlass/')) return answer.writeHead(404).end();
    const passed = request(url + asked.url.slice('/windlass'.length), { method: asked.method, headers: asked.headers });
    passed.on('response', (reply) => reply.pipe(answer.writeHead(reply.statusCode, reply.headers))).on('error', () => answer.destroy());
    asked.pipe(passed);
  });
  await once(proxy.listen(0, '127.0.0.1'), 'listening');
  const tab = await page.context().browser().newPage({ ignoreHTTPSErrors: true });
  context.after(() => tab.close().then(() => proxy.close().closeAllConnections()));
  tab.setDefaultTimeout(120_000);
  await tab.goto(`https://127.0.0.1:${proxy.address().port}/windlass/#token=${cluster.token}`);
  await tab.waitForSelector('#pulse:text-is("3 nodes active")');
  await tab.waitForSelector('#nodes-note:has-text("cannot reach 3 nodes")');
  await tab.click('nav [href="#explore"]');
  await tab.click('#tree .database:has-text("plant")');
  await tab.click('#tree .table:has-text("readings")');
  await tab.waitForSelector('#query-note:has-text("2 rows")');
});

test('a lowering that has ended is said to have', async () => {
  command('upgrade', 'lower', '--to', '0.8.1');
  await show('cluster');
  await page.waitForSelector('#upgrade:has-text("94, lowered from")');
  assert.doesNotMatch(await page.textContent('#upgrade'), /→|Unlocks/);
  command('upgrade', 'finalize');
  await page.waitForSelector('#upgrade:not(:has-text("lowered"))');
});

test('a query node is marked', async (context) => {
  const [child, , { token, processes }] = await start(join(dir, 'other'), Number(PORT) + 1000, '--nodes', '1', '--store-nodes', '1', '--query-nodes', '1');
  context.after(() => child.kill() && once(child, 'exit'));
  await show('cluster', processes.find(({ role }) => role === 'node').url, token);
  await page.waitForSelector('#nodes tr:nth-child(2)');
  assert.deepEqual(await page.locator('#nodes .badge.plain').allTextContents(), ['coordinator', 'query node']);
  assert.deepEqual(problems, []);
});
