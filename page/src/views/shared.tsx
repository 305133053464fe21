// What somebody sees who opens a member's link. They are not signed in, and nothing is stored in their browser.
import { useMemo, useState } from "preact/hooks";
import { Client, isBadKey } from "../api/http";
import { isFolder, listLinks, type SharedLink } from "../api/links";
import { type Cursor, type Entry, entryOf, onePage } from "../api/s3";
import { baseName, date, size } from "../format";
import { link } from "../route";
import { Pages, Pending, Title, useLoad } from "../ui";
import { Entries, isMostlyPictures, PAGE_SIZE } from "./entries";
import { Download, FileDialog } from "./file";
import { Preview } from "./picture";

function explain(error: unknown): never {
  throw isBadKey(error) ? new Error("This link has expired, was ended, or is incomplete.") : error;
}

function SharedFile({ client, to: { bucket, path } }: { client: Client; to: SharedLink }) {
  const found = useLoad(() => entryOf(client, bucket, path), path);
  const entry = found.value;
  return (
    <>
      <div class="bar">
        <Title>{baseName(path)}</Title>
        {entry && <span class="quiet">{size(entry.size)}</span>}
        {entry && <Download {...{ client, bucket, entry }} />}
      </div>
      <Pending of={found} />
      {entry && <Preview {...{ client, bucket, entry }} />}
    </>
  );
}

interface FolderProps {
  client: Client;
  to: SharedLink;
  folder: string;
  linkTo(folder: string): string;
}

function SharedFolder({ client, to: { bucket, path }, folder, linkTo }: FolderProps) {
  const [cursors, setCursors] = useState<Cursor[]>([]);
  const [opened, setOpened] = useState<Entry>();
  const listing = { bucket, prefix: folder, shallow: true, size: PAGE_SIZE };
  const page = useLoad((signal) => onePage(client, { ...listing, signal }, cursors.at(-1)).catch(explain), cursors);
  const { folders = [], entries = [], next } = page.value ?? {};
  const files = entries.filter((it) => it.key !== folder);
  return (
    <>
      {folder !== path && (
        <nav class="trail" aria-label="Folders above">
          <a href={linkTo(path)}>
            <bdi>{baseName(path || bucket)}</bdi>
          </a>
        </nav>
      )}
      <div class="bar">
        <Title>{baseName(folder || bucket)}</Title>
      </div>
      <Pending of={page} />
      {page.value && !next && folders.length + files.length === 0 && <p class="empty">This folder is empty.</p>}
      <Entries
        {...{ client, bucket, folder, folders, files, linkTo }}
        isGrid={isMostlyPictures(files)}
        onOpen={(key) => setOpened(files.find((it) => it.key === key))}
      />
      <Pages cursors={cursors} next={next} onTurn={setCursors} />
      {opened && <FileDialog {...{ client, bucket }} entry={opened} onClose={() => setOpened(undefined)} />}
    </>
  );
}

export function Shared({ shared, folder }: { shared: string; folder?: string }) {
  const client = useMemo(() => {
    const [, id = "none", secret = "none"] = /^(\w+)\.(\w+)/.exec(shared) ?? [];
    return new Client({ id, secret });
  }, [shared]);
  const links = useLoad(() => listLinks(client).catch(explain), shared);
  const [found] = links.value ?? [];
  const to = found?.obstacle ? undefined : found;
  return (
    <>
      <header>
        <b>Cobble</b>
        {to && <span class="quiet">Shared with you until {date(to.expires)}</span>}
      </header>
      <main>
        <Pending of={links} />
        {found?.obstacle && <p role="alert">This link does not work. {found.obstacle}</p>}
        {to && !isFolder(to.path) && <SharedFile client={client} to={to} />}
        {to && isFolder(to.path) && (
          <SharedFolder
            key={folder}
            client={client}
            to={to}
            folder={folder || to.path}
            linkTo={(other) => link({ shared, folder: other })}
          />
        )}
      </main>
    </>
  );
}
