// Requests to the nodes. The token lasts as long as the tab.

const KEY = 'windlass-token';

export const token = {
  get: () => sessionStorage.getItem(KEY),
  set: (value) => sessionStorage.setItem(KEY, value),
};

/** Resolves to the response, or rejects with the node's own reason and its `status`. */
export async function request(url, options = {}) {
  const response = await fetch(url, { ...options, headers: { Authorization: `Bearer ${token.get()}` } });
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  throw Object.assign(new Error(body.error ?? `the node answered ${response.status}`), { status: response.status });
}

export async function get(url, params = {}, timeout = 30_000) {
  const response = await request(`${url}?${new URLSearchParams(params)}`, { signal: AbortSignal.timeout(timeout) });
  return response.json();
}

export const query = (db, q, format, signal) =>
  request('api/v3/query_sql', { method: 'POST', body: JSON.stringify({ db, q, format }), signal });
