// Putting a folder back to a date. It only adds versions and delete markers, so it loses nothing, and another rewind undoes
// it. crates/remote/src/rewind.rs does the same for a terminal.
import { messageOf } from "../format";
import { cannedAcl, Changed, copy, deleteEntries, uncopiedHeaders } from "./changes";
import { type Client, eachOf, isRefusal } from "./http";
import { type Entry, head, pages } from "./s3";

/** A file whose contents are not as they were. */
export interface Change {
  key: string;
  now?: Entry;
  past?: Entry;
}

export interface Plan {
  changes: Change[];
  /** The date of the newest version of all. Going back to it undoes the changes. */
  latest: number;
}

const file = (entry?: Entry) => (entry?.isDeletion ? undefined : entry);

/** `time` is in milliseconds, and stands for its whole second. */
export async function planRewind(client: Client, bucket: string, prefix: string, time: number) {
  const plan: Plan = { changes: [], latest: 0 };
  let open: Change | undefined;
  function close() {
    const [now, past] = [file(open?.now), file(open?.past)];
    if (open && (now?.etag !== past?.etag || now?.size !== past?.size)) plan.changes.push({ key: open.key, now, past });
  }
  for await (const { entries } of pages(client, { bucket, prefix, versions: true })) {
    for (const entry of entries) {
      if (open?.key !== entry.key) {
        close();
        open = { key: entry.key, now: entry };
      }
      const date = Date.parse(entry.date);
      plan.latest = Math.max(plan.latest, date);
      if (Math.floor(date / 1000) <= Math.floor(time / 1000)) open.past ??= entry;
    }
  }
  close();
  return plan;
}

async function restore(client: Client, bucket: string, past: Entry, now?: Entry) {
  const [{ header }, acl] = await Promise.all([head(client, bucket, past), cannedAcl(client, bucket, past)]);
  await copy(client, bucket, past, {
    bucket,
    key: past.key,
    replaces: now?.etag,
    headers: uncopiedHeaders(header, acl),
  });
}

/** Changes all that it can, and then fails if anything is left. Deletions come last, so a stop leaves no file missing. */
export async function rewind(client: Client, bucket: string, changes: Change[], onDone: (n: number) => void) {
  const left: string[] = [];
  let done = 0;
  await eachOf(changes, async ({ key, now, past }) => {
    if (!past) return;
    try {
      await restore(client, bucket, past, now);
      onDone(++done);
    } catch (error) {
      // A file that is encrypted with the member's own key gets 400.
      if (!(error instanceof Changed || isRefusal(error, 400))) throw error;
      left.push(error instanceof Changed ? error.message : `${key}: ${messageOf(error)}`);
    }
  });
  // Without an id, each gets a delete marker.
  const added = changes.flatMap(({ now, past }) => (now && !past ? [{ ...now, version: undefined }] : []));
  await deleteEntries(client, bucket, added, (gone) => onDone(done + gone)).catch((error) =>
    left.push(messageOf(error)),
  );
  if (left.length) throw new Error(`Not all could be put back. ${left[0]}`);
}
