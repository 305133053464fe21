// Deleting, copying and restoring files. Each request names the file that the member was shown, as a condition, so the
// store refuses it if another has taken its place. That also makes it safe to repeat a request whose answer was lost.
import { children, type Client, eachOf, escapeUrl, type Fields, isRefusal, text, unless } from "./http";
import { checked, currentEntry, element, type Entry, head, versioning, versionOf, versionsOf } from "./s3";

const BATCH = 1000;
const CHANGED = "It has changed since the page showed it, so it was left as it is. Look at it again.";

export class Changed extends Error {}
export const changed = (key: string) => new Changed(`${key}: ${CHANGED}`);

/** The id alone does not tell, since "null" passes to each file that is stored while versions are not kept. */
export const isSame = (a: Entry, b: Entry) => a.etag === b.etag && a.date === b.date;

/** The condition that a name holds the file with this ETag, or none. */
export const holding = (etag?: string): Fields => (etag ? { "if-match": etag } : { "if-none-match": "*" });

/** While a bucket has stopped keeping versions, each write of a name erases this one, current or not. */
export const nullVersion = (versions: Entry[]) => versions.find((it) => it.version === "null" && !it.isDeletion);

/** Returns why, for each entry that stays. */
async function deleteBatch(client: Client, bucket: string, entries: Entry[], byDate = true) {
  const objects = entries.map(({ key, version, etag, size, date }) => {
    const name = element("Key", key) + (version ? element("VersionId", version) : "");
    const when = byDate ? element("LastModifiedTime", new Date(date).toUTCString()) : "";
    const condition = (etag && element("ETag", etag)) + when + element("Size", size);
    return `<Object>${name}${version && version !== "null" ? "" : condition}</Object>`;
  });
  const body = `<Delete>${element("Quiet", "true")}${objects.join("")}</Delete>`;
  const { xml } = await client.send({ method: "POST", path: bucket, query: { delete: "" }, ...checked(body) });
  const kept: { key: string; why: string }[] = [];
  await eachOf(children(xml, "Error"), async (error) => {
    const [key, version, code] = [text(error, "Key"), text(error, "VersionId") || undefined, text(error, "Code")];
    if (code === "NoSuchKey") return;
    if (code !== "PreconditionFailed") return void kept.push({ key, why: text(error, "Message") || code });
    const isIt = (it: Entry) => it.key === key && it.version === version;
    const now = version ? (await versionsOf(client, bucket, key)).find(isIt) : await currentEntry(client, bucket, key);
    // An earlier try has deleted it.
    if (!now) return;
    // The store does not go by the date of an upload in parts if an earlier file may have had the same.
    const isAsShown = byDate && entries.some((it) => isIt(it) && isSame(it, now));
    kept.push(...(isAsShown ? await deleteBatch(client, bucket, [now], false) : [{ key, why: CHANGED }]));
  });
  return kept;
}

/**
 * Deletes all that it can, and then fails if anything stays. A key's current version goes last, and only if all its
 * older ones have gone. Otherwise one that is locked would come back.
 */
export async function deleteEntries(client: Client, bucket: string, entries: Entry[], onGone?: (n: number) => void) {
  const kept = new Map<string, string>();
  let gone = 0;
  for (const isLatest of [false, true]) {
    const due = entries.filter((it) => it.isLatest === isLatest && !kept.has(it.key));
    for (let at = 0; at < due.length; at += BATCH) {
      const batch = due.slice(at, at + BATCH);
      const refused = await deleteBatch(client, bucket, batch);
      for (const { key, why } of refused) kept.set(key, why);
      gone += batch.length - refused.length;
      onGone?.(gone);
    }
  }
  const [first] = kept;
  if (first) throw new Error(`${kept.size > 1 ? `${kept.size} files stay, such as ` : ""}${first.join(": ")}`);
}

interface Destination {
  bucket: string;
  key: string;
  /** The ETag of the file that may be replaced. */
  replaces?: string;
  headers: Fields;
}

export async function copy(client: Client, bucket: string, { key, version, etag }: Entry, to: Destination) {
  const headers = {
    "x-amz-copy-source": `${bucket}/${escapeUrl(key)}${version ? `?versionId=${escapeUrl(version)}` : ""}`,
    "x-amz-copy-source-if-match": etag,
    ...holding(to.replaces),
    ...to.headers,
  };
  try {
    await client.send({ method: "PUT", path: `${to.bucket}/${to.key}`, headers });
  } catch (error) {
    if (!isRefusal(error, 404, 412)) throw error;
    // The answer to an earlier try may have been lost.
    const isCopied = etag !== to.replaces && (await currentEntry(client, to.bucket, to.key))?.etag === etag;
    if (!isCopied) throw changed(key);
  }
}

/** `undefined` for a key that may not read it. */
export async function cannedAcl(client: Client, bucket: string, entry: Entry) {
  const query = { acl: "", ...versionOf(entry) };
  const answer = await client.send({ method: "GET", path: `${bucket}/${entry.key}`, query }).catch(unless(403));
  if (!answer) return undefined;
  const groups = children(answer.xml, "URI").map((it) => it.textContent);
  if (groups.length === 0) return "private";
  if (groups.some((it) => it.endsWith("/AuthenticatedUsers"))) return "authenticated-read";
  return groups.length > 1 ? "public-read-write" : "public-read";
}

/** A copy takes all other headers from its source. */
export function uncopiedHeaders(header: (name: string) => string, acl = "private") {
  const headers: Fields = acl === "private" ? {} : { "x-amz-acl": acl };
  for (const name of ["x-amz-storage-class", "x-amz-website-redirect-location"]) {
    if (header(name)) headers[name] = header(name);
  }
  return headers;
}

export interface Restoration {
  entry: Entry;
  to: Destination;
  /** The version that it erases, since the bucket has stopped keeping them. */
  erases?: Entry;
  /** Whether others lose a file that they could read. */
  hides: boolean;
}

/** What it takes to copy a version on top of the others. Nobody gets to read it who cannot read both it and the current one. */
export async function planRestoration(client: Client, bucket: string, entry: Entry, shown: Entry[]) {
  const current = shown.find((it) => it.isLatest && !it.isDeletion);
  const [setting, { header }, itsAcl, currentAcl] = await Promise.all([
    versioning(client, bucket),
    head(client, bucket, entry),
    cannedAcl(client, bucket, entry),
    current && cannedAcl(client, bucket, current),
  ]);
  const acl = itsAcl && itsAcl === currentAcl ? itsAcl : "private";
  return {
    entry,
    to: { bucket, key: entry.key, replaces: current?.etag, headers: uncopiedHeaders(header, acl) },
    erases: setting === "Enabled" || entry.version === "null" ? undefined : nullVersion(shown),
    hides: acl !== (currentAcl ?? itsAcl ?? acl),
  } satisfies Restoration;
}
