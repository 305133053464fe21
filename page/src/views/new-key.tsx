// Making a key, and the settings that put it to use.
import { useState } from "preact/hooks";
import type { Key } from "../api/http";
import { createKey, type Terms } from "../api/iam";
import { listBuckets } from "../api/s3";
import { isPublic } from "../api/website";
import { lastingly, type Member } from "../session";
import { CloseButton, Copyable, Dialog, Form, Pending, useLoad } from "../ui";

/** No text of the member's is in these, but a bucket's name, which needs no quoting. */
function settings({ id, secret }: Key, bucket: string, account: string, isFirst: boolean) {
  // The start of a key's id is its account's, which keeps the name apart from a namesake's.
  const suggested = [
    ...(account.toLowerCase().match(/[a-z0-9]{1,20}/g) ?? []).slice(0, 2),
    "backups",
    id.slice(2, 8).toLowerCase(),
  ].join("-");
  const exports = [`AWS_ACCESS_KEY_ID=${id}`, `AWS_SECRET_ACCESS_KEY=${secret}`, "AWS_DEFAULT_REGION=us-east-1"];
  const shell = (last: string) => [...exports, last].map((line) => `export ${line}`).join("\n");
  const remote = `provider=Other endpoint='${location.origin}' access_key_id=${id} secret_access_key=${secret}`;
  // rclone replaces a remote of the same name without asking.
  const name = isFirst ? "cobble" : `cobble-${id.slice(-6).toLowerCase()}`;
  return {
    "AWS CLI": shell(`AWS_ENDPOINT_URL='${location.origin}'`),
    [`rclone, as the remote ${name}`]: `rclone config create ${name} s3 ${remote} no_check_bucket=${Boolean(bucket)}`,
    restic: shell(`RESTIC_REPOSITORY='s3:${location.origin}/${bucket || suggested}'`),
  };
}

/** What `lastingly` needs. */
export function SecretField({ member }: { member: Member }) {
  if (member.provenBy) return null;
  return (
    <label>
      The secret that you signed in with
      <input name="secret" type="password" required autocomplete="current-password" />
      <small>It is needed to make something that lasts. If you have ended that key, first sign in with another.</small>
    </label>
  );
}

export function NewKey({ member, isFirst, onClose }: { member: Member; isFirst: boolean; onClose(): void }) {
  const buckets = useLoad(() => listBuckets(member.client), "buckets");
  const [made, setMade] = useState<{ key: Key; bucket: string; access: Terms["access"] }>();
  const [chosen, setChosen] = useState("");
  const isOpen = useLoad(async () => chosen !== "" && isPublic(member.client, chosen), chosen);
  async function make(field: (name: string) => string, signal: AbortSignal) {
    const [access, bucket] = [field("access") as Terms["access"], field("bucket")];
    if (access === "add-only" && !bucket) throw new Error("Choose the bucket that holds the backups.");
    if (Date.parse(field("until")) <= Date.now()) throw new Error("Choose a day after today for its end.");
    // restic must be able to remove its locks.
    const except = access === "add-only" ? [`${bucket}/locks/`] : [];
    const terms = { name: field("name").trim(), access, only: bucket ? [bucket] : [], except, until: field("until") };
    setMade({
      key: await lastingly(member, field("secret"), signal, (client) => createKey(client, terms)),
      bucket,
      access,
    });
  }
  if (made) {
    return (
      <Dialog key="made" title="Your new key" onClose={onClose}>
        <p>The secret is shown only now. Keep it in a safe place, or paste one of the settings into a terminal.</p>
        <Copyable label="Key id" text={made.key.id} />
        <Copyable label="Secret" text={made.key.secret} />
        {Object.entries(settings(made.key, made.bucket, member.account, isFirst)).map(([tool, text]) => (
          <Copyable key={tool} label={tool} text={text} />
        ))}
        <p class="quiet">
          restic also asks for a password, without which nobody can read the backups.{" "}
          {made.access === "read-only"
            ? "Since this key only reads, give restic --no-lock."
            : "For a new backup, first run restic init."}
        </p>
        <CloseButton onClose={onClose} />
      </Dialog>
    );
  }
  return (
    <Dialog title="New key" onClose={onClose}>
      <Form verb="Make key" action={make} onCancel={onClose}>
        <label>
          Name
          <input name="name" required autocomplete="off" placeholder="laptop" />
        </label>
        <label>
          It may
          <select name="access">
            <option value="full">Do everything</option>
            <option value="add-only">Add backups, but not erase them</option>
            <option value="read-only">Only read</option>
          </select>
        </label>
        <label>
          In
          <select name="bucket" onChange={(event) => setChosen(event.currentTarget.value)}>
            <option value="">All my buckets</option>
            {buckets.value?.map((bucket) => (
              <option key={bucket}>{bucket}</option>
            ))}
          </select>
        </label>
        {isOpen.value && <p role="alert">{chosen} is open to the public, so keep no backups in it.</p>}
        {buckets.error && <Pending of={buckets} />}
        {isOpen.error && <Pending of={isOpen} />}
        <label>
          Ends when this day begins in UTC (optional)
          <input name="until" type="date" />
        </label>
        <SecretField member={member} />
      </Form>
    </Dialog>
  );
}
