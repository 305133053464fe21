// What a person acts through: dialogs, and lists that are searched and paged.

import { Refused, Unauthorized, get, post } from "./api.js";
import { byId, bytes, count, counted, fill, make, prose } from "./draw.js";

const ROWS = 50;
const TYPING_PAUSE_MS = 250;
const GB = 1e9;
/** In bytes, it still fits the node's 64 bits. */
const MOST_GB = 1e10;

/** Has the present view fetched and drawn again. */
export const refresh = () => dispatchEvent(new Event("refresh"));

export const button = (text, onclick, look = "plain") => make(`button.${look}`, { type: "button", onclick }, text);
export const field = (label, name, attributes = {}) => make("label", label, make("input", { name, autocomplete: "off", ...attributes }));

export function choice(label, name, options) {
  return make("label", label, make("select", { name }, options.map(([value, text]) => make("option", { value }, text))));
}

/** Text that is shown only once, with a way to copy it. */
export function secret(text) {
  const shown = make("pre.secret", text);
  const copy = ({ target }) => {
    getSelection().selectAllChildren(shown);
    // The newer way is only for pages that came over HTTPS or from localhost.
    if (document.execCommand("copy")) target.textContent = "Copied";
  };
  return make("div.stack", shown, make("p", button("Copy", copy)));
}

/**
 * Asks before it acts. `act` gets the values of the fields in `body`, and may return something to show afterwards.
 * With `typed`, nothing happens until that word has been typed. A refusal is shown in the dialog, which stays open.
 */
export function ask({ title, body, verb, act, isGrave = false, typed }) {
  const dialog = byId("dialog");
  const close = () => dialog.close();
  const [refusal, go] = [make("p.bad", { role: "alert" }), make(isGrave ? "button.danger" : "button.primary", verb)];
  const cancel = button("Cancel", close);
  const proof = typed != null && field(make("span", "To go ahead, type ", make("code", typed)), "typed", { autocapitalize: "none" });
  const form = make("form.stack", make("h2", title), body, proof, refusal, make("p.buttons", cancel, go));
  form.oninput = () => (go.disabled = typed != null && form.elements.typed.value !== typed);
  form.oninput();
  form.onsubmit = async (event) => {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    // Its answer may hold a secret that is shown only once.
    form.inert = true;
    dialog.oncancel = (event) => event.preventDefault();
    try {
      const shown = await act(values);
      if (!shown) return close();
      fill("dialog", make("div.stack", make("h2", title), shown, make("p.buttons", button("Done", close, "primary"))));
      if (!dialog.open) dialog.showModal();
    } catch (error) {
      const isAnswer = error instanceof Refused || error instanceof Unauthorized;
      refusal.replaceChildren(...prose(isAnswer ? error.message : "The node did not answer. It may have done this all the same."));
    } finally {
      form.inert = false;
      dialog.oncancel = null;
      refresh();
    }
  };
  dialog.onclose = () => dialog.open || fill("dialog");
  fill("dialog", form);
  dialog.showModal();
}

/** The buttons with which an account or a bucket at `place` in the API is limited, suspended, restored and deleted. */
export function restrictions({ place, name, state, quota, suspending, deleting, list }) {
  const reason = () => field("Why? This goes into the audit log", "reason", { maxlength: 200 });
  const restrict = (verb, explanation, more = {}, shown) => () => ask({
    title: [`${verb} `, make("bdi", name), "?"],
    body: [make("p", explanation), reason()],
    verb,
    act: async ({ reason }) => {
      await post(`${place}/${verb.toLowerCase()}`, { reason, shown });
      if (verb === "Delete") location.hash = list;
    },
    ...more,
  });
  // It is counted again now, and the node refuses if it has changed by the time that the operator has agreed.
  const askToDelete = async () => {
    const details = await get(place).catch(() => null);
    if (!details) return refresh();
    const shown = { buckets: details.buckets ?? [name], ...details.usage, fingerprint: details.fingerprint };
    const what = `${doubt(details)}${counted(shown.objects, "object")} of ${bytes(shown.bytes)} in ${counted(shown.buckets.length, "bucket")}`;
    restrict("Delete", deleting(what), { isGrave: true, typed: name }, shown)();
  };
  return [
    button("Set quota", () => askQuota(["Quota of ", make("bdi", name)], `${place}/quota`, quota)),
    state === "suspended"
      ? button("Restore", restrict("Restore", "It is served again, as it was."))
      : button("Suspend", restrict("Suspend", suspending, { isGrave: true })),
    button("Delete", askToDelete, "grave"),
  ];
}

