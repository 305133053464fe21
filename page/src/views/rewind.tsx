// Going back to a date. It changes exactly what it has shown the member, and then offers to undo that.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { type Change, planRewind, rewind } from "../api/rewind";
import { versioning } from "../api/s3";
import { baseName, count, exactDate, nameWithin, size } from "../format";
import { Dialog, Form, Names, Pending, useLoad } from "../ui";

/** Listings show whole seconds, and nodes' clocks differ a little. The changes must be dated after all that they hide. */
const PAUSE_MS = 2000;

interface Props {
  client: Client;
  bucket: string;
  folder: string;
  onClose(): void;
}

/** As the field for a time has it. */
const local = (time: number) => new Date(time - new Date(time).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
const shown = (time: number) => exactDate(new Date(time).toISOString());

function Some({ folder, keys = [], fate }: { folder: string; keys?: string[]; fate: string }) {
  return keys.length ? (
    <>
      <h3>
        {count(keys.length, "file")} {fate}
      </h3>
      <Names names={keys.map((it) => nameWithin(folder, it))} />
    </>
  ) : null;
}

export function RewindDialog({ client, bucket, folder, onClose }: Props) {
  const [time, setTime] = useState<number>();
  const [keepsNew, setKeepsNew] = useState(false);
  const [publishes, setPublishes] = useState(false);
  const [refused, setRefused] = useState<string[]>();
  const [{ done, undoAt, hasEnded }, setRun] = useState<{ done?: number; undoAt?: number; hasEnded?: boolean }>({});
  const [isBusy, setBusy] = useState(false);
  const plan = useLoad(
    async (signal) =>
      time === undefined ? null : planRewind(client.until(signal), { bucket, publishes }, folder, time),
    `${time} ${publishes}`,
  );
  const changes = plan.isStale ? undefined : plan.value?.changes.filter((it) => it.past || !keepsNew);

  async function action(_: unknown, signal: AbortSignal) {
    const [acting, first] = [client.until(signal), undoAt ?? plan.value?.latest];
    setBusy(true);
    try {
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
      if ((await versioning(acting, bucket)) !== "Enabled") {
        throw new Error("Nothing was changed, since the bucket has just stopped keeping older versions.");
      }
      setRun({ undoAt: first });
      setRefused(await rewind(acting, { bucket, publishes }, changes ?? [], (n) => setRun({ done: n, undoAt: first })));
      setRun({ done: changes?.length, undoAt: first, hasEnded: true });
    } finally {
      setBusy(false);
      plan.reload();
    }
  }
  function undo() {
    setTime(undoAt);
    setKeepsNew(false);
    setPublishes(true);
    setRun({});
  }

  const title = `Put ${folder ? baseName(folder) : bucket} back to a date`;
  const wayBack = undoAt !== undefined && `To undo this, go back to ${shown(undoAt)}.`;
  if (hasEnded) {
    return (
      <Dialog title={title} onClose={onClose}>
        <output>
          Changed {count(done ?? 0, "file")}. {wayBack}
        </output>
        <Some folder={folder} keys={refused} fate="could not be opened to others again" />
        <div class="buttons">
          <button onClick={undo}>Undo</button>
          <button onClick={onClose}>Close</button>
        </div>
      </Dialog>
    );
  }
  const those = (test: (it: Change) => unknown) => ({ folder, keys: changes?.filter(test).map((it) => it.key) });
  const narrower = changes && plan.value?.narrower;
  const bytes = changes?.reduce((sum, it) => sum + (it.past?.size ?? 0), 0) ?? 0;
  return (
    <Dialog title={title} onClose={onClose}>
      <Form verb="Put back" disabled={!changes?.length} action={action} onCancel={onClose}>
        <label>
          As it was at
          <input
            name="time"
            type="datetime-local"
            step={1}
            required
            disabled={isBusy}
            defaultValue={time === undefined ? "" : local(time)}
            onInput={({ currentTarget }) => setTime(Date.parse(currentTarget.value) || undefined)}
          />
        </label>
        <label class="choice">
          <input
            type="checkbox"
            name="keep"
            checked={keepsNew}
            disabled={isBusy}
            onChange={(event) => setKeepsNew(event.currentTarget.checked)}
          />
          Keep the files that did not exist then
        </label>
        <label class="choice">
          <input
            type="checkbox"
            name="public"
            checked={publishes}
            disabled={isBusy}
            onChange={(event) => setPublishes(event.currentTarget.checked)}
          />
          Let files be as public as their old versions are
        </label>
        {time !== undefined && <Pending of={plan} />}
        {time !== undefined && changes?.length === 0 && (
          <p>
            Nothing {narrower?.length ? "else " : ""}differs from {shown(time)}.
          </p>
        )}
        <Some {...those((it) => it.past && !it.now)} fate="will come back" />
        <Some {...those((it) => it.past && it.now)} fate="will be replaced" />
        <Some {...those((it) => !it.past)} fate="will be deleted" />
        <Some {...those((it) => it.acl > 0)} fate="will be open to others" />
        <Some folder={folder} keys={narrower} fate="will not be opened to others again" />
        <p>
          Nothing is erased: what is there now stays as an older version.
          {bytes > 0 && ` The restored files take ${size(bytes)} of your quota.`}
        </p>
        <output>
          {isBusy && done !== undefined && `${done.toLocaleString("en")} changed so far. `}
          {wayBack}
        </output>
      </Form>
    </Dialog>
  );
}
