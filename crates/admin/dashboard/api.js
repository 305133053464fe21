// The admin API, as the command line uses it.
//
// The token goes in a header and never in a cookie, so no other site can make the browser act with it.

const GIVE_UP_MS = { GET: 30000, POST: 120000 };

export class Unauthorized extends Error {}
/** The node answered, and its message says why not. */
export class Refused extends Error {}

async function send(method, path, body) {
  const headers = {
    Authorization: `Bearer ${encodeURIComponent(sessionStorage.token)}`,
    "Content-Type": "application/json",
    "Cobble-Operator": encodeURIComponent(sessionStorage.operator ?? ""),
  };
  const reply = await fetch(`v1/${path}`, { method, headers, body, signal: AbortSignal.timeout(GIVE_UP_MS[method]) });
  if (reply.status === 401) throw new Unauthorized("That is not this node's token.");
  if (reply.ok) return reply.json();
  const { error, keys } = await reply.json().catch(() => ({ error: reply.statusText }));
  throw Object.assign(new Refused(`${error[0].toUpperCase()}${error.slice(1)}.`), { keys });
}

export const get = (path, query = {}) => send("GET", `${path}?${new URLSearchParams(query)}`);
export const post = (path, body = {}) => send("POST", path, JSON.stringify(body));

/** path`accounts/${name}` keeps each value within its own segment. */
export const path = (texts, ...values) => String.raw(texts, ...values.map(encodeURIComponent));
