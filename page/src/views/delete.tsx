import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { deleteObjects, type Name, pages, type versioning, versionsOf } from "../api/s3";
import { baseName, count } from "../format";
import { Ask } from "../ui";

const BATCH = 1000;
const MOST_NAMES_SHOWN = 5;

interface Props {
  client: Client;
  bucket: string;
  targets: { key: string; isFolder: boolean }[];
  setting?: Awaited<ReturnType<typeof versioning>>;
  onDeleted(): void;
  onClose(): void;
}

/** What there is to delete, in batches. With `versions`, that is every version and marker. */
async function* doomed(
  { client, bucket, targets }: Props,
  versions: boolean,
  signal: AbortSignal,
): AsyncGenerator<(Name & { isDeletion?: boolean })[]> {
  const files = targets.filter((it) => !it.isFolder);
  if (!versions && files.length) yield files;
  for (const { key } of versions ? files : []) {
    const all = (await versionsOf(client, bucket, key)).reverse();
    while (all.length) yield all.splice(0, BATCH);
  }
  for (const { key } of targets.filter((it) => it.isFolder)) {
    for await (const { entries } of pages(client, { bucket, prefix: key, versions, size: BATCH, signal }))
      yield entries;
  }
}

export function DeleteDialog(props: Props) {
  const { client, bucket, targets, setting, onDeleted, onClose } = props;
  const [deleted, setDeleted] = useState(0);
  const [withVersions, setWithVersions] = useState(false);
  async function action(_: unknown, signal: AbortSignal) {
    for await (const names of doomed(props, withVersions, signal)) {
      // Markers go last. Otherwise a version that is locked would come back.
      for (const some of [names.filter((it) => !it.isDeletion), names.filter((it) => it.isDeletion)]) {
        if (some.length) await deleteObjects(client, bucket, some, signal);
      }
      setDeleted((it) => it + names.length);
    }
    onDeleted();
  }
  return (
    <Ask title={`Delete ${count(targets.length, "item")}?`} verb="Delete" danger action={action} onClose={onClose}>
      <ul class="names">
        {targets.slice(0, MOST_NAMES_SHOWN).map(({ key, isFolder }) => (
          <li key={key}>
            <bdi>{baseName(key)}</bdi>
            {isFolder && ", and everything in it"}
          </li>
        ))}
        {targets.length > MOST_NAMES_SHOWN && <li>and {targets.length - MOST_NAMES_SHOWN} more</li>}
      </ul>
      {(setting === "Enabled" || setting === "Suspended") && (
        <label class="choice">
          <input type="checkbox" name="versions" onChange={(event) => setWithVersions(event.currentTarget.checked)} />
          Erase all versions too, to free their room
        </label>
      )}
      <p>
        {setting === "Enabled" && !withVersions
          ? "You can get them back with “Show deleted files”."
          : "This cannot be undone."}
      </p>
      <output>{deleted > 0 && `${deleted.toLocaleString("en")} deleted so far`}</output>
    </Ask>
  );
}
