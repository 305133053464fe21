// Making a link to a file or a folder, and the list of such links.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { createLink, deleteLink, isFolder, listLinks, type SharedLink } from "../api/links";
import { baseName, date } from "../format";
import type { Member } from "../session";
import { Ask, CloseButton, Copyable, Dialog, Form, Pending, Title, useLoad } from "../ui";

const DAY = 86_400;
const LIFETIMES = { "A week": 7 * DAY, "An hour": 3600, "A day": DAY, "A month": 31 * DAY, "A year": 365 * DAY };

type Made = Pick<SharedLink, "url" | "expires">;

function LinkDialog({ url, expires, onClose }: Made & { onClose(): void }) {
  return (
    <Dialog title="Your link" onClose={onClose}>
      <Copyable label="Send this" text={url} />
      <p class="quiet">{expires && `It works until ${date(expires)}. `}You can end it at any time, under Links.</p>
      <CloseButton onClose={onClose} />
    </Dialog>
  );
}

export function ShareDialog({
  client,
  bucket,
  path,
  onClose,
}: {
  client: Client;
  bucket: string;
  path: string;
  onClose(): void;
}) {
  const [made, setMade] = useState<Made>();
  if (made) return <LinkDialog {...made} onClose={onClose} />;
  return (
    <Dialog title={`Share ${baseName(path || bucket)}`} onClose={onClose}>
      <Form
        verb="Make link"
        action={(field, signal) => createLink(client.until(signal), bucket, path, field("lasts")).then(setMade)}
        onCancel={onClose}
      >
        <p>
          Whoever has the link can download{" "}
          {isFolder(path) ? "all in this folder, also what you add later" : "this file"}. They can change nothing.
        </p>
        <label>
          It works for
          <select name="lasts">
            {Object.entries(LIFETIMES).map(([name, seconds]) => (
              <option key={name} value={seconds}>
                {name}
              </option>
            ))}
          </select>
        </label>
      </Form>
    </Dialog>
  );
}

export function Links({ member: { client } }: { member: Member }) {
  const links = useLoad(() => listLinks(client), "links");
  const [shown, setShown] = useState<Made>();
  const [doomed, setDoomed] = useState<SharedLink>();
  return (
    <>
      <div class="bar">
        <Title>Links</Title>
      </div>
      <Pending of={links} />
      {links.value?.length === 0 && <p class="empty">You have no links. Open a file or a folder, and choose Share.</p>}
      <table>
        <tbody>
          {links.value?.map((link) => (
            <tr key={link.id}>
              <td>
                <bdi>
                  {link.bucket}/{link.path}
                </bdi>
                <small>{link.obstacle ? `It does not work. ${link.obstacle}` : `until ${date(link.expires)}`}</small>
              </td>
              <td class="actions">
                {!link.obstacle && <button onClick={() => setShown(link)}>Show</button>}
                <button onClick={() => setDoomed(link)}>End</button>
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {shown && <LinkDialog {...shown} onClose={() => setShown(undefined)} />}
      {doomed && (
        <Ask
          title="End this link?"
          verb="End link"
          danger
          action={(_, signal) => deleteLink(client.until(signal), doomed.id).then(links.reload)}
          onClose={() => setDoomed(undefined)}
        >
          <p>It stops working at once. What has been downloaded stays with whoever has it.</p>
        </Ask>
      )}
    </>
  );
}

/** For a member who has got a lost sign-in back. Whoever had that may have made links, or copied hers. */
export function EarlierLinks({ member: { client }, onClose }: { member: Member; onClose(): void }) {
  const links = useLoad(() => listLinks(client), "links");
  const { value = [] } = links;
  if (value.length === 0) return links.error ? <Pending of={links} /> : null;
  async function endAll(_: unknown, signal: AbortSignal) {
    for (const { id } of value) await deleteLink(client.until(signal), id);
  }
  return (
    <Ask title="End your shared links?" verb="End all links" danger action={endAll} onClose={onClose}>
      <p>
        These have not ended. End them if somebody else may have used your account. You can also do that later, under
        Links.
      </p>
      <ul class="names">
        {value.map((link) => (
          <li key={link.id}>
            <bdi>
              {link.bucket}/{link.path}
            </bdi>
          </li>
        ))}
      </ul>
    </Ask>
  );
}
