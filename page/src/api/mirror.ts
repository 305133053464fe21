// A website is a whole bucket, so a folder is copied to one of its own, and the rest of its bucket stays private.
// The page tags that bucket, and each copy. It replaces, erases or publishes nothing else there without asking.
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import { copy, deleteEntries, isSame } from "./changes";
import { children, type Client, eachOf, type Fields, ifSuspended, text, unless } from "./http";
import { element, type Entry, head, listAll, listBuckets, setting } from "./s3";
import { publishBucket } from "./website";

const TAG = "published-from";
const HEADERS = "content-type content-encoding content-language content-disposition cache-control expires".split(" ");
const REDIRECT = "x-amz-website-redirect-location";

const hash = (words: string) => bytesToHex(sha256(utf8ToBytes(words)));
const folderMark = (bucket: string, folder: string) => hash(`${bucket}/${folder}`);

/** All that a visitor gets of a file. */
async function contentOf(client: Client, bucket: string, file: Entry) {
  const answer = await head(client, bucket, file).catch(unless(400, 403));
  const target = answer?.header(REDIRECT);
  const redirect: Fields = target ? { [REDIRECT]: target } : {};
  const headers = [...HEADERS.map((name) => answer?.header(name)), ...Object.values(redirect)];
  return { all: JSON.stringify([file.etag, ...headers]), redirect };
}

/** It covers the name and the content, since tags come along when a member moves a file or changes its headers. */
const fileMark = (site: string, name: string, content: string) => hash(`${site}/${name}\n${content}`);

/** `path` is a bucket or a file. */
async function markOf(client: Client, path: string) {
  const tags = children((await setting(client, path, "tagging").catch(unless(403)))?.xml, "Tag");
  const tag = tags.find((it) => text(it, "Key") === TAG);
  return text(tag, "Value");
}

/** The buckets to which any of these folders has been copied, and the suspended ones, which do not tell. */
export async function sitesOf(client: Client, bucket: string, folders: string[]) {
  const byMark = new Map(folders.map((folder) => [folderMark(bucket, folder), folder]));
  const marked = await eachOf(await listBuckets(client), async (site) => ({
    site,
    mark: await markOf(client, site).catch(ifSuspended),
  }));
  const copies = marked.flatMap(({ site, mark }) => {
    const folder = byMark.get(mark);
    return folder === undefined ? [] : [{ site, folder }];
  });
  return { copies, suspended: marked.filter((it) => it.mark === "suspended").map((it) => it.site) };
}

async function takeBucket(client: Client, site: string, mark: string) {
  if ((await listBuckets(client)).includes(site)) {
    if ((await markOf(client, site)) === mark) return;
    throw new Error(`Your bucket ${site} holds something else, or was made to. Choose a name that is not in use.`);
  }
  // The store refuses this if the bucket has been made meanwhile, without the tag.
  const tags = `<Tags><Tag>${element("Key", TAG)}${element("Value", mark)}</Tag></Tags>`;
  const body = `<CreateBucketConfiguration>${tags}</CreateBucketConfiguration>`;
  await client.send({ method: "PUT", path: site, body });
}

/** By their names within the folder. */
async function filesIn(client: Client, bucket: string, prefix: string) {
  const files = (await listAll(client, { bucket, prefix })).filter((it) => !it.key.endsWith("/"));
  return new Map(files.map((it) => [it.key.slice(prefix.length), it]));
}

/** The names by which the copy in `site` differs from its folder. */
export async function differences(client: Client, bucket: string, folder: string, site: string) {
  const [wanted, held] = await Promise.all([filesIn(client, bucket, folder), filesIn(client, site, "")]);
  const unlike = [...wanted].filter(([name, file]) => held.get(name)?.etag !== file.etag).map(([name]) => name);
  return {
    missing: unlike.filter((name) => !held.has(name)),
    outdated: unlike.filter((name) => held.has(name)),
    extra: [...held.keys()].filter((name) => !wanted.has(name)),
  };
}

const isPage = (name: string) => /\.html?$/i.test(name);

interface Mirror {
  bucket: string;
  folder: string;
  site: string;
  /** What the member has chosen for files in `site` that the page has not put there. */
  choice?: { files: Entry[]; erase: boolean };
  onProgress(left: number): void;
}

/**
 * Brings the copies in `site` up to date, and publishes it. If it holds other files, which `choice` does not cover,
 * this changes nothing and returns them.
 */
export async function publishFolder(client: Client, { bucket, folder, site, choice, onProgress }: Mirror) {
  await takeBucket(client, site, folderMark(bucket, folder));
  const [wanted, held] = await Promise.all([filesIn(client, bucket, folder), filesIn(client, site, "")]);
  const leave = ({ key }: Entry) => [wanted, held].forEach((files) => files.delete(key));
  await eachOf([...held.values()], async (file) => {
    const source = wanted.get(file.key);
    if (source?.etag !== file.etag) return;
    const [a, b] = await Promise.all([contentOf(client, bucket, source), contentOf(client, site, file)]);
    if (a.all === b.all) leave(file);
  });

  const stale = [...held.values()];
  const areCopies = await eachOf(stale, async (file) => {
    const [mark, content] = await Promise.all([markOf(client, `${site}/${file.key}`), contentOf(client, site, file)]);
    return mark === fileMark(site, file.key, content.all);
  });
  const others = stale.filter((_, at) => !areCopies[at]);
  const shown = new Map(choice?.files.map((it) => [it.key, it]));
  const wasShown = (file: Entry, then = shown.get(file.key)) => then && isSame(then, file);
  if (!others.every((it) => wasShown(it))) return others;
  if (!choice?.erase) others.forEach(leave);

  // First, so that a full quota keeps nothing public that the member has withdrawn.
  const withdrawn = [...held.values()].filter((it) => !wanted.has(it.key));
  await deleteEntries(client, site, withdrawn);
  let left = wanted.size;
  const update = async ([key, source]: [string, Entry]) => {
    const { all, redirect } = await contentOf(client, bucket, source);
    const mark = fileMark(site, key, all);
    const headers = { ...redirect, "x-amz-tagging-directive": "REPLACE", "x-amz-tagging": `${TAG}=${mark}` };
    await copy(client, bucket, source, { bucket: site, key, replaces: held.get(key)?.etag, headers });
    onProgress(--left);
  };
  // Pages go last, so that none is live before the pictures and styles that it needs.
  for (const arePages of [false, true])
    await eachOf(
      [...wanted].filter(([key]) => isPage(key) === arePages),
      update,
    );
  await publishBucket(client, site);
  return [];
}
