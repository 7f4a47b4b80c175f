// Signing in, moving between the pages, and the once-a-second refresh.

import { get, token } from './api.js';
import * as clusterPage from './cluster.js';
import { $ } from './dom.js';
import { plural } from './format.js';
import * as schema from './schema.js';

const REFRESH_MS = 1000;
const TIMEOUT_MS = 5000;

const page = () => (location.hash === '#explore' ? 'explore' : 'cluster');

function route() {
  // The link that `up` prints. A fragment is never sent to a server; this keeps it out of the address bar too.
  const linked = new URLSearchParams(location.hash.slice(1)).get('token');
  if (linked) {
    const other = token.get() !== null && token.get() !== linked;
    token.set(linked);
    history.replaceState(null, '', '#cluster');
    if (other) return location.reload();
  }
  const signedIn = token.get() !== null;
  $('sign-in').hidden = signedIn;
  $('sign-out').hidden = $('pulse').hidden = document.querySelector('nav').hidden = !signedIn;
  for (const name of ['cluster', 'explore']) {
    $(`${name}-view`).hidden = !signedIn || name !== page();
    document.querySelector(`nav [href="#${name}"]`).setAttribute('aria-current', name === page());
  }
  if (!signedIn) return $('token').focus();
  if (page() === 'explore') schema.load();
  refresh();
}

function signOut(reason = '') {
  sessionStorage.clear();
  sessionStorage.setItem('windlass-reason', reason);
  // Only a new page is sure to hold nothing of the last user's.
  location.reload();
}

function pulse(text, tone) {
  Object.assign($('pulse'), { textContent: text, className: `badge ${tone}` });
}

let refreshing = false;

async function refresh() {
  if (refreshing || token.get() === null || document.hidden) return;
  refreshing = true;
  try {
    const cluster = await get('api/cluster', {}, TIMEOUT_MS);
    const [active, all] = [cluster.nodes.filter((node) => node.state === 'active').length, cluster.nodes.length + cluster.absent.length];
    pulse(active === all ? `${plural(all, 'node')} active` : `${active} of ${all} nodes active`, active === all ? '' : 'warn');
    if (page() === 'cluster') await clusterPage.show(cluster);
  } catch (error) {
    if (error.status === 401) signOut('That token is not valid for this cluster.');
    else pulse(error.status ? error.message : 'This node is not answering', 'bad');
  }
  refreshing = false;
}

$('sign-in').addEventListener('submit', (event) => {
  event.preventDefault();
  token.set($('token').value.trim());
  $('token').value = '';
  route();
});
$('sign-out').addEventListener('click', () => signOut());
addEventListener('hashchange', route);
$('sign-in-error').textContent = sessionStorage.getItem('windlass-reason') ?? '';
setInterval(refresh, REFRESH_MS);
route();
