// Protecting a bucket: object lock, with a rolling default retention in compliance mode.
import { children, type Client, isRefusal, text, unless } from "./http";
import { checked, element, keepVersions, set, setting, versioning } from "./s3";

const RULE = "ProtectedBackups";

export interface Protection {
  /** For how long a replaced or deleted file stays, while protection is on. */
  days?: number;
  /** Until when an earlier protection keeps each current file, if that outlasts `days`. */
  until?: string;
  /** Whether another tool has set a default retention, which turning this on would replace. */
  hasOtherDefault: boolean;
  /** After how many days the page's rule erases older versions, or 0. It outlasts the protection. */
  erasesAfter: number;
}

/** `null` for a key that may not read the setting. */
export async function protection(client: Client, bucket: string): Promise<Protection | null> {
  try {
    const [answer, lifecycle] = await Promise.all([
      setting(client, bucket, "object-lock"),
      setting(client, bucket, "lifecycle").catch(unless(403)),
    ]);
    const rule = children(lifecycle?.xml, "Rule").find(
      (it) => text(it, "ID") === RULE && text(it, "Status") === "Enabled",
    );
    const erasesAfter = Number(text(rule, "NoncurrentDays"));
    const state = answer?.header("x-cobble-rolling-retention");
    const days = Number(text(answer?.xml, "Days")) + 365 * Number(text(answer?.xml, "Years"));
    if (state !== "on") return { until: state || undefined, hasOtherDefault: days > 0, erasesAfter };
    const until = answer?.header("x-cobble-earlier-retention") || undefined;
    return { days, until, hasOtherDefault: false, erasesAfter };
  } catch (error) {
    if (isRefusal(error, 403)) return null;
    throw error;
  }
}

/** The store refuses a bare carriage return, which XML reads as a line feed. */
const serialize = (rule: Element) => new XMLSerializer().serializeToString(rule).replaceAll("\r", "&#13;");

/** Has older versions erased after so many days, or no longer. It keeps the bucket's other rules. */
async function setExpiry(client: Client, bucket: string, days?: number) {
  const rules = children((await setting(client, bucket, "lifecycle"))?.xml, "Rule");
  const others = rules.filter((it) => text(it, "ID") !== RULE).map(serialize);
  if (!days && others.length === rules.length) return;
  const own = [
    element("ID", RULE) + element("Status", "Enabled") + "<Filter/>",
    `<NoncurrentVersionExpiration>${element("NoncurrentDays", days ?? 0)}</NoncurrentVersionExpiration>`,
    `<Expiration>${element("ExpiredObjectDeleteMarker", "true")}</Expiration>`,
  ];
  const all = others.join("") + (days ? `<Rule>${own.join("")}</Rule>` : "");
  await set(client, bucket, "lifecycle", all && `<LifecycleConfiguration>${all}</LifecycleConfiguration>`);
}

function setDefault(client: Client, bucket: string, rule: string, token = {}) {
  const { body, headers } = checked(
    `<ObjectLockConfiguration>${element("ObjectLockEnabled", "Enabled")}${rule}</ObjectLockConfiguration>`,
  );
  return client.send({
    method: "PUT",
    path: bucket,
    query: { "object-lock": "" },
    body,
    headers: { ...headers, ...token },
  });
}

export async function protect(client: Client, bucket: string, days: number, erasesOld: boolean) {
  if ((await versioning(client, bucket)) !== "Enabled") await keepVersions(client, bucket);
  const rule = `<Rule><DefaultRetention>${element("Mode", "COMPLIANCE")}${element("Days", days)}</DefaultRetention></Rule>`;
  await setDefault(client, bucket, rule, { "x-amz-bucket-object-lock-token": "rolling" });
  await setExpiry(client, bucket, erasesOld ? days : undefined);
}

export const endProtection = (client: Client, bucket: string) => setDefault(client, bucket, "");
