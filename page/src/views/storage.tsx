// The quota, and what uses it.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { usage } from "../api/iam";
import { abortUpload, listBuckets, pages, unfinishedUploads } from "../api/s3";
import { count, date, size } from "../format";
import { link } from "../route";
import type { Member } from "../session";
import { Ask, Pending, Title, useLoad } from "../ui";

/** The store counts only whole accounts, so a bucket is measured by listing it. That costs a request for 1,000 files. */
const MEASURED_UNASKED = { buckets: 20, pages: 2 };

async function measure(
  client: Client,
  bucket: string,
  mostPages: number,
  signal: AbortSignal,
  onCount: (n: number) => void,
) {
  const sums = { files: 0, current: 0, older: 0, isWhole: true };
  let read = 0;
  for await (const { entries, next } of pages(client, { bucket, prefix: "", versions: true, signal })) {
    for (const entry of entries.filter((it) => !it.isDeletion)) {
      sums[entry.isLatest ? "current" : "older"] += entry.size;
      sums.files += Number(entry.isLatest);
    }
    onCount(sums.files);
    if (next && ++read >= mostPages) {
      sums.isWhole = false;
      break;
    }
  }
  return { ...sums, unfinished: await unfinishedUploads(client, bucket, "", signal) };
}

interface RowProps {
  client: Client;
  bucket: string;
  firstPages: number;
  onChange(): void;
}

function Row({ client, bucket, firstPages, onChange }: RowProps) {
  const [mostPages, setMostPages] = useState(firstPages);
  const [counted, setCounted] = useState(0);
  const [isAsking, setAsking] = useState(false);
  const sums = useLoad(
    async (signal) => (mostPages ? measure(client, bucket, mostPages, signal, setCounted) : null),
    mostPages,
  );
  const { value } = sums;
  async function discard(_: unknown, signal: AbortSignal) {
    for (const { key, id } of value?.unfinished ?? []) await abortUpload(client.until(signal), `${bucket}/${key}`, id);
  }
  function close() {
    setAsking(false);
    sums.reload();
    onChange();
  }
  return (
    <tr>
      <td>
        <a href={link({ bucket })}>{bucket}</a>
      </td>
      <td>
        {value === undefined && counted > 0 && !sums.error ? (
          `${count(counted, "file")} so far…`
        ) : (
          <Pending of={sums} />
        )}
        {value && `${value.isWhole ? "" : "At least "}${size(value.current)} in ${count(value.files, "file")}`}
        {!!value?.older && <small>and {size(value.older)} in older versions</small>}
        {!!value?.unfinished.length && <small>and {count(value.unfinished.length, "unfinished upload")}</small>}
      </td>
      <td class="actions">
        {(value === null || value?.isWhole === false) && (
          <button onClick={() => setMostPages(Infinity)}>Measure</button>
        )}
        {!!value?.unfinished.length && <button onClick={() => setAsking(true)}>Discard unfinished</button>}
        {isAsking && (
          <Ask title="Discard unfinished uploads?" verb="Discard" danger action={discard} onClose={close}>
            <p>One that is still running will fail. To finish one instead, upload the same file to the same place.</p>
            <ul class="names">
              {value?.unfinished.map((it) => (
                <li key={it.id}>
                  <bdi>{it.key}</bdi>
                  <small>begun {date(it.date)}</small>
                </li>
              ))}
            </ul>
          </Ask>
        )}
      </td>
    </tr>
  );
}

function Quota(props: { doubt: string; used: number; most?: number; show(amount: number): string }) {
  const { doubt, used, most, show } = props;
  if (most === undefined) return <p class="quota">{doubt + show(used)} used, with no limit</p>;
  return (
    <label class="quota">
      {doubt + show(used)} of {show(most)} used
      <meter value={used} max={most} low={most * 0.8} high={most * 0.95} optimum={0} />
    </label>
  );
}

export function Storage({ member: { client } }: { member: Member }) {
  const all = useLoad(() => Promise.all([usage(client), listBuckets(client)]), "storage");
  const [sums, buckets = []] = all.value ?? [];
  return (
    <>
      <Title>Storage</Title>
      <Pending of={all} />
      {sums && (
        <>
          <Quota doubt={sums.doubt} used={sums.bytes + sums.metadata} most={sums.bytesQuota} show={size} />
          {sums.objectsQuota !== undefined && (
            <Quota
              doubt={sums.doubt}
              used={sums.objects + sums.unfinished}
              most={sums.objectsQuota}
              show={(it) => count(it, "file")}
            />
          )}
          <p class="quiet">
            Older versions and unfinished uploads count too, and so do names and other details, which take{" "}
            {size(sums.metadata)}. Only an operator can change a quota.
          </p>
        </>
      )}
      <table>
        <tbody>
          {buckets.map((bucket, at) => (
            <Row
              key={bucket}
              client={client}
              bucket={bucket}
              firstPages={at < MEASURED_UNASKED.buckets ? MEASURED_UNASKED.pages : 0}
              onChange={all.reload}
            />
          ))}
        </tbody>
      </table>
    </>
  );
}
