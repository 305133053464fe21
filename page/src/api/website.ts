// Publishing. A website is a whole bucket, so a folder is copied to one of its own, and the rest of its bucket stays private.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { children, type Client, text } from "./http";
import { call } from "./iam";
import { copy, createBucket, deleteObjects, element, listBuckets, onePage, pages, set, setting } from "./s3";

const STATEMENT = "PublishedWebsite";
/** On a bucket that the page fills from a folder. Only such a one is ever emptied of other files. */
const SOURCE_TAG = "published-from";
const COPIES_AT_ONCE = 6;

/** It keeps the policy's other statements. */
async function setPublic(client: Client, bucket: string, isPublic: boolean) {
  const policy = JSON.parse((await setting(client, bucket, "policy"))?.body ?? '{"Version": "2012-10-17"}');
  const Statement = [policy.Statement ?? []].flat().filter((it) => it.Sid !== STATEMENT);
  const Resource = `arn:aws:s3:::${bucket}/*`;
  if (isPublic) Statement.push({ Sid: STATEMENT, Effect: "Allow", Principal: "*", Action: "s3:GetObject", Resource });
  await set(client, bucket, "policy", Statement.length ? JSON.stringify({ ...policy, Statement }) : undefined);
  return Statement;
}

export const isWebsite = async (client: Client, bucket: string) => Boolean(await setting(client, bucket, "website"));

export async function publishBucket(client: Client, bucket: string) {
  await setPublic(client, bucket, true);
  if (await isWebsite(client, bucket)) return;
  const index = `<IndexDocument>${element("Suffix", "index.html")}</IndexDocument>`;
  const missing = `<ErrorDocument>${element("Key", "404.html")}</ErrorDocument>`;
  await set(client, bucket, "website", `<WebsiteConfiguration>${index}${missing}</WebsiteConfiguration>`);
}

/** Returns whether the bucket's policy still allows anything. */
export async function unpublish(client: Client, bucket: string) {
  const left = await setPublic(client, bucket, false);
  await set(client, bucket, "website");
  return left.some((it) => it.Effect === "Allow");
}

async function takeBucket(client: Client, site: string, source: string) {
  if (!(await listBuckets(client)).includes(site)) await createBucket(client, site);
  const mark = bytesToHex(sha256(utf8ToBytes(source)));
  const tags = children((await setting(client, site, "tagging"))?.xml, "Tag");
  if (tags.some((tag) => text(tag, "Key") === SOURCE_TAG && text(tag, "Value") === mark)) return;
  const { entries } = await onePage(client, { bucket: site, prefix: "", versions: true, size: 1 });
  if (tags.length || entries.length) throw new Error(`Your bucket ${site} holds something else. Choose another name.`);
  const tag = `<Tag>${element("Key", SOURCE_TAG)}${element("Value", mark)}</Tag>`;
  await set(client, site, "tagging", `<Tagging><TagSet>${tag}</TagSet></Tagging>`);
}

/** The ETag of each file, by its name within the folder. */
async function etags(client: Client, bucket: string, prefix: string, signal: AbortSignal) {
  const found = new Map<string, string>();
  for await (const { entries } of pages(client, { bucket, prefix, signal })) {
    for (const { key, etag } of entries) if (!key.endsWith("/")) found.set(key.slice(prefix.length), etag);
  }
  return found;
}

interface Mirror {
  bucket: string;
  folder: string;
  site: string;
  signal: AbortSignal;
  onProgress(left: number): void;
}

/** Makes the bucket `site` equal to the folder, and publishes it. Doing it again copies only what has changed. */
export async function publishFolder(client: Client, { bucket, folder, site, signal, onProgress }: Mirror) {
  await takeBucket(client, site, `${bucket}/${folder}`);
  const [wanted, held] = await Promise.all([etags(client, bucket, folder, signal), etags(client, site, "", signal)]);
  const changed = [...wanted.keys()].filter((name) => wanted.get(name) !== held.get(name));
  while (changed.length) {
    signal.throwIfAborted();
    onProgress(changed.length);
    const names = changed.splice(-COPIES_AT_ONCE);
    await Promise.all(names.map((name) => copy(client, bucket, { key: folder + name }, `${site}/${name}`)));
  }
  const gone = [...held.keys()].filter((name) => !wanted.has(name)).map((key) => ({ key }));
  while (gone.length) await deleteObjects(client, site, gone.splice(-1000), signal);
  signal.throwIfAborted();
  await publishBucket(client, site);
}

export async function listDomains(client: Client, Bucket: string) {
  const xml = await call(client, "ListDomains", { Bucket });
  return { proof: text(xml, "Proof"), hosts: children(xml, "member").map((it) => text(it, "Host")) };
}

export const addDomain = (client: Client, Bucket: string, Host: string) => call(client, "AddDomain", { Bucket, Host });
export const deleteDomain = (client: Client, Bucket: string, Host: string) =>
  call(client, "DeleteDomain", { Bucket, Host });
