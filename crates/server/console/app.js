// Signing in, moving between the pages, and the once-a-second refresh.

import * as activity from './activity.js';
import { failOver, get, redeem, token, via } from './api.js';
import * as clusterPage from './cluster.js';
import { $ } from './dom.js';
import { plural } from './format.js';
import * as schema from './schema.js';
import * as standby from './standby.js';
import * as store from './store.js';
import * as traffic from './traffic.js';

const PAGES = ['cluster', 'activity', 'explore'];
const REASON_KEY = 'windlass-reason';
const REFRESH_MS = 1000;
const USUAL_LAG_SECONDS = 5;
const TIMEOUT_MS = 3000;

const page = () => PAGES.find((name) => location.hash === `#${name}`) ?? PAGES[0];

function route() {
  // The browser's history keeps a link whatever a page does, so the one that `up` prints has a code that works once.
  const link = new URLSearchParams(location.hash.slice(1));
  if (link.get('code') || link.get('token')) {
    history.replaceState(null, '', '#cluster');
    return link.get('code') ? redeem(link.get('code')).then(signIn, refuseLink) : signIn(link.get('token'));
  }
  const signedIn = token.get() !== null;
  $('sign-in').hidden = signedIn;
  $('sign-out').hidden = $('pulse').hidden = document.querySelector('nav').hidden = !signedIn;
  for (const name of PAGES) {
    $(`${name}-view`).hidden = !signedIn || name !== page();
    document.querySelector(`nav [href="#${name}"]`).setAttribute('aria-current', name === page());
  }
  if (!signedIn) return $('token').focus();
  if (page() === 'explore') schema.load();
  refresh();
}

function refuseLink(error) {
  $('sign-in-error').textContent = `Enter the token, since ${error.status ? error.message : 'the node is not answering'}.`;
  route();
}

function signIn(given) {
  const odd = /[^\x20-\x7e]/u.exec(given)?.[0];
  if (odd) {
    $('sign-in-error').textContent = `A token cannot hold the character ${odd}. Copy it again, without any quotes around it.`;
  } else if (token.get() === null || token.get() === given) {
    token.set(given);
  } else {
    return startAfresh(() => token.set(given));
  }
  route();
}

/** Only a new page is sure to hold nothing of the last user's. */
function startAfresh(prepare = () => {}) {
  document.body.hidden = true;
  sessionStorage.clear();
  prepare();
  location.reload();
}

function pulse(text, tone) {
  Object.assign($('pulse'), { textContent: text, className: `badge ${tone}` });
}

/** Whether the site as a whole is not doing its job, however well its nodes are. */
let isSiteUnwell = false;

function showHealth({ nodes, absent, stale }) {
  const all = nodes.length + absent.length;
  const active = nodes.filter((node) => node.state === 'active' && !node.off_duty && !traffic.hasFallenSilent(node.name)).length;
  const through = via.name ? `, seen through ${via.name}` : '';
  const counted = active === all ? plural(all, 'node') : `${active} of ${all} nodes`;
  const stores = store.failing ? `; the store has ${store.failing} down or full` : '';
  const resting = [...Map.groupBy(nodes.filter((node) => node.off_duty), (node) => (node.off_duty === 'cordoned' ? 'cordoned' : 'sidelined'))];
  const why = resting.map(([reason, some]) => `, ${some.length} ${reason}`).join('');
  if (stale) pulse('The store is not answering', 'bad');
  else pulse(`${counted} active${why}${through}${stores}`, active < all || stores || isSiteUnwell ? 'warn' : '');
}

/** A cluster without a standby shows nothing. */
function showSite({ role, lag_seconds: lag, standbys, problem }) {
  const behind = lag === null ? 'has reported no lag' : `is ${lag.toFixed(1)} s behind`;
  const texts = { primary: `The standby ${behind}`, standby: `This standby ${behind}`, superseded: 'This site is superseded' };
  const tone = role === 'superseded' ? 'bad' : problem || lag === null || lag > USUAL_LAG_SECONDS ? 'warn' : '';
  const hidden = role === 'primary' && !standbys.length;
  Object.assign($('site'), { textContent: texts[role], className: `badge ${tone}`, hidden });
  Object.assign($('site-problem'), { textContent: problem ?? '', hidden: hidden || !problem });
  isSiteUnwell = role !== 'primary' && tone !== '';
}

function doubtSite() {
  Object.assign($('site'), { textContent: "This site's state is unknown", className: 'badge warn' });
  $('site-problem').hidden = true;
}

let refreshing = false;
let known;

async function view() {
  try {
    return await get('api/cluster', {}, TIMEOUT_MS);
  } catch (error) {
    if (error.status < 500 || !known) throw error;
    return failOver(known.nodes).catch(() => Promise.reject(error));
  }
}

/** It goes on while the tab is hidden, because a node's figures end with its process. */
async function refresh() {
  if (refreshing || token.get() === null) return;
  refreshing = true;
  get('api/standby', {}, TIMEOUT_MS).then(showSite, doubtSite);
  try {
    known = await standby.withStops(await view());
    clusterPage.follow(known);
    store.show();
    await traffic.refresh(known.nodes);
    showHealth(known);
    document.body.classList.remove('outdated');
    if (!document.hidden) ({ cluster: clusterPage.show, activity: activity.show, explore: schema.follow })[page()](known);
  } catch (error) {
    if (error.status === 401) return startAfresh(() => sessionStorage.setItem(REASON_KEY, 'That token is not valid for this cluster.'));
    pulse(error.status ? error.message : 'No node is answering', 'bad');
    document.body.classList.add('outdated');
    if (known) clusterPage.showUnknown(known);
  }
  refreshing = false;
}

$('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  signIn($('token').value.trim());
  $('token').value = '';
});
$('sign-out').addEventListener('click', () => startAfresh());
addEventListener('hashchange', route);
// The browser may bring back a page whole, from before its user signed out.
addEventListener('pageshow', (event) => event.persisted && location.reload());
$('sign-in-error').textContent = sessionStorage.getItem(REASON_KEY) ?? '';
sessionStorage.removeItem(REASON_KEY);
setInterval(refresh, REFRESH_MS);
route();
