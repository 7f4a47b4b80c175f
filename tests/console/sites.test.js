// What the console shows at a standby, and at its primary.

import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { test } from 'node:test';
import { PORT, cluster, command, dir, named, page, post, start, url } from './fixture.js';

test('two sites', async (context) => {
  const agent = command('token', 'create', 'agent', '--write', 'windfarm').trim();
  const [child, , { processes }] = await start(join(dir, 'west'), Number(PORT) + 1000, '--standby-of', dir, '--', '--grace', '1h');
  context.after(() => child.kill() && once(child, 'exit'));
  const [first, second, third] = processes.filter(({ role }) => role === 'node');
  await page.goto(`${first.url}/#token=${cluster.token}`);

  await context.test('writes that get 503 count as refused, and have no time of acknowledgement', async () => {
    for (let count = 0; count < 7; count++) assert.equal((await post('api/v3/write_lp?db=windfarm', 't v=1', first.url)).status, 503);
    await page.waitForSelector('#nodes-note:has-text("7 writes refused")');
    assert.equal(await page.textContent('#figure-write'), '–');
  });

  await context.test("they are counted by database too, whoever's token they have", async () => {
    const refused = await fetch(`${first.url}/api/v3/write_lp?db=windfarm`, { method: 'POST', headers: { Authorization: `Bearer ${agent}` }, body: 't v=1' });
    assert.equal(refused.status, 503);
    await page.click('nav [href="#activity"]');
    await page.waitForSelector('#usage tr:has-text("windfarm") td:nth-child(3):text-is("8")');
    await page.click('nav [href="#cluster"]');
  });

  await context.test("a standby's node that is restarted drains, leaves and is counted", async () => {
    const badge = (state) => page.waitForSelector(`#nodes tr:has-text("${second.name}") .badge:text-is("${state}")`);
    await badge('active');
    process.kill(second.pid, 'SIGTERM');
    await badge('draining');
    await page.waitForSelector(`#upgrade:has-text("Stopping: ${second.name}"):not(:has-text("No upgrade"))`);
    process.kill(second.pid, 'SIGKILL');
    await badge('left');
    const again = spawn(second.argv[0], second.argv.slice(1), { env: second.env, stdio: 'ignore' });
    context.after(() => again.kill('SIGKILL'));
    await page.waitForSelector('#upgrade:has-text("Restarted 1 of 3")');
  });

  await context.test('a standby that is cut off says why in the header, where nothing is green', async () => {
    await page.route('**/api/standby*', (route) => route.fulfill({ json: { role: 'standby', lag_seconds: 2, standbys: [], problem: 'the primary is silent' } }));
    await page.waitForSelector('header :text("the primary is silent")');
    await page.waitForSelector('#site.warn ~ #pulse.warn:text-is("3 nodes active")');
    await page.unrouteAll({ behavior: 'ignoreErrors' });
  });

  await context.test("a standby's nodes have their ages, and a killed one is down", async () => {
    assert.match(await page.textContent(`#nodes tr:has-text("${first.name}") td:last-child`), /^\d+ (s|min)$/);
    process.kill(third.pid, 'SIGKILL');
    await page.waitForSelector(`#nodes tr:has(td:not([title]):text-is("${third.name}")) .badge.bad:text-is("down")`);
  });

  await context.test("a standby says that a roll is the primary's", async () => {
    const view = await (await fetch(`${first.url}/api/cluster`, { headers: { Authorization: `Bearer ${cluster.token}` } })).json();
    view.upgrade.roll = { phase: 'rolling', summary: '', restarted: 1, nodes: 3, restarting: ['node2'], evidence: [] };
    await page.route('**/api/cluster*', (route) => route.fulfill({ json: view }));
    await page.waitForSelector(`#roll h2:has-text("The primary's roll")`);
    await page.unrouteAll({ behavior: 'ignoreErrors' });
  });

  await context.test('a page that has left its own node learns that its site is superseded', async () => {
    await page.goto(`${url}/#token=${cluster.token}`);
    await page.waitForSelector('#site:has-text("The standby")');
    process.kill(named('node1').pid, 'SIGKILL');
    await page.waitForSelector('#pulse:has-text("seen through")');
    const promotion = await post('api/standby/promote', '', first.url);
    assert.equal(promotion.status, 200, await promotion.text());
    await page.waitForSelector('#site.bad:text-is("This site is superseded")');
  });

  await context.test('a node is up for as long as its process, whenever it has joined', async () => {
    const tab = await page.context().browser().newPage();
    tab.setDefaultTimeout(120_000);
    await tab.route('**/api/traffic*', async (route) => {
      const answer = await route.fetch().catch(() => undefined);
      await (answer ? route.fulfill({ response: answer, json: { ...await answer.json(), started: Date.now() - 5.5 * 3600e3 } }) : route.abort());
    });
    await tab.goto(`${first.url}/#token=${cluster.token}`);
    await tab.waitForSelector(`#nodes tr:has-text("${first.name}") td:last-child:text-is("5 h")`);
    await tab.unrouteAll({ behavior: 'ignoreErrors' });
    await tab.close();
  });

  await context.test('a site that gives no state is not shown as well', async () => {
    await page.route('**/api/standby*', (route) => route.abort());
    await page.waitForSelector('#site.warn:has-text("unknown")');
  });
});
