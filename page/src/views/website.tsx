// Publishing a bucket or a folder as a website, and its domains.
import { useState } from "preact/hooks";
import type { Client } from "../api/http";
import { onePage } from "../api/s3";
import { pageOptions } from "../api/sign-in";
import {
  addDomain,
  deleteDomain,
  isWebsite,
  listDomains,
  publishBucket,
  publishFolder,
  unpublish,
} from "../api/website";
import { baseName, count } from "../format";
import { checkBucketName } from "../route";
import { Ask, CloseButton, Dialog, Form, Pending, useLoad } from "../ui";

interface Site {
  client: Client;
  site: string;
  /** Its host under the collective's domain, or "" if there is no such domain. */
  home: string;
}

function Address({ host }: { host: string }) {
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

function Domains({ client, site, home }: Site) {
  const domains = useLoad(() => listDomains(client, site), site);
  const [typed, setTyped] = useState("");
  const [doomed, setDoomed] = useState("");
  const host = hostIn(typed);
  async function add() {
    await addDomain(client, site, host);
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
          action={() => deleteDomain(client, site, doomed).then(domains.reload)}
          onClose={() => setDoomed("")}
        >
          <p>Visitors will no longer find the website there.</p>
        </Ask>
      )}
    </>
  );
}

function Published({ onClose, ...props }: Site & { onClose(): void }) {
  const [isAsking, setAsking] = useState(false);
  const [ended, setEnded] = useState<{ hasPolicy: boolean }>();
  if (ended) {
    return (
      <>
        <output>The website is off.</output>
        {ended.hasPolicy && (
          <p role="alert">The bucket has a policy of your own, by which others may still read its files.</p>
        )}
        <CloseButton onClose={onClose} />
      </>
    );
  }
  return (
    <>
      <output>
        {props.home ? (
          <>
            It is published at <Address host={props.home} />
          </>
        ) : (
          "It is published, but has no address until you add a domain."
        )}
      </output>
      <Domains {...props} />
      <div class="bar">
        <button onClick={() => setAsking(true)}>Stop publishing</button>
        <button onClick={onClose}>Close</button>
      </div>
      {isAsking && (
        <Ask
          title="Stop publishing?"
          verb="Stop"
          danger
          onClose={() => setAsking(false)}
          action={async () => setEnded({ hasPolicy: await unpublish(props.client, props.site) })}
        >
          <p>The files stay in your bucket {props.site}.</p>
        </Ask>
      )}
    </>
  );
}

const suggestedName = (bucket: string, folder: string) =>
  `${bucket}-${baseName(folder)}-site`
    .toLowerCase()
    .replace(/[^a-z0-9]+/g, "-")
    .slice(0, 63)
    .replace(/-$/, "")
    .replace(/site-site$/, "site");

interface Props {
  client: Client;
  bucket: string;
  folder: string;
  onClose(): void;
}

export function WebsiteDialog({ client, bucket, folder, onClose }: Props) {
  const facts = useLoad(async () => {
    const prefix = `${folder}index.html`;
    const [{ websites }, { entries }, isPublished] = await Promise.all([
      pageOptions(),
      onePage(client, { bucket, prefix, size: 1 }),
      !folder && isWebsite(client, bucket),
    ]);
    return { websites, isPublished, hasIndex: entries[0]?.key === prefix };
  }, [bucket, folder]);
  const [made, setMade] = useState("");
  const [left, onProgress] = useState(0);
  const site = facts.value?.isPublished ? bucket : made;
  async function publish(field: (name: string) => string, signal: AbortSignal) {
    const name = folder ? checkBucketName(field("name")) : bucket;
    await (folder
      ? publishFolder(client, { bucket, folder, site: name, signal, onProgress })
      : publishBucket(client, bucket));
    setMade(name);
  }
  return (
    <Dialog title="Website" onClose={onClose}>
      <Pending of={facts} />
      {!facts.value && <CloseButton onClose={onClose} />}
      {facts.value && site && (
        <Published {...{ client, site, onClose }} home={facts.value.websites && `${site}.${facts.value.websites}`} />
      )}
      {facts.value && !site && (
        <Form verb="Publish" action={publish} onCancel={onClose}>
          <p>
            {folder
              ? "Anybody will be able to read a copy of this folder, which counts against your quota. Publish it again, under the same name, whenever you have changed it."
              : `Anybody will be able to read every file in ${bucket}, also those that you add later.`}
          </p>
          {!facts.value.hasIndex && (
            <p class="quiet">There is no index.html here yet, which is the first page that visitors get.</p>
          )}
          {folder && (
            <label>
              The website's name
              <input
                name="name"
                required
                autocapitalize="none"
                spellcheck={false}
                defaultValue={suggestedName(bucket, folder)}
              />
            </label>
          )}
          {left > 0 && <output>{count(left, "file")} still to copy</output>}
        </Form>
      )}
    </Dialog>
  );
}
