// What the console shows of a roll.

import assert from 'node:assert/strict';
import { writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';
import { cluster, dir, page, problems, roll, screenshot, url } from './fixture.js';

test('a roll shows its progress, and then its verdict with the evidence', async () => {
  await page.goto(`${url}/#token=${cluster.token}`);
  const ended = roll('--no-judge', '--check', 'until [ -e seen ]; do sleep 0.1; done; false');
  await page.waitForSelector('#roll:has-text("1 of 3 nodes have restarted")');
  assert.equal(await page.textContent('#roll .badge'), 'under way');
  await screenshot('roll-under-way');
  writeFileSync(join(dir, 'seen'), '');
  await page.waitForSelector('#roll .badge.bad:text-is("turned back")');
  assert.match(await page.textContent('#upgrade'), /on hold.*Held by.*roll.*--check failed/s);
  await screenshot('roll-turned-back');
  assert.equal(await ended, 1);

  assert.equal(await roll('--no-judge'), 0);
  await page.waitForSelector('#roll .badge:text-is("passed")');
  assert.match(await page.textContent('#upgrade'), /automatically/);
  assert.deepEqual(problems, []);
});
