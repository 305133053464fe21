// The switch that keeps ransomware from erasing a bucket.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { endProtection, protect, protection } from "../api/protection";
import { versioning } from "../api/s3";
import { count, date } from "../format";
import { Ask, Pending, useLoad } from "../ui";

const PERIODS = [7, 30, 90, 365];
const USUAL_PERIOD = 30;

interface Props {
  client: Client;
  bucket: string;
  hasVersions: boolean;
  onChange(): void;
}

export function ProtectionSwitch({ client, bucket, hasVersions, onChange }: Props) {
  const state = useLoad(() => protection(client, bucket), bucket);
  const [isAsking, setAsking] = useState(false);
  if (!state.value) {
    // It keeps its room, so that nothing moves under a finger.
    return (
      <div class="protection">
        <button role="switch" aria-checked={false} disabled>
          Protect my backups
        </button>
        {state.error ? (
          <Pending of={state} />
        ) : (
          <small>{state.value === null ? "This key cannot see the setting." : "…"}</small>
        )}
      </div>
    );
  }
  const { days, until, hasOtherDefault, erasesAfter } = state.value;
  async function turnOn(field: (name: string) => string, signal: AbortSignal) {
    const acting = client.until(signal);
    const [now, setting] = await Promise.all([protection(acting, bucket), versioning(acting, bucket)]);
    const erasesUntold = field("erase") && !hasVersions && setting !== "never";
    if (erasesUntold || (now?.hasOtherDefault && !hasOtherDefault)) {
      state.reload();
      onChange();
      throw new Error("The bucket's settings have changed meanwhile. Read this again before you go on.");
    }
    await protect(acting, bucket, Number(field("days")), !!field("erase"));
  }
  function close() {
    setAsking(false);
    state.reload();
    onChange();
  }
  return (
    <div class="protection">
      <button role="switch" aria-checked={!!days} onClick={() => setAsking(true)}>
        Protect my backups
      </button>
      <small>
        {days
          ? `On. Whatever is replaced or deleted from now on can be got back for ${count(days, "day")}. This does not protect versions that were already old when it was turned on.`
          : until
            ? `Turned off. Each current file stays protected until ${date(until)}. An older version is not protected beyond the time that it had already.`
            : "Off."}
        {days &&
          until &&
          ` An earlier, longer protection still runs: until ${date(until)}, nobody can erase what is replaced or deleted.`}
        {hasOtherDefault && " Another tool has set a default retention, which locks each new file."}
        {erasesAfter > 0 &&
          ` Older versions are erased after ${count(erasesAfter, "day")}${until ? ", once nothing protects them" : ""}.`}
      </small>
      {isAsking && !days && (
        <Ask title="Protect my backups" verb="Protect" action={turnOn} onClose={close}>
          <p>
            You can then get back whatever is replaced or deleted in {bucket} from now on, even if a virus or a thief
            has your keys. Your backup tool works as before.
          </p>
          <label>
            Keep replaced and deleted files for
            <select name="days">
              {PERIODS.map((it) => (
                <option key={it} value={it} selected={it === USUAL_PERIOD}>
                  {count(it, "day")}
                </option>
              ))}
            </select>
            <small>For that long they count against your quota, and not even you can erase them.</small>
          </label>
          <label class="choice">
            <input name="erase" type="checkbox" defaultChecked={!hasVersions} />
            Erase them after that, to free their room
            {hasVersions && ", and the older versions that are here already too"}
          </label>
          {until && <p>The earlier protection runs until {date(until)}. A shorter period frees nothing before then.</p>}
          {hasOtherDefault && <p>This replaces the default retention that another tool has given the bucket.</p>}
        </Ask>
      )}
      {isAsking && days && (
        <Ask
          title="Stop protecting?"
          verb="Turn off"
          danger
          action={(_, signal) => endProtection(client.until(signal), bucket)}
          onClose={close}
        >
          <p>
            A thief could do this too, so it takes {until ? `until ${date(until)}` : count(days, "day")}. After that,
            anybody with your key can erase what is in {bucket}.
          </p>
        </Ask>
      )}
    </div>
  );
}
