// The calls of IAM that the page makes. A key's name, limits and end are the words of its "user name" (docs/members/guide.md).
import { children, type Client, escapeFields, type Key, text } from "./http";

export interface Terms {
  name: string;
  access: "full" | "read-only" | "add-only";
  /** Each is BUCKET or BUCKET/PREFIX. */
  only: string[];
  except: string[];
  /** The day, as YYYY-MM-DD, whose beginning in UTC ends the key. */
  until?: string;
}

export interface KeyInfo extends Terms {
  id: string;
  works: boolean;
  created: string;
}

export async function call(client: Client, Action: string, fields: Record<string, string> = {}) {
  const body = escapeFields({ Action, Version: "2010-05-08", ...fields });
  const headers = { "content-type": "application/x-www-form-urlencoded" };
  // A proof for signing in is good only once.
  const once = ["CreateAccessKey", "CreateLink", "SignIn"].includes(Action) || "Code" in fields;
  const query = client.key ? undefined : { "sign-in": "" };
  return (await client.send({ method: "POST", path: "", service: "iam", query, headers, body, once })).xml;
}

function parseTerms(user: string): Terms {
  const words = user.split(",");
  const values = (name: string) =>
    words.filter((it) => it.startsWith(`${name}=`)).map((it) => it.slice(name.length + 1));
  const access = words.find((it) => it === "read-only" || it === "add-only") ?? "full";
  return {
    name: values("name")[0] ?? "",
    access,
    only: values("only"),
    except: values("except"),
    until: values("until")[0],
  };
}

export const isUnlimited = ({ access, only }: Terms) => access === "full" && only.length === 0;

export const accountName = async (client: Client) => text(await call(client, "GetUser"), "UserName");

/** Oldest first. A limited key sees only itself. */
export async function listKeys(client: Client): Promise<KeyInfo[]> {
  return children(await call(client, "ListAccessKeys"), "member").map((it) => ({
    ...parseTerms(text(it, "UserName")),
    id: text(it, "AccessKeyId"),
    works: text(it, "Status") === "Active",
    created: text(it, "CreateDate"),
  }));
}

export async function createKey(client: Client, { name, access, only, except, until }: Terms): Promise<Key> {
  const words = [
    `name=${name}`,
    ...(access === "full" ? [] : [access]),
    ...only.map((place) => `only=${place}`),
    ...except.map((place) => `except=${place}`),
    ...(until ? [`until=${until}`] : []),
  ];
  if (words.some((word) => word.includes(","))) throw new Error("A key's name cannot have a comma.");
  const xml = await call(client, "CreateAccessKey", { UserName: words.join(",") });
  return { id: text(xml, "AccessKeyId"), secret: text(xml, "SecretAccessKey") };
}

export const deleteKey = (client: Client, id: string) => call(client, "DeleteAccessKey", { AccessKeyId: id });

export async function usage(client: Client) {
  const entries = children(await call(client, "GetAccountSummary"), "entry");
  const counts = new Map(entries.map((it) => [text(it, "key"), Number(text(it, "value"))]));
  return {
    bytes: counts.get("Bytes") ?? 0,
    metadata: counts.get("MetadataBytes") ?? 0,
    bytesQuota: counts.get("BytesQuota"),
    objects: counts.get("Objects") ?? 0,
    unfinished: counts.get("UnfinishedUploads") ?? 0,
    objectsQuota: counts.get("ObjectsQuota"),
    /** What stands before a number that is not exact. */
    doubt: counts.has("UsageIsDisputed") ? "Roughly " : counts.has("UsageIsABound") ? "Up to " : "",
  };
}
