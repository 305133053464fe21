// Putting a folder back to a date. It only adds versions and delete markers, so it loses nothing, and another rewind undoes
// it. Unless asked to, it opens no file wider than that is now. crates/remote/src/rewind.rs does the same for a terminal.
import { messageOf } from "../format";
import { Changed, changed, copy, holding } from "./changes";
import { type Client, eachOf, isRefusal, unless } from "./http";
import { currentEntry, type Entry, type Name, pages, versionOf } from "./s3";

/** As a header, it has the store refuse a change that would erase a version. crates/s3/src/ops/rewind.rs has the rest. */
const REWIND = { "x-cobble-rewind": "true" };
/** From narrow to wide. */
const ACLS = ["private", "authenticated-read", "public-read", "public-read-write"];

/** A file that is not as it was. */
export interface Change {
  key: string;
  now?: Entry;
  past?: Entry;
  /** The ACL that its copy gets, as a place in `ACLS`. */
  acl: number;
}

export interface Plan {
  changes: Change[];
  /** The keys whose old version is more open than they will be, for want of consent. No ACL has a date. */
  narrower: string[];
  /** The date of the newest version of all. Going back to it undoes the changes. */
  latest: number;
}

export interface Terms {
  bucket: string;
  /** Whether a file gets its old ACL although that is wider than its present one. */
  publishes: boolean;
}

const file = (entry?: Entry) => (entry?.isDeletion ? undefined : entry);

/** What a listing does not show of a version. `undefined` if it is gone, or if this key may not read it. */
async function details(client: Client, bucket: string, name: Name) {
  const request = { method: "HEAD", path: `${bucket}/${name.key}`, query: versionOf(name), headers: REWIND };
  const answer = await client.send(request).catch(unless(403, 404));
  if (!answer) return undefined;
  return { digest: answer.header("x-cobble-digest"), acl: Number(answer.header("x-cobble-acl")) };
}

async function compare(client: Client, { bucket, publishes }: Terms, listed: Change) {
  const [key, now, past] = [listed.key, file(listed.now), file(listed.past)];
  const old = past && (await details(client, bucket, past));
  if (!past || !old) return { change: { key, now, past, acl: 0 }, differs: Boolean(now ?? past), isNarrower: false };
  const hasItsBytes = now?.etag === past.etag && now.size === past.size;
  const present = now && (hasItsBytes || old.acl > 0) ? await details(client, bucket, now) : undefined;
  const acl = publishes ? old.acl : Math.min(old.acl, present?.acl ?? 0);
  const isSame = hasItsBytes && present?.digest === old.digest && present.acl === acl;
  return { change: { key, now, past, acl }, differs: !isSame, isNarrower: acl !== old.acl };
}

/** `time` is in milliseconds, and stands for its whole second. */
export async function planRewind(client: Client, terms: Terms, prefix: string, time: number) {
  const plan: Plan = { changes: [], narrower: [], latest: 0 };
  const written: Change[] = [];
  let open: Change | undefined;
  const close = () => open && open.now !== open.past && written.push(open);
  for await (const { entries } of pages(client, { bucket: terms.bucket, prefix, versions: true, more: REWIND })) {
    for (const entry of entries) {
      if (open?.key !== entry.key) {
        close();
        open = { key: entry.key, now: entry, acl: 0 };
      }
      const date = Date.parse(entry.date);
      plan.latest = Math.max(plan.latest, date);
      if (Math.floor(date / 1000) <= Math.floor(time / 1000)) open.past ??= entry;
    }
  }
  close();
  for (const { change, differs, isNarrower } of await eachOf(written, (it) => compare(client, terms, it))) {
    if (differs) plan.changes.push(change);
    if (isNarrower) plan.narrower.push(change.key);
  }
  return plan;
}

/** Returns the ACL that the file has got, which is private if the store refuses another. */
async function restore(client: Client, { bucket, publishes }: Terms, past: Entry, { key, now, acl }: Change) {
  const copyAs = (it: number) =>
    copy(client, bucket, past, {
      bucket,
      key,
      replaces: now?.etag,
      headers: { ...REWIND, ...(it > 0 && { "x-amz-acl": ACLS[it] }) },
    }).then(() => it);
  // Its owner may have closed it since it was listed.
  const allowed = acl > 0 && !publishes ? Math.min(acl, (await details(client, bucket, { key }))?.acl ?? 0) : acl;
  return (allowed > 0 ? await copyAs(allowed).catch(unless(403)) : undefined) ?? copyAs(0);
}

async function hide(client: Client, bucket: string, { key, now }: Change) {
  const request = { method: "DELETE", path: `${bucket}/${key}`, headers: { ...REWIND, ...holding(now?.etag) } };
  const answer = await client.send(request).catch(unless(404, 412));
  // The answer to an earlier try may have been lost.
  if (!answer && (await currentEntry(client, bucket, key))) throw changed(key);
  return 0;
}

/**
 * Changes all that it can, and then fails if anything is left. Deletions come last, so a stop leaves no file missing.
 * Returns the keys that are less open than planned.
 */
export async function rewind(client: Client, terms: Terms, changes: Change[], onDone: (n: number) => void) {
  const left: string[] = [];
  const narrower: string[] = [];
  let done = 0;
  async function make(change: Change) {
    const { key, past, acl } = change;
    try {
      if ((await (past ? restore(client, terms, past, change) : hide(client, terms.bucket, change))) !== acl) {
        narrower.push(key);
      }
      onDone(++done);
    } catch (error) {
      if (!(error instanceof Changed || isRefusal(error, 400) || (!past && isRefusal(error, 403)))) throw error;
      left.push(error instanceof Changed ? error.message : `${key}: ${messageOf(error)}`);
    }
  }
  for (const isDeletion of [false, true]) {
    await eachOf(
      changes.filter((it) => !it.past === isDeletion),
      make,
    );
  }
  if (left.length) throw new Error(`Not all could be put back. ${left[0]}`);
  return narrower;
}
