// Publishing a bucket as a website, and finding out what visitors get.
import { children, Client, eachOf, text, unless } from "./http";
import { call } from "./iam";
import { currentEntry, element, onePage, set, setting } from "./s3";

const STATEMENT = "PublishedWebsite";
const [INDEX, MISSING] = ["index.html", "404.html"];
/** Each file can be public by an ACL of its own, and to learn that takes a request. */
export const MOST_FILES_TRIED = 20;

/** It keeps the policy's other statements. */
async function setPublic(client: Client, bucket: string, isOpen: boolean) {
  const policy = JSON.parse((await setting(client, bucket, "policy"))?.body ?? '{"Version": "2012-10-17"}');
  const Statement = [policy.Statement ?? []].flat().filter((it) => it.Sid !== STATEMENT);
  const Resource = `arn:aws:s3:::${bucket}/*`;
  if (isOpen) Statement.push({ Sid: STATEMENT, Effect: "Allow", Principal: "*", Action: "s3:GetObject", Resource });
  await set(client, bucket, "policy", Statement.length ? JSON.stringify({ ...policy, Statement }) : undefined);
}

/** Whether the bucket's policy or its ACL opens it to everybody. */
export const isPublic = async (client: Client, bucket: string) =>
  text((await setting(client, bucket, "policyStatus").catch(unless(403)))?.xml, "IsPublic") === "true";

export interface SiteState {
  site: string;
  /** "refused": it is set up as a website, but visitors may not read it. */
  status: "published" | "refused" | "off";
  /** The website's configuration, if publishing would not make the same again. */
  ownRules?: string;
  /** Whether the policy has the page's statement, and whether it allows anything else. */
  isOpenedByPage: boolean;
  hasOwnPolicy: boolean;
  /** Of a website that is off: files that a stranger has just read, and whether all were tried. */
  exposed: string[];
  isAllTried: boolean;
}

function ownRules(website: Awaited<ReturnType<typeof setting>>) {
  const { xml, body } = website ?? {};
  const isUsual = text(xml, "Suffix") === INDEX && text(xml, "Key") === MISSING && !text(xml, "RoutingRule");
  return isUsual ? undefined : body;
}

/** It asks as a stranger would, since policies, ACLs and blocks all have a say. */
const mayAnybodyRead = async (bucket: string, key: string) =>
  Boolean(await new Client().send({ method: "HEAD", path: `${bucket}/${key}` }).catch(unless(400, 403, 404)));

/** Those of the first files under `prefix` that anybody can read, by their names within it. */
export async function exposedIn(client: Client, bucket: string, prefix: string) {
  const { entries } = await onePage(client, { bucket, prefix, size: MOST_FILES_TRIED });
  const files = entries.filter((it) => !it.key.endsWith("/"));
  const areReadable = await eachOf(files, (it) => mayAnybodyRead(bucket, it.key));
  return files.filter((_, at) => areReadable[at]).map((it) => it.key.slice(prefix.length));
}

export async function siteState(client: Client, site: string): Promise<SiteState> {
  const [website, policy, { entries, next }] = await Promise.all([
    setting(client, site, "website"),
    setting(client, site, "policy"),
    onePage(client, { bucket: site, prefix: "", size: MOST_FILES_TRIED }),
  ]);
  const allowed = [JSON.parse(policy?.body ?? "{}").Statement ?? []].flat().filter((it) => it.Effect === "Allow");
  const index = await currentEntry(client, site, text(website?.xml, "Suffix") || INDEX);
  const keys = [...new Set([...(index ? [index] : []), ...entries].map((it) => it.key))];
  const isReadable = (key: string) => mayAnybodyRead(site, key);
  async function isVisited() {
    if (text(website?.xml, "RedirectAllRequestsTo")) return true;
    if (keys[0]) return isReadable(keys[0]);
    const block = await setting(client, site, "publicAccessBlock");
    return text(block?.xml, "RestrictPublicBuckets") !== "true" && isPublic(client, site);
  }
  const areReadable = website ? [] : await eachOf(keys, isReadable);
  return {
    site,
    status: website ? ((await isVisited()) ? "published" : "refused") : "off",
    ownRules: ownRules(website),
    isOpenedByPage: allowed.some((it) => it.Sid === STATEMENT),
    hasOwnPolicy: allowed.some((it) => it.Sid !== STATEMENT),
    exposed: keys.filter((_, at) => areReadable[at]),
    isAllTried: !next,
  };
}

/** The policy comes last, so that nothing is public if this is cut short. */
export async function publishBucket(client: Client, bucket: string) {
  if (!(await setting(client, bucket, "website"))) {
    const index = `<IndexDocument>${element("Suffix", INDEX)}</IndexDocument>`;
    const missing = `<ErrorDocument>${element("Key", MISSING)}</ErrorDocument>`;
    await set(client, bucket, "website", `<WebsiteConfiguration>${index}${missing}</WebsiteConfiguration>`);
  }
  await setPublic(client, bucket, true);
}

/** The configuration must go too, or files that are public by themselves would still be served. */
export async function unpublish(client: Client, shown: SiteState) {
  const rules = ownRules(await setting(client, shown.site, "website"));
  if (rules && rules !== shown.ownRules) {
    throw new Error("The website's rules have just changed, so it was not stopped. Cancel, and look again.");
  }
  await setPublic(client, shown.site, false);
  await set(client, shown.site, "website");
}

export async function listDomains(client: Client, Bucket: string) {
  const xml = await call(client, "ListDomains", { Bucket });
  return { proof: text(xml, "Proof"), hosts: children(xml, "member").map((it) => text(it, "Host")) };
}

export const addDomain = (client: Client, Bucket: string, Host: string) => call(client, "AddDomain", { Bucket, Host });
export const deleteDomain = (client: Client, Bucket: string, Host: string) =>
  call(client, "DeleteDomain", { Bucket, Host });
