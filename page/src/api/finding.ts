// Finding names in a folder. S3 lists only by an exact start, and files and folders in one order.
import type { Client } from "./http";
import { type Cursor, deletedFolders, type Listing, onePage, type Page, pages } from "./s3";

/** Of 1,000 names each, for one page of folders. */
const MOST_LISTINGS = 20;

/** A listing for each common way to write `start`: as it was typed, in small letters, in capitals, and with one capital. */
function spelled(listing: Listing, start: string): Listing[] {
  const cut = start.lastIndexOf("/") + 1;
  const [above, name] = [start.slice(0, cut), start.slice(cut)];
  const [first = "", ...rest] = name.toLowerCase();
  const names = new Set([name, name.toLowerCase(), name.toUpperCase(), first.toUpperCase() + rest.join("")]);
  return [...names].map((it) => ({ ...listing, prefix: listing.prefix + above + it }));
}

/** The spellings follow each other, and a cursor says which of them it is in. */
export async function pageOfNames(client: Client, listing: Listing, start: string, cursor: Cursor): Promise<Page> {
  const { spelling = "0", ...from } = cursor;
  const listings = spelled(listing, start).slice(Number(spelling));
  const found = await Promise.all(listings.map((it, at) => onePage(client, it, at === 0 ? from : {})));
  const last = found.findIndex((it) => it.next);
  const shown = last < 0 ? found : found.slice(0, last + 1);
  return {
    folders: shown.flatMap((it) => it.folders),
    entries: shown.flatMap((it) => it.entries),
    next: last < 0 ? undefined : { ...found[last]?.next, spelling: `${Number(spelling) + last}` },
  };
}

/** Those of such a page's folders that hold only older versions. */
export async function deletedAmong(client: Client, listing: Listing, start: string, cursor: Cursor, folders: string[]) {
  const listings = spelled(listing, start).slice(Number(cursor.spelling ?? 0));
  const found = listings.map((it, at) => {
    const own = folders.filter((folder) => folder.startsWith(it.prefix));
    return own.length ? deletedFolders(client, it, own, at === 0 ? cursor["key-marker"] : undefined) : [];
  });
  return (await Promise.all(found)).flat();
}

/** It passes over the files, so it may find no folder and yet not be the last page. */
export async function pageOfFolders(client: Client, listing: Listing, from: Cursor): Promise<Page> {
  const folders: string[] = [];
  let listings = 0;
  for await (const page of pages(client, { ...listing, size: undefined }, from)) {
    folders.push(...page.folders);
    if (++listings === MOST_LISTINGS || folders.length >= (listing.size ?? 1)) {
      return { folders, entries: [], next: page.next };
    }
  }
  return { folders, entries: [] };
}
