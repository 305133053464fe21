// A member's passkeys, and their identity at the provider.
import { useState } from "preact/hooks";
import { addPasskey, deleteMethod, listMethods, pageOptions } from "../api/sign-in";
import { date } from "../format";
import { connectProvider, lastingly, type Member } from "../session";
import { Ask, Form, Pending, useLoad } from "../ui";
import { SecretField } from "./new-key";

export function Methods({ member, hasFullKey }: { member: Member; hasFullKey: boolean }) {
  const found = useLoad(() => Promise.all([listMethods(member.client), pageOptions()]), "methods");
  const [methods = [], options] = found.value ?? [];
  const [doomed, setDoomed] = useState("");
  const [isAdding, setAdding] = useState(false);
  if (!options?.pageUrl) return found.error ? <Pending of={found} /> : null;
  return (
    <section class="methods">
      <h2>Ways to sign in</h2>
      <table>
        <tbody>
          {methods.map(({ id, isPasskey, created }) => (
            <tr key={id}>
              <td>
                {isPasskey ? "Passkey" : options.provider || "The provider"}
                <small>added {date(created)}</small>
              </td>
              <td class="actions">
                {hasFullKey || methods.length > 1 ? (
                  <button onClick={() => setDoomed(id)}>Remove</button>
                ) : (
                  <small>Add another before you remove this one</small>
                )}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {options.isHere ? (
        <div class="buttons">
          <button onClick={() => setAdding(true)}>Add a passkey</button>
        </div>
      ) : (
        <p>
          You can add a passkey at <a href={options.pageUrl}>{options.pageUrl}</a>.
        </p>
      )}
      {isAdding && (
        <Ask
          title="Add a passkey"
          verb="Make a passkey"
          action={(field, signal) => lastingly(member, field("secret"), signal, addPasskey).then(found.reload)}
          onClose={() => setAdding(false)}
        >
          <p>Your browser will ask where to keep it: on this device, on a phone or on a security key.</p>
          <SecretField member={member} />
        </Ask>
      )}
      {options.provider && member.provenBy === "passkey" && methods.every((it) => it.isPasskey) && (
        <Form verb={`Connect ${options.provider}`} plain action={() => connectProvider(member)} />
      )}
      {doomed && (
        <Ask
          title="Remove this way to sign in?"
          verb="Remove it"
          danger
          action={(_, signal) => deleteMethod(member.client.until(signal), doomed).then(found.reload)}
          onClose={() => setDoomed("")}
        >
          <p>Whoever is signed in by it is signed out, perhaps you too.</p>
        </Ask>
      )}
    </section>
  );
}