export const quotaFields = (quota) => [
  field("Size, in GB", "size", { type: "number", min: 0, max: MOST_GB, step: "any", value: quota.bytes == null ? "" : quota.bytes / GB }),
  field("Objects", "objects", { type: "number", min: 0, max: Number.MAX_SAFE_INTEGER, value: quota.objects ?? "" }),
];

/** To the node, null lifts a limit and undefined leaves it. */
export function readQuota({ size, objects }, whenEmpty) {
  const number = (text, unit = 1) => (text === "" ? whenEmpty : Math.round(Number(text) * unit));
  return { bytes: number(size, GB), objects: number(objects) };
}

function askQuota(title, place, quota) {
  const body = [make("p.muted", "An empty field is no limit."), quotaFields(quota)];
  // A field that was left alone is not sent, since another operator may have set it after this page was drawn.
  const changed = (values) => Object.entries(readQuota(values, null)).filter(([limit, value]) => value !== quota[limit]);
  ask({ title, body, verb: "Set quota", act: async (values) => void (await post(place, Object.fromEntries(changed(values)))) });
}

/** What stands before a usage that is not exact. */
const doubt = (holder) => (holder.usage_is_disputed ? "roughly " : holder.usage_is_a_bound ? "up to " : "");

/** "3 GB of 50 GB", for the "bytes" of an account or a bucket, and likewise for its "objects". */
export function against(holder, what) {
  const [used, limit, format] = [holder.usage?.[what], holder.quota[what], what === "bytes" ? bytes : count];
  return used == null ? "?" : `${doubt(holder)}${format(used)}${limit == null ? "" : ` of ${format(limit)}`}`;
}

/** A list that the node searches and cuts into pages, so that the browser never holds more than one. */
export class Pages {
  /** Where each page up to the present one begins. */
  starts = [""];

  constructor(path, searchId) {
    this.path = path;
    this.search = searchId && byId(searchId);
    let timer;
    // Whoever comes back to a list wants its start, where the newest acts are.
    addEventListener("hashchange", () => (this.starts = [""]));
    byId("tabs").addEventListener("click", ({ target }) => target.hash === `#${path}` && target.hash === location.hash && this.go([""]));
    this.search?.addEventListener("input", () => {
      clearTimeout(timer);
      timer = setTimeout(() => this.go([""]), TYPING_PAUSE_MS);
    });
  }

  go(starts) {
    this.starts = starts;
    refresh();
  }

  /** The page's items, the line with which to leave it, and the whole answer. */
  async fetch() {
    const { starts } = this;
    const query = { limit: ROWS, search: this.search?.value.trim(), after: starts.at(-1) };
    const page = await get(this.path, Object.entries(query).filter(([, value]) => value));
    const { items, total, next } = page;
    const first = (starts.length - 1) * ROWS + 1;
    const range = items.length > 0 && `${count(first)} to ${count(first + items.length - 1)}${total == null ? "" : ` of ${count(total)}`}`;
    const [back, on] = [button("Previous", () => this.go(starts.slice(0, -1))), button("Next", () => this.go([...starts, next]))];
    [back.disabled, on.disabled] = [starts.length === 1, next == null];
    return [items, make("p.pager", make("span.muted", range), !(back.disabled && on.disabled) && [back, on]), page];
  }
}
