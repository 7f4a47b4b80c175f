// A cluster of `windlass up --demo`, and a page of headless Chromium.
//
// WINDLASS_BINARY names the binary, CHROMIUM the browser, and SCREENSHOTS a folder to save pictures in.

import assert from 'node:assert/strict';
import { execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, before } from 'node:test';
import { fileURLToPath } from 'node:url';
import { chromium } from 'playwright-core';

const BINARY = process.env.WINDLASS_BINARY ?? fileURLToPath(new URL('../../target/debug/windlass', import.meta.url));
export const PORT = process.env.WINDLASS_TEST_PORT ?? '15050';

export const dir = mkdtempSync(join(tmpdir(), 'windlass-console-'));
const restarted = [];
export const problems = [];
export let cluster, url, link, executablePath, page;
let up, browser;

export const named = (name) => cluster.processes.find((each) => each.name === name);

export function restart(name) {
  const { argv: [program, ...flags], env } = named(name);
  restarted.push(spawn(program, flags, { env, stdio: 'ignore' }));
  named(name).pid = restarted.at(-1).pid;
}

/** Runs `windlass upgrade roll` on the cluster, and resolves to its exit code. */
export async function roll(...flags) {
  const [code] = await once(spawn(BINARY, ['upgrade', 'roll', '--dir', dir, ...flags], { cwd: dir, stdio: 'ignore' }), 'exit');
  return code;
}

/** Runs a command at the cluster's first node, and gives what it prints. */
export const command = (...words) => execFileSync(BINARY, [...words, '--url', url, '--token', cluster.token]).toString();

/** Runs `windlass up`, and resolves to its process, the link that it prints, and its cluster. */
export async function start(folder, port, ...flags) {
  const child = spawn(BINARY, ['up', '--dir', folder, '--port', port, ...flags], { stdio: ['ignore', 'pipe', 'inherit'] });
  let printed;
  for await (const line of createInterface(child.stdout)) if ((printed = /http:\S+\/#\S+/.exec(line)?.[0])) break;
  return [child, printed, JSON.parse(readFileSync(join(folder, 'cluster.json')))];
}

export const post = (path, body, node = url) => fetch(`${node}/${path}`, { method: 'POST', headers: { Authorization: `Bearer ${cluster.token}` }, body });

export async function write(database, body) {
  for (;;) {
    const answer = await post(`api/v3/write_lp?db=${database}`, body);
    if (answer.status < 503) return assert.equal(answer.status, 204, await answer.text());
  }
}

export async function screenshot(name) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

export async function runSql(database, sql) {
  await page.selectOption('#database', database);
  await page.fill('#sql', sql);
  await page.press('#sql', 'Control+Enter');
  await page.waitForSelector('#run:text-is("Run")');
}

export async function explore() {
  await page.goto(`${url}/#explore`);
  await page.reload();
  await page.waitForSelector('#tree .database');
}

before(async () => {
  [up, link, cluster] = await start(dir, PORT, '--demo');
  url = named('node1').url;
  executablePath = process.env.CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium']).toString().trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1360, height: 900 }, colorScheme: 'dark' });
  page.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 120_000));
  page.on('pageerror', (error) => problems.push(error.message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && problems.push(message.text()));
  page.on('request', (request) => /^(blob:)?http:\/\/127\.0\.0\.1:/.test(request.url()) || problems.push(request.url()));
});

after(async () => {
  await browser?.close();
  for (const child of restarted) if (child.kill('SIGKILL')) await once(child, 'exit');
  if (up.kill()) await once(up, 'exit');
  rmSync(dir, { recursive: true });
});
