// One page of a folder, as a list or as a grid of pictures.
import type { Client } from "../api/http";
import type { Entry } from "../api/s3";
import { count, date, nameWithin, size } from "../format";
import { Icon } from "../ui";
import { isPicture, Thumbnail } from "./picture";

export const PAGE_SIZE = 100;

export const isMostlyPictures = (files: Entry[]) => files.filter(isPicture).length > files.length / 2;

interface Props {
  client: Client;
  bucket: string;
  /** The one in view. */
  folder: string;
  folders: string[];
  /** Those of them that hold only older versions. */
  deletedFolders?: string[];
  files: Entry[];
  isGrid: boolean;
  selected?: string[];
  linkTo(folder: string): string;
  onSelect?(keys: string[]): void;
  onOpen(key: string): void;
}

export function Entries({
  client,
  bucket,
  folder,
  folders,
  deletedFolders = [],
  files,
  isGrid,
  selected = [],
  linkTo,
  onSelect,
  onOpen,
}: Props) {
  const all = [...folders, ...files.map((it) => it.key)];
  const box = (key: string) =>
    onSelect && (
      <input
        type="checkbox"
        aria-label={`Select ${nameWithin(folder, key)}`}
        checked={selected.includes(key)}
        onChange={(event) =>
          onSelect(event.currentTarget.checked ? [...selected, key] : selected.filter((it) => it !== key))
        }
      />
    );
  return (
    <>
      {onSelect && (
        <label class="choice all">
          <input
            type="checkbox"
            checked={all.length > 0 && all.every((key) => selected.includes(key))}
            onChange={(event) => onSelect(event.currentTarget.checked ? all : [])}
          />
          {selected.length ? `${selected.length} selected` : `Select ${count(all.length, "item")}`}
        </label>
      )}
      <ul class={`entries ${isGrid ? "grid" : "list"}`}>
        {folders.map((inner) => (
          <li key={inner} class={deletedFolders.includes(inner) ? "deleted" : ""}>
            {box(inner)}
            <a class="open" href={linkTo(inner)}>
              <Icon of="folder" />
              <bdi>{nameWithin(folder, inner)}</bdi>
            </a>
            {deletedFolders.includes(inner) && <span class="size quiet">deleted</span>}
          </li>
        ))}
        {files.map((entry) => (
          <li key={entry.key} class={entry.isDeletion ? "deleted" : ""}>
            {box(entry.key)}
            <button class="open" onClick={() => onOpen(entry.key)}>
              {isGrid && isPicture(entry) ? (
                <Thumbnail key={entry.etag} client={client} bucket={bucket} entry={entry} />
              ) : (
                <Icon of="file" />
              )}
              <bdi>{nameWithin(folder, entry.key)}</bdi>
            </button>
            <span class="size quiet">{entry.isDeletion ? "deleted" : size(entry.size)}</span>
            <span class="date quiet">{date(entry.date)}</span>
          </li>
        ))}
      </ul>
    </>
  );
}
