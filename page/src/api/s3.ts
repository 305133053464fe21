// The calls of S3 that the page makes.
import { md5 } from "@noble/hashes/legacy.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { children, type Client, escapeUrl, isRefusal, Refusal, text, unless } from "./http";

/** An object, or one version of it. */
export interface Name {
  key: string;
  version?: string;
}

export interface Entry extends Name {
  size: number;
  etag: string;
  date: string;
  isLatest: boolean;
  /** A delete marker. */
  isDeletion: boolean;
}

/** The parameters that ask for a later page of a listing. */
export type Cursor = Record<string, string>;

export interface Page {
  folders: string[];
  entries: Entry[];
  next?: Cursor;
}

export interface Listing {
  bucket: string;
  prefix: string;
  /** Stop at folders. */
  shallow?: boolean;
  versions?: boolean;
  size?: number;
  /** Further parameters. */
  more?: Cursor;
  signal?: AbortSignal;
}

export interface Unfinished {
  key: string;
  id: string;
  date: string;
}

export const base64 = (bytes: Uint8Array) => btoa(String.fromCharCode(...bytes));
export const element = (name: string, content: string | number) =>
  `<${name}>${String(content).replace(/[<>&\r\n\t]/g, (char) => `&#${char.charCodeAt(0)};`)}</${name}>`;
export const checked = (body: string) => ({ body, headers: { "content-md5": base64(md5(utf8ToBytes(body))) } });
const decoded = (parent: Element | undefined, name: string) =>
  decodeURIComponent(text(parent, name).replaceAll("+", " "));
const isTruncated = (xml: Element | undefined) => text(xml, "IsTruncated") === "true";
export const versionOf = ({ version }: Name): Cursor => (version ? { versionId: version } : {});

export async function listBuckets(client: Client) {
  const { xml } = await client.send({ method: "GET", path: "" });
  return children(xml, "Bucket").map((bucket) => text(bucket, "Name"));
}

export const createBucket = (client: Client, bucket: string, keepsVersions: boolean) =>
  client.send({ method: "PUT", path: bucket, headers: keepsVersions ? { "x-cobble-versioning": "Enabled" } : {} });
export const deleteBucket = (client: Client, bucket: string) => client.send({ method: "DELETE", path: bucket });

/** One of the settings of a bucket or a file, if it has that. */
export const setting = (client: Client, path: string, name: string) =>
  client.send({ method: "GET", path, query: { [name]: "" } }).catch(unless(404));

/** Without a body, it removes the setting. */
export function set(client: Client, bucket: string, name: string, body?: string) {
  return client.send({
    method: body ? "PUT" : "DELETE",
    path: bucket,
    query: { [name]: "" },
    ...(body && checked(body)),
  });
}

/** "unknown" for a key or a guest that may not read the setting. */
export async function versioning(client: Client, bucket: string) {
  try {
    const { xml } = await client.send({ method: "GET", path: bucket, query: { versioning: "" } });
    return (text(xml, "Status") || "never") as "Enabled" | "Suspended" | "never";
  } catch (error) {
    if (isRefusal(error, 403)) return "unknown";
    throw error;
  }
}

export function keepVersions(client: Client, bucket: string) {
  const body = `<VersioningConfiguration>${element("Status", "Enabled")}</VersioningConfiguration>`;
  return client.send({ method: "PUT", path: bucket, query: { versioning: "" }, body });
}

/** Among many deleted keys a page may be empty and yet not the last. This yields no such page. */
export async function* pages(client: Client, listing: Listing, from: Cursor = {}): AsyncGenerator<Page, void> {
  const { bucket, prefix, shallow, versions, size = 1000, more, signal } = listing;
  const kind: Cursor = versions ? { versions: "" } : { "list-type": "2" };
  const fixed = { ...kind, prefix, "encoding-type": "url", "max-keys": `${size}`, ...(shallow && { delimiter: "/" }) };
  for (let next: Cursor | undefined = from; next;) {
    const { xml } = await client.send({ method: "GET", path: bucket, query: { ...fixed, ...more, ...next }, signal });
    const folders = children(xml, "CommonPrefixes").map((it) => decoded(it, "Prefix"));
    const entries = [...(xml?.querySelectorAll("Contents, Version, DeleteMarker") ?? [])].map((it) => ({
      key: decoded(it, "Key"),
      version: text(it, "VersionId") || undefined,
      size: Number(text(it, "Size")),
      etag: text(it, "ETag"),
      date: text(it, "LastModified"),
      isLatest: text(it, "IsLatest") !== "false",
      isDeletion: it.tagName === "DeleteMarker",
    }));
    const position = text(xml, "NextVersionIdMarker");
    const cursor: Cursor = versions
      ? { "key-marker": decoded(xml, "NextKeyMarker"), ...(position && { "version-id-marker": position }) }
      : { "continuation-token": text(xml, "NextContinuationToken") };
    next = isTruncated(xml) ? cursor : undefined;
    if (folders.length || entries.length) yield { folders, entries, next };
  }
}

