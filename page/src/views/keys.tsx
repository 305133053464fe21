import { useState } from "preact/hooks";
import { deleteKey, isUnlimited, type KeyInfo, listKeys } from "../api/iam";
import type { Client } from "../api/http";
import { listLinks } from "../api/links";
import { count, date } from "../format";
import { isSessionKey, type Member } from "../session";
import { Ask, Names, Pending, Title, useLoad } from "../ui";
import { Methods } from "./methods";
import { NewKey } from "./new-key";

const MAY = { full: "Everything", "read-only": "Only read", "add-only": "Read and add" };

const endOf = ({ until }: KeyInfo) => (until ? Date.parse(until) : Infinity);

function nameOf(key: KeyInfo, member: Member) {
  if (!isSessionKey(key)) return key.name || member.account;
  return key.id === member.key.id ? "This sign-in" : "Another sign-in";
}

/** It promises the end only of links that the store ties to this sign-in. Those made under release 0.5 are tied to none. */
function LinksOfSignIn({ client, id }: { client: Client; id: string }) {
  const links = useLoad(() => listLinks(client), id);
  const own = links.value?.filter((it) => it.signIn === id) ?? [];
  const others = (links.value?.length ?? 0) - own.length;
  return (
    <>
      <p>That browser is signed out. Your files stay.</p>
      <Pending of={links} />
      {own.length > 0 && (
        <>
          <p>These links, which it made, stop working:</p>
          <Names names={own.map((it) => `${it.bucket}/${it.path}`)} />
        </>
      )}
      {others > 0 && (
        <p>
          This does not end your {count(others, own.length ? "other link" : "link")}. Under Links, end any that you did
          not make.
        </p>
      )}
    </>
  );
}

export function Keys({ member }: { member: Member }) {
  const keys = useLoad(() => listKeys(member.client), "keys");
  const [isMaking, setMaking] = useState(false);
  const [doomed, setDoomed] = useState<KeyInfo>();
  const shown = keys.value?.filter((key) => key.works || !isSessionKey(key)) ?? [];
  const full = shown.filter((key) => key.works && isUnlimited(key) && !isSessionKey(key));
  /** Without it the member would be locked out, now or when the others end. */
  const isLast = (key: KeyInfo) =>
    !member.provenBy && full.includes(key) && full.every((it) => it === key || endOf(it) < endOf(key));
  function close() {
    setMaking(false);
    setDoomed(undefined);
    keys.reload();
  }
  return (
    <>
      <div class="bar">
        <Title>Keys</Title>
        <button class="primary" onClick={() => setMaking(true)}>
          New key
        </button>
      </div>
      <p class="quiet">
        Give each device and program its own key, so that you can end one without touching the others.
      </p>
      <Pending of={keys} />
      <table>
        <tbody>
          {shown.map((key) => (
            <tr key={key.id}>
              <td>
                <bdi>{nameOf(key, member)}</bdi>
                <small>{key.id}</small>
                {key.id === member.signedInWith && <small>You signed in with it</small>}
              </td>
              <td>
                {key.works ? MAY[key.access] : "Switched off or ended"}
                {key.only.length > 0 && <bdi> in {key.only.join(", ")}</bdi>}
                <small>made {date(key.created)}</small>
                {key.until && <small>until {date(key.until)}</small>}
              </td>
              <td class="actions">
                {key.id !== member.key.id && !isLast(key) && <button onClick={() => setDoomed(key)}>End</button>}
                {isLast(key) && <small>Make another full key before you end this one</small>}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      <Methods member={member} hasFullKey={full.some((key) => !key.until)} />
      {isMaking && <NewKey member={member} isFirst={keys.value?.every(isSessionKey) ?? false} onClose={close} />}
      {doomed && (
        <Ask
          title={`End “${nameOf(doomed, member)}”?`}
          verb="End key"
          danger
          action={(_, signal) => deleteKey(member.client.until(signal), doomed.id)}
          onClose={close}
        >
          {isSessionKey(doomed) ? (
            <LinksOfSignIn client={member.client} id={doomed.id} />
          ) : (
            <p>Whatever uses this key stops working, and so do the links that were made with it. Your files stay.</p>
          )}
          {isUnlimited(doomed) && (
            <p>
              If it was stolen, also end every key and link, and remove every way to sign in, that you did not make.
            </p>
          )}
        </Ask>
      )}
    </>
  );
}
