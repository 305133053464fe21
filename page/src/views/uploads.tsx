// The panel that shows how uploads are getting on, and asks about those that need a decision.
import { count, exactDate, size } from "../format";
import type { Queue, Upload } from "../uploads/queue";

const MOST_ROWS = 20;

const total = (uploads: Upload[]) => uploads.reduce((sum, it) => sum + it.transfer.file.size, 0);

function Rows({ uploads }: { uploads: Upload[] }) {
  return (
    <ul class="names">
      {uploads.slice(0, MOST_ROWS).map(({ transfer, state, sent, error }, at) => (
        <li key={at}>
          <bdi>{`${transfer.bucket}/${transfer.key}`}</bdi>
          {state === "sending" && <small>{`${size(sent)} of ${size(transfer.file.size)}`}</small>}
          {state === "taken" && transfer.erases && (
            <small>Replacing erases its older version of {exactDate(transfer.erases.date)}.</small>
          )}
          {state === "failed" && <small>{error}</small>}
        </li>
      ))}
      {uploads.length > MOST_ROWS && <li>and {uploads.length - MOST_ROWS} more</li>}
    </ul>
  );
}

export function Uploads({ queue }: { queue: Queue }) {
  if (queue.uploads.length === 0) return null;
  const [done, same, open] = [
    queue.inState("stored", "same"),
    queue.inState("same"),
    queue.inState("waiting", "sending"),
  ];
  const [sending, failed, taken] = [queue.inState("sending"), queue.inState("failed"), queue.inState("taken")];
  const [skipped, { inDoubt }] = [queue.inState("skipped"), queue];
  const sent = total(done) + sending.reduce((sum, it) => sum + it.sent, 0);
  return (
    <aside class="uploads" aria-label="Uploads">
      <div class="bar">
        <output>
          {done.length.toLocaleString("en")} of {count(queue.uploads.length, "file")} uploaded
          {same.length > 0 && ` (${same.length.toLocaleString("en")} already there)`}
          {skipped.length > 0 && `, ${skipped.length.toLocaleString("en")} stopped or skipped`}
        </output>
        {open.length > 0 && <button onClick={() => queue.skip(open)}>Stop</button>}
        {queue.unfinished.length === 0 && <button onClick={() => queue.hideFinished()}>Hide</button>}
      </div>
      {open.length > 0 && <progress aria-label="Bytes sent" value={sent} max={total(done) + total(open) || 1} />}
      <Rows uploads={sending} />
      {inDoubt.length > 0 && (
        <section>
          <p role="alert">
            {count(inDoubt.length, "stopped file")} had already been sent, and may still be stored or replace what is
            there:
          </p>
          <Rows uploads={inDoubt} />
        </section>
      )}
      {taken.length > 0 && (
        <section>
          <div class="bar">
            <b role="alert">{count(taken.length, "name")} already in use</b>
            <button onClick={() => queue.retry(taken)}>Replace</button>
            <button onClick={() => queue.skip(taken)}>Skip</button>
          </div>
          <Rows uploads={taken} />
        </section>
      )}
      {failed.length > 0 && (
        <section>
          <div class="bar">
            <b role="alert">{count(failed.length, "file")} failed</b>
            <button onClick={() => queue.retry(failed)}>Retry</button>
            <button onClick={() => queue.skip(failed)}>Give up</button>
          </div>
          <Rows uploads={failed} />
        </section>
      )}
    </aside>
  );
}
