// One page of a folder, as a list or as a grid of pictures.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { type Entry, pictureUrl } from "../api/s3";
import { baseName, count, date, size } from "../format";
import { link } from "../route";
import { Icon, useLoad } from "../ui";

/** The store makes no thumbnails, so a tile costs its whole file. */
const LARGEST_PICTURE = 20e6;

export const isPicture = (entry: Entry) =>
  /\.(avif|bmp|gif|jpe?g|png|svg|webp)$/i.test(entry.key) && !entry.isDeletion && entry.size <= LARGEST_PICTURE;

/** Only ever an `img` of the store's URL. There an SVG runs no script, as it would from a blob of this origin. */
export function Picture({ client, bucket, entry }: { client: Client; bucket: string; entry: Entry }) {
  const url = useLoad(() => pictureUrl(client, bucket, entry), entry).value;
  const [broken, setBroken] = useState<string>();
  if (!url || url === broken) return <Icon of="file" />;
  return <img loading="lazy" decoding="async" draggable={false} alt="" src={url} onError={() => setBroken(url)} />;
}

interface Props {
  client: Client;
  bucket: string;
  folders: string[];
  files: Entry[];
  isGrid: boolean;
  selected: string[];
  onSelect(keys: string[]): void;
  onOpen(key: string): void;
}

export function Entries({ client, bucket, folders, files, isGrid, selected, onSelect, onOpen }: Props) {
  const all = [...folders, ...files.map((it) => it.key)];
  const box = (key: string) => (
    <input
      type="checkbox"
      aria-label={`Select ${baseName(key)}`}
      checked={selected.includes(key)}
      onChange={(event) =>
        onSelect(event.currentTarget.checked ? [...selected, key] : selected.filter((it) => it !== key))
      }
    />
  );
  return (
    <>
      <label class="choice all">
        <input
          type="checkbox"
          checked={all.length > 0 && all.every((key) => selected.includes(key))}
          onChange={(event) => onSelect(event.currentTarget.checked ? all : [])}
        />
        {selected.length ? `${selected.length} selected` : `Select ${count(all.length, "item")}`}
      </label>
      <ul class={`entries ${isGrid ? "grid" : "list"}`}>
        {folders.map((folder) => (
          <li key={folder}>
            {box(folder)}
            <a class="open" href={link({ bucket, folder })}>
              <Icon of="folder" />
              <bdi>{baseName(folder)}</bdi>
            </a>
          </li>
        ))}
        {files.map((entry) => (
          <li key={entry.key} class={entry.isDeletion ? "deleted" : ""}>
            {box(entry.key)}
            <button class="open" onClick={() => onOpen(entry.key)}>
              {isGrid && isPicture(entry) ? (
                <Picture client={client} bucket={bucket} entry={entry} />
              ) : (
                <Icon of="file" />
              )}
              <bdi>{baseName(entry.key)}</bdi>
            </button>
            <span class="size quiet">{entry.isDeletion ? "deleted" : size(entry.size)}</span>
            <span class="date quiet">{date(entry.date)}</span>
          </li>
        ))}
      </ul>
    </>
  );
}
