// Links to a file or a folder. Each is a key that can only read there, and it stays in the URL's fragment.
import { link } from "../route";
import { children, type Client, text } from "./http";
import { call } from "./iam";

export interface SharedLink {
  id: string;
  bucket: string;
  path: string;
  expires: string;
  url: string;
}

const urlOf = (xml: Element | undefined) =>
  `${location.origin}/${link({ shared: `${text(xml, "AccessKeyId")}.${text(xml, "SecretAccessKey")}` })}`;

export const isFolder = (path: string) => path === "" || path.endsWith("/");

export async function createLink(client: Client, Bucket: string, Path: string, Seconds: string) {
  return urlOf(await call(client, "CreateLink", { Bucket, Path, Seconds }));
}

/** A link's own key sees only that link. */
export async function listLinks(client: Client): Promise<SharedLink[]> {
  return children(await call(client, "ListLinks"), "member").map((it) => ({
    id: text(it, "Id"),
    bucket: text(it, "Bucket"),
    path: decodeURIComponent(text(it, "Path")),
    expires: text(it, "Expiration"),
    url: urlOf(it),
  }));
}

export const deleteLink = (client: Client, Id: string) => call(client, "DeleteLink", { Id });
