// Links to a file or a folder. Each is a key that can only read there, and it stays in the URL's fragment.
import { link } from "../route";
import { children, type Client, type Fields, text } from "./http";
import { call } from "./iam";

export interface SharedLink {
  id: string;
  bucket: string;
  path: string;
  expires: string;
  url: string;
  /** Why it opens nothing just now. */
  obstacle?: string;
  /** The id of the sign-in whose End would end it, or "". */
  signIn: string;
}

const OBSTACLES: Fields = {
  Inactive: "The key that made it is switched off.",
  BucketDeleted: "Its bucket has been deleted.",
  BucketSuspended: "An operator has suspended its bucket.",
};

const urlOf = (xml: Element | undefined) =>
  `${location.origin}/${link({ shared: `${text(xml, "AccessKeyId")}.${text(xml, "SecretAccessKey")}` })}`;

export const isFolder = (path: string) => path === "" || path.endsWith("/");

/** It ends sooner than was asked if the key behind it does. */
export async function createLink(client: Client, Bucket: string, Path: string, Seconds: string) {
  const xml = await call(client, "CreateLink", { Bucket, Path, Seconds });
  return { url: urlOf(xml), expires: text(xml, "Expiration") };
}

/** A link's own key sees only that link. */
export async function listLinks(client: Client): Promise<SharedLink[]> {
  return children(await call(client, "ListLinks"), "member").map((it) => ({
    id: text(it, "Id"),
    bucket: text(it, "Bucket"),
    path: decodeURIComponent(text(it, "Path")),
    expires: text(it, "Expiration"),
    url: urlOf(it),
    obstacle: OBSTACLES[text(it, "Status")],
    signIn: text(it, "SignIn"),
  }));
}

export const deleteLink = (client: Client, Id: string) => call(client, "DeleteLink", { Id });