export async function onePage(client: Client, listing: Listing, from?: Cursor): Promise<Page> {
  return (await pages(client, listing, from).next()).value ?? { folders: [], entries: [] };
}

/** Those of a page's folders that hold only older versions. That page of versions began after the name `after`. */
export async function deletedFolders(client: Client, listing: Listing, folders: string[], after?: string) {
  const left = new Set(folders);
  // Such a page has every live name of its range, so the first name beyond it comes within one page more.
  let passed = 0;
  for await (const page of pages(client, { ...listing, versions: false }, after ? { "start-after": after } : {})) {
    for (const folder of page.folders) left.delete(folder);
    passed += page.folders.length + page.entries.length;
    if (left.size === 0 || passed > (listing.size ?? 1000)) break;
  }
  return [...left];
}

export async function listAll(client: Client, listing: Listing) {
  const found: Entry[] = [];
  for await (const { entries } of pages(client, listing)) found.push(...entries);
  return found;
}

export async function currentEntry(client: Client, bucket: string, key: string) {
  return (await onePage(client, { bucket, prefix: key, size: 1 })).entries.find((it) => it.key === key);
}

/** The current one first, and then from new to old. Older delete markers may be out of place. */
export async function versionsOf(client: Client, bucket: string, key: string) {
  const found: Entry[] = [];
  for await (const { entries } of pages(client, { bucket, prefix: key, versions: true })) {
    found.push(...entries.filter((it) => it.key === key));
    if (entries.some((it) => it.key !== key)) break;
  }
  // Not by date, since an upload in parts is dated by its start.
  return found.sort((a, b) => Number(b.isLatest) - Number(a.isLatest));
}

export function head(client: Client, bucket: string, name: Name) {
  return client.send({ method: "HEAD", path: `${bucket}/${name.key}`, query: versionOf(name) }).catch((error) => {
    // An answer to HEAD gives no reason.
    if (isRefusal(error, 403))
      throw new Refusal(403, "", "You may not read this file. Your link or key may have ended.");
    throw isRefusal(error, 404, 405) ? new Error("This file has been deleted.") : error;
  });
}

/** For a key that may not list. */
export async function entryOf(client: Client, bucket: string, key: string): Promise<Entry> {
  const { header } = await head(client, bucket, { key });
  const [size, etag, date] = [Number(header("content-length")), header("etag"), header("last-modified")];
  return { key, size, etag, date, isLatest: true, isDeletion: false };
}

export function createFolder(client: Client, bucket: string, prefix: string) {
  // Another tool may have stored something under this very name.
  const headers = { "if-none-match": "*" };
  return client.send({ method: "PUT", path: `${bucket}/${prefix}`, headers, body: "" }).catch(unless(412));
}

/** It lasts long enough for a picture that is scrolled to much later. */
export const pictureUrl = (client: Client, bucket: string, name: Name) =>
  client.presign(`${bucket}/${name.key}`, versionOf(name), 12 * 3600);

/** The browser saves what this leads to, and never shows it. */
export function downloadUrl(client: Client, bucket: string, name: Name) {
  const disposition = `attachment; filename*=UTF-8''${escapeUrl(name.key.split("/").at(-1) ?? "")}`;
  const query = { ...versionOf(name), "response-content-disposition": disposition };
  return client.presign(`${bucket}/${name.key}`, query, 3600);
}

export async function unfinishedUploads(client: Client, bucket: string, prefix: string, signal?: AbortSignal) {
  const found: Unfinished[] = [];
  for (let from: Cursor = {}; ;) {
    const query = { uploads: "", prefix, "encoding-type": "url", ...from };
    const { xml } = await client.send({ method: "GET", path: bucket, query, signal });
    for (const it of children(xml, "Upload")) {
      found.push({ key: decoded(it, "Key"), id: text(it, "UploadId"), date: text(it, "Initiated") });
    }
    if (!isTruncated(xml)) return found;
    from = { "key-marker": decoded(xml, "NextKeyMarker"), "upload-id-marker": text(xml, "NextUploadIdMarker") };
  }
}

/** The ETag of each part that has arrived, by its number. */
export async function listParts(client: Client, path: string, uploadId: string, signal: AbortSignal) {
  const parts = new Map<number, string>();
  for (let from: Cursor = {}; ;) {
    const { xml } = await client.send({ method: "GET", path, query: { uploadId, ...from }, signal });
    for (const it of children(xml, "Part")) parts.set(Number(text(it, "PartNumber")), text(it, "ETag"));
    if (!isTruncated(xml)) return parts;
    from = { "part-number-marker": text(xml, "NextPartNumberMarker") };
  }
}

export async function abortUpload(client: Client, path: string, uploadId: string) {
  try {
    await client.send({ method: "DELETE", path, query: { uploadId } });
  } catch (error) {
    if (!isRefusal(error, 404)) throw error;
  }
}
