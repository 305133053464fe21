// Deleting files and folders. It takes exactly what it has counted for the member, and nothing that arrives later.
import { useState } from "preact/hooks";
import { changed, deleteEntries, isSame } from "../api/changes";
import { type Client, eachOf } from "../api/http";
import { sitesOf } from "../api/mirror";
import { type Entry, listAll, versioning, versionsOf } from "../api/s3";
import { isPublic } from "../api/website";
import { count, foldersAbove, nameWithin, size } from "../format";
import { Ask, type Loaded, Names, Pending, useLoad } from "../ui";

interface Props {
  client: Client;
  bucket: string;
  /** The one in view. */
  folder: string;
  folders: string[];
  files: Entry[];
  setting: Loaded<Awaited<ReturnType<typeof versioning>>>;
  onDeleted(): void;
  onClose(): void;
}

/** With `versions`, that is every version and marker. */
async function doomed(client: Client, { bucket, folders, files }: Props, versions: boolean) {
  const ofFiles = await eachOf(files, async (file) => {
    if (!versions) return file.isDeletion ? [] : [{ ...file, version: undefined }];
    const all = await versionsOf(client, bucket, file.key);
    if (all.some((it) => it.isLatest && !it.isDeletion && !isSame(it, file))) throw changed(file.key);
    return all;
  });
  const ofFolders = await eachOf(folders, (prefix) => listAll(client, { bucket, prefix, versions }));
  return [...ofFiles, ...ofFolders].flat();
}

function PublishedCopies({ client, bucket, entries }: { client: Client; bucket: string; entries: Entry[] }) {
  const sites = useLoad(async (signal) => {
    const folders = [...new Set(entries.flatMap((it) => foldersAbove(it.key)))];
    const all = folders.length
      ? (await sitesOf(client.until(signal), bucket, folders)).copies.map((it) => it.site)
      : [];
    const arePublic = await eachOf(all, (site) => isPublic(client, site));
    return all.filter((_, at) => arePublic[at]).join(", ");
  }, bucket);
  if (sites.error) return <p>Any published copies stay public. The page could not look for them.</p>;
  return sites.value ? (
    <p>The published copies in your bucket {sites.value} stay public. Publish again, or delete them there.</p>
  ) : null;
}

export function DeleteDialog(latest: Props) {
  // The list behind the dialog may be loaded again.
  const [props] = useState(latest);
  const { client, bucket, folder, folders, files, onDeleted, onClose } = props;
  const [deleted, setDeleted] = useState(0);
  const [withVersions, setWithVersions] = useState(false);
  const { setting } = latest;
  const counted = useLoad((signal) => doomed(client.until(signal), props, withVersions), withVersions);
  const entries = counted.value;
  const hasWayBack = setting.value === "Enabled" && !withVersions;
  async function action(_: unknown, signal: AbortSignal) {
    const acting = client.until(signal);
    if (hasWayBack && (await versioning(acting, bucket)) !== "Enabled") {
      setting.reload();
      throw new Error("Nothing was deleted, since the bucket has just stopped keeping older versions.");
    }
    await deleteEntries(acting, bucket, entries ?? [], setDeleted);
    onDeleted();
  }
  const names = [
    ...folders.map((it) => `${nameWithin(folder, it)}, and everything in it`),
    ...files.map((it) => nameWithin(folder, it.key)),
  ];
  const stored = entries?.filter((it) => !it.isDeletion && (it.size > 0 || !it.key.endsWith("/")));
  const bytes = stored?.reduce((sum, it) => sum + it.size, 0) ?? 0;
  return (
    <Ask
      title={`Delete ${count(names.length, "item")}?`}
      verb="Delete"
      danger
      disabled={!entries || !setting.value}
      action={action}
      onClose={onClose}
    >
      <Names names={names} />
      {counted.error && !counted.isStale ? (
        <Pending of={counted} />
      ) : (
        <p class="quiet">
          {stored ? `${size(bytes)} in ${count(stored.length, withVersions ? "version" : "file")}` : "Counting…"}
        </p>
      )}
      <Pending of={setting} />
      {(setting.value === "Enabled" || setting.value === "Suspended") && (
        <label class="choice">
          <input type="checkbox" name="versions" onChange={(event) => setWithVersions(event.currentTarget.checked)} />
          Erase all versions too, to free their room
        </label>
      )}
      <p>
        {hasWayBack ? "You can get them back with “Show deleted files”." : "This cannot be undone."}
        {setting.value === "Suspended" && " An older version goes too, if it was stored while the bucket kept none."}
      </p>
      {entries && <PublishedCopies {...{ client, bucket, entries }} />}
      <output>{deleted > 0 && `At least ${deleted.toLocaleString("en")} deleted so far`}</output>
    </Ask>
  );
}
