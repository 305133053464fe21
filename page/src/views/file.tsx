// One file: its picture, its download and its older versions.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { deleteObjects, downloadUrl, type Entry, restore, versionsOf } from "../api/s3";
import { baseName, date, messageOf, size } from "../format";
import { Ask, Dialog, Pending, useLoad } from "../ui";
import { Preview } from "./picture";

interface Props {
  client: Client;
  bucket: string;
  entry: Entry;
}

/** The browser itself fetches the file, so its size does not matter, and a refusal does not replace the page. */
export async function download({ client, bucket, entry }: Props) {
  const href = await downloadUrl(client, bucket, entry);
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}

function Versions({
  client,
  bucket,
  versions,
  onChange,
}: Omit<Props, "entry"> & { versions: Entry[]; onChange(): void }) {
  const [status, setStatus] = useState<{ isBusy?: boolean; done?: string; error?: string }>({});
  const [doomed, setDoomed] = useState<Entry>();
  async function bringBack(entry: Entry) {
    if (status.isBusy) return;
    setStatus({ isBusy: true });
    const done = `The version of ${date(entry.date)} is the current one again.`;
    setStatus(
      await restore(client, bucket, entry).then(
        () => ({ done }),
        (error) => ({ error: messageOf(error) }),
      ),
    );
    onChange();
  }
  return (
    <>
      <h3>Versions</h3>
      <table>
        <tbody>
          {versions
            .filter((it) => it.isLatest || !it.isDeletion)
            .map((entry) => (
              <tr key={entry.version}>
                <td>
                  {date(entry.date)}
                  <small>
                    {entry.isDeletion ? "deleted" : size(entry.size)}
                    {entry.isLatest && ", current"}
                  </small>
                </td>
                <td class="actions">
                  {!entry.isLatest && (
                    <>
                      <button onClick={() => bringBack(entry)}>Restore</button>
                      <button onClick={() => download({ client, bucket, entry })}>Save a copy</button>
                      <button onClick={() => setDoomed(entry)}>Erase</button>
                    </>
                  )}
                </td>
              </tr>
            ))}
        </tbody>
      </table>
      <output>{status.isBusy ? "Restoring…" : status.done}</output>
      {status.error && <p role="alert">{status.error}</p>}
      {doomed && (
        <Ask
          title="Erase this version?"
          verb="Erase for good"
          danger
          action={() => deleteObjects(client, bucket, [doomed]).then(onChange)}
          onClose={() => setDoomed(undefined)}
        >
          <p>The version of {date(doomed.date)} cannot be brought back.</p>
        </Ask>
      )}
    </>
  );
}

interface DialogProps extends Props {
  hasVersions?: boolean;
  onShare?(): void;
  onClose(): void;
}

export function FileDialog({ hasVersions, onShare, onClose, ...props }: DialogProps) {
  const { client, bucket, entry: listed } = props;
  const versions = useLoad(async () => (hasVersions ? versionsOf(client, bucket, listed.key) : []), listed.key);
  const entry = versions.value?.find((it) => it.isLatest) ?? listed;
  return (
    <Dialog title={baseName(entry.key)} onClose={onClose}>
      <Preview {...props} entry={entry} />
      <div class="bar">
        <span class="quiet">
          {entry.isDeletion ? "Deleted" : size(entry.size)}, {date(entry.date)}
        </span>
        {!entry.isDeletion && (
          <button class="primary" onClick={() => download({ ...props, entry })}>
            Download
          </button>
        )}
        {onShare && !entry.isDeletion && <button onClick={onShare}>Share</button>}
        <button onClick={onClose}>Close</button>
      </div>
      {hasVersions && <Pending of={versions} />}
      {!!versions.value?.length && (
        <Versions client={client} bucket={bucket} versions={versions.value} onChange={versions.reload} />
      )}
    </Dialog>
  );
}
