// A website's addresses.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { addDomain, deleteDomain, listDomains } from "../api/website";
import { Ask, Form, Pending, useLoad } from "../ui";

interface Site {
  client: Client;
  site: string;
  /** Its host under the collective's domain, or "" if there is no such domain. */
  home: string;
}

export function Address({ host }: { host: string }) {
  const href = Object.assign(new URL(location.origin), { hostname: host }).href;
  return (
    <a href={href} target="_blank" rel="noreferrer">
      {host}
    </a>
  );
}

/** People paste whole addresses, and the browser knows how to spell an accent for DNS. */
function hostIn(typed: string) {
  try {
    return new URL(typed.includes("://") ? typed : `https://${typed.trim()}`).hostname;
  } catch {
    return typed;
  }
}

export function Domains({ client, site, home }: Site) {
  const domains = useLoad(() => listDomains(client, site), site);
  const [typed, setTyped] = useState("");
  const [doomed, setDoomed] = useState("");
  const host = hostIn(typed);
  async function add(_: unknown, signal: AbortSignal) {
    await addDomain(client.until(signal), site, host);
    setTyped("");
    domains.reload();
  }
  return (
    <>
      <Pending of={domains} />
      <table>
        <tbody>
          {domains.value?.hosts.map((own) => (
            <tr key={own}>
              <td>
                <Address host={own} />
              </td>
              <td class="actions">
                <button onClick={() => setDoomed(own)}>Remove</button>
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      {domains.value && (
        <Form verb="Check and add" action={add}>
          <label>
            A domain of your own
            <input
              name="host"
              required
              placeholder="www.example.org"
              autocapitalize="none"
              spellcheck={false}
              value={typed}
              onInput={(event) => setTyped(event.currentTarget.value)}
            />
          </label>
          {typed && (
            <>
              <p>First add this where you manage the domain's DNS:</p>
              <pre>{`_cobble.${host}  TXT  ${domains.value.proof}${home && `\n\n${host}  CNAME  ${home}`}`}</pre>
            </>
          )}
        </Form>
      )}
      {doomed && (
        <Ask
          title={`Remove ${doomed}?`}
          verb="Remove domain"
          danger
          action={(_, signal) => deleteDomain(client.until(signal), site, doomed).then(domains.reload)}
          onClose={() => setDoomed("")}
        >
          <p>Visitors will no longer find the website there.</p>
        </Ask>
      )}
    </>
  );
}
