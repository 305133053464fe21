// One file: its picture, its download and its older versions.
import { useState } from "preact/hooks";
import { changed, copy, deleteEntries, planRestoration, type Restoration } from "../api/changes";
import { type Client, Refusal } from "../api/http";
import { downloadUrl, type Entry, head, versionsOf } from "../api/s3";
import { baseName, date, exactDate, messageOf, size } from "../format";
import { Ask, Dialog, Pending, useClosed, useClosingOnBack, useLoad } from "../ui";
import { Preview } from "./picture";

interface Props {
  client: Client;
  bucket: string;
  entry: Entry;
}

/** The browser itself fetches the file, so its size does not matter. It would not tell of a refusal, so this asks first. */
export function Download({ client, bucket, entry }: Props) {
  const [error, setError] = useState("");
  async function download() {
    const { header } = await head(client, bucket, entry);
    if (!entry.isLatest && header("etag") !== entry.etag) throw changed(entry.key);
    const href = await downloadUrl(client, bucket, entry);
    Object.assign(document.createElement("a"), { href, download: "" }).click();
    return "";
  }
  return (
    <>
      <button class={entry.isLatest ? "primary" : ""} onClick={() => download().catch(messageOf).then(setError)}>
        {entry.isLatest ? "Download" : "Save a copy"}
      </button>
      {error && <p role="alert">Nothing was downloaded. {error}</p>}
    </>
  );
}

function Versions({
  client,
  bucket,
  versions,
  onChange,
}: Omit<Props, "entry"> & { versions: Entry[]; onChange(): void }) {
  const [status, setStatus] = useState<{ isBusy?: boolean; done?: string; error?: string }>({});
  const [doomed, setDoomed] = useState<Entry>();
  const [asked, setAsked] = useState<Restoration>();
  const closed = useClosed();
  async function restore({ entry, to }: Restoration, signal: AbortSignal) {
    await copy(client.until(signal), bucket, entry, to);
    setStatus({ done: `The version of ${exactDate(entry.date)} is the current one again.` });
  }
  async function bringBack(entry: Entry) {
    if (status.isBusy) return;
    setStatus({ isBusy: true });
    try {
      const plan = await planRestoration(client.until(closed), bucket, entry, versions);
      if (plan.erases || plan.hides) {
        setStatus({});
        return setAsked(plan);
      }
      await restore(plan, closed);
    } catch (error) {
      const isFull = error instanceof Refusal && error.code === "QuotaExceeded";
      setStatus({
        error: isFull ? "Your quota has no room to restore it. “Save a copy” needs none." : messageOf(error),
      });
    }
    onChange();
  }
  function close() {
    setDoomed(undefined);
    setAsked(undefined);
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
                  {exactDate(entry.date)}
                  <small>
                    {entry.isDeletion ? "deleted" : size(entry.size)}
                    {entry.isLatest && ", current"}
                  </small>
                </td>
                <td class="actions">
                  {!entry.isLatest && (
                    <>
                      <button onClick={() => bringBack(entry)}>Restore</button>
                      <Download {...{ client, bucket, entry }} />
                      <button onClick={() => setDoomed(entry)}>Erase</button>
                    </>
                  )}
                </td>
              </tr>
            ))}
        </tbody>
      </table>
      <output aria-busy={status.isBusy}>{status.isBusy ? "Restoring…" : status.done}</output>
      {status.error && <p role="alert">{status.error}</p>}
      {asked && (
        <Ask
          title="Restore this version?"
          verb="Restore anyway"
          danger
          action={(_, signal) => restore(asked, signal)}
          onClose={close}
        >
          {asked.erases && (
            <p>
              Unless the bucket keeps older versions, this erases the version of {exactDate(asked.erases.date)} (
              {size(asked.erases.size)}) for good. To keep it, first choose “Keep older versions”.
            </p>
          )}
          {asked.hides && <p>The file will then be private: its ACL will no longer let others read it.</p>}
        </Ask>
      )}
      {doomed && (
        <Ask
          title="Erase this version?"
          verb="Erase for good"
          danger
          action={(_, signal) => deleteEntries(client.until(signal), bucket, [doomed])}
          onClose={close}
        >
          <p>The version of {exactDate(doomed.date)} cannot be brought back.</p>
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
  useClosingOnBack(onClose);
  const versions = useLoad(async () => (hasVersions ? versionsOf(client, bucket, listed.key) : []), listed.key);
  const entry = versions.value?.find((it) => it.isLatest) ?? listed;
  return (
    <Dialog title={baseName(entry.key)} onClose={onClose}>
      <Preview {...props} entry={entry} />
      <div class="bar">
        <span class="quiet">
          {entry.isDeletion ? "Deleted" : size(entry.size)}, {date(entry.date)}
        </span>
        {!entry.isDeletion && <Download {...props} entry={entry} />}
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
