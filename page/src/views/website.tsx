// Publishing a bucket or a folder as a website. What it says of one, it has read from the store.
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { type Client, eachOf } from "../api/http";
import { differences, publishFolder, sitesOf } from "../api/mirror";
import { currentEntry, type Entry } from "../api/s3";
import { pageOptions } from "../api/sign-in";
import { MOST_FILES_TRIED, publishBucket, siteState, type SiteState, unpublish } from "../api/website";
import { count, exactDate, foldersAbove } from "../format";
import { checkBucketName } from "../route";
import { Ask, CloseButton, Copyable, Dialog, Form, Names, Pending, useLoad } from "../ui";
import { Address, Domains } from "./domains";
import { Differences, OtherWayIn, otherWaysIn } from "./site-facts";

function Off({ exposed, isAllTried, hasOwnPolicy }: SiteState) {
  return (
    <>
      <output>The website is off.</output>
      {hasOwnPolicy && <p>The bucket has a policy of your own, by which others may still read its files.</p>}
      {exposed.length > 0 && (
        <>
          <p role="alert">Anybody can still read these files, at the store's own address:</p>
          <Names names={exposed} />
        </>
      )}
      {!isAllTried && (
        <p class="quiet">
          Only the first {MOST_FILES_TRIED} files were checked. If a tool has made another one public by its ACL,
          anybody can read that one.
        </p>
      )}
    </>
  );
}

interface SiteProps {
  client: Client;
  state: SiteState;
  /** The collective's domain for websites, or "". */
  websites: string;
  onChange(): void;
  children?: ComponentChildren;
}

function Site({ client, state, websites, onChange, children }: SiteProps) {
  const [isAsking, setAsking] = useState(false);
  const { site, status, ownRules, isOpenedByPage } = state;
  const home = websites && `${site}.${websites}`;
  return (
    <>
      {status === "off" && <Off {...state} />}
      {status === "refused" && (
        <output>
          It is set up as a website, but visitors are refused its first page.
          {isOpenedByPage && " Check the bucket's public access block and its policy."}
        </output>
      )}
      {status === "published" && (
        <output>
          It is published{home ? " at " : ", but has no address until you add a domain."}
          {home && <Address host={home} />}
        </output>
      )}
      {children}
      {status !== "off" && <Domains {...{ client, site, home }} />}
      {(status !== "off" || isOpenedByPage) && (
        <div class="bar">
          <button onClick={() => setAsking(true)}>Stop publishing</button>
        </div>
      )}
      {isAsking && (
        <Ask
          title="Stop publishing?"
          verb="Stop"
          danger
          onClose={onChange}
          action={(_, signal) => unpublish(client.until(signal), state)}
        >
          <p>The files stay in your bucket {site}.</p>
          {ownRules && (
            <>
              <p>This erases the website's own rules. Publishing again does not bring them back, so keep a copy.</p>
              <Copyable label="Its rules" text={ownRules} />
            </>
          )}
        </Ask>
      )}
    </>
  );
}

function OtherFiles({ site, files }: { site: string; files: Entry[] }) {
  return (
    <>
      <p role="alert">
        Nothing has changed yet. Your bucket {site} holds {count(files.length, "file")} that may not have come from this
        folder:
      </p>
      <Names names={files.map((it) => it.key)} />
      <label class="choice">
        <input type="radio" name="others" value="keep" required />
        Leave them as they are, for anybody to read
      </label>
      <label class="choice">
        <input type="radio" name="others" value="erase" required />
        Erase them, or replace them with this folder's
      </label>
    </>
  );
}

/** A letter that no bucket's name may have becomes its number, so that two folders do not get one name. */
const suggestedName = (bucket: string, folder: string) =>
  `${bucket}-${folder.replace(/[^ -~]/gu, (letter) => letter.codePointAt(0)!.toString(36))}-site`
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

interface PublishProps extends Omit<Props, "onClose"> {
  /** The bucket to which the folder has been copied before. */
  known?: string;
  hasIndex: boolean;
  onBusy(isBusy: boolean): void;
  onCancel?(): void;
}

function Publish({ client, bucket, folder, known, hasIndex, onBusy, onCancel }: PublishProps) {
  const [name, setName] = useState(known ?? suggestedName(bucket, folder));
  const [left, onProgress] = useState(0);
  const [others, setOthers] = useState({ site: "", files: [] as Entry[], round: 0 });
  const [finished, setFinished] = useState("");
  const isAsking = others.site === name.trim() && others.files.length > 0;
  async function publish(field: (name: string) => string, signal: AbortSignal) {
    onBusy(true);
    setFinished("");
    try {
      if (!folder) return await publishBucket(client.until(signal), bucket);
      const site = checkBucketName(name);
      const choice = isAsking ? { files: others.files, erase: field("others") === "erase" } : undefined;
      const files = await publishFolder(client.until(signal), { bucket, folder, site, choice, onProgress });
      setOthers({ site, files, round: others.round + 1 });
      if (files.length === 0) setFinished(new Date().toISOString());
    } finally {
      onProgress(0);
      onBusy(false);
    }
  }
  return (
    <Form verb="Publish" action={publish} onCancel={onCancel}>
      <p>
        {folder
          ? "Anybody will be able to read a copy of this folder, in a bucket of its own, which counts against your quota. Publish it again, under the same name, whenever you have changed it."
          : `Anybody will be able to read every file in ${bucket}, also those that you add later.`}
      </p>
      {!hasIndex && <p class="quiet">There is no index.html here yet, which is the first page that visitors get.</p>}
      {folder && (
        <label>
          The website's name
          <input
            name="name"
            required
            autocapitalize="none"
            spellcheck={false}
            value={name}
            onInput={(event) => setName(event.currentTarget.value)}
          />
        </label>
      )}
      {isAsking && <OtherFiles key={others.round} {...others} />}
      {left > 0 && <output>{count(left, "file")} still to copy</output>}
      {finished && <output>Copying finished on {exactDate(finished)}.</output>}
    </Form>
  );
}

async function readFacts(client: Client, bucket: string, folder: string) {
  const [{ websites }, index, { copies, suspended }] = await Promise.all([
    pageOptions(),
    currentEntry(client, bucket, `${folder}index.html`),
    folder ? sitesOf(client, bucket, foldersAbove(folder)) : { copies: [{ site: bucket, folder }], suspended: [] },
  ]);
  const states = await eachOf(
    copies.filter((it) => it.folder === folder),
    async ({ site }) => {
      const state = await siteState(client, site);
      return {
        ...state,
        unlike: folder && state.status !== "off" ? await differences(client, bucket, folder, site) : undefined,
      };
    },
  );
  const ways = folder
    ? await otherWaysIn(
        client,
        bucket,
        folder,
        copies.filter((it) => it.folder !== folder),
      )
    : [];
  return { websites, hasIndex: Boolean(index), states, ways, suspended };
}

export function WebsiteDialog({ client, bucket, folder, onClose }: Props) {
  const facts = useLoad((signal) => readFacts(client.until(signal), bucket, folder), [bucket, folder]);
  const [isBusy, setBusy] = useState(false);
  const { websites = "", hasIndex = false, states = [], ways = [], suspended = [] } = facts.value ?? {};
  const published = states.find((it) => it.status === "published");
  const isSetUp = states.some((it) => it.status !== "off");
  function onBusy(is: boolean) {
    setBusy(is);
    if (!is) facts.reload();
  }
  return (
    <Dialog title="Website" onClose={onClose}>
      <Pending of={facts.isStale ? { ...facts, value: undefined } : facts} />
      {ways.map((way) => (
        <OtherWayIn key={way.site} {...way} />
      ))}
      {suspended.length > 0 && (
        <p>
          An operator has suspended {suspended.join(", ")}. If you published this folder there, visitors are refused.
        </p>
      )}
      {!isBusy &&
        !facts.isStale &&
        states.map((state) => (
          <section key={state.site}>
            {folder && <h3>{state.site}</h3>}
            <Site {...{ client, state, websites }} onChange={facts.reload}>
              {state.unlike && <Differences {...state.unlike} />}
            </Site>
          </section>
        ))}
      {facts.value && (folder || !published) && (
        <Publish
          {...{ client, bucket, folder, hasIndex, onBusy }}
          known={(published ?? states[0])?.site}
          onCancel={isSetUp && !isBusy ? undefined : onClose}
        />
      )}
      {(!facts.value || (isSetUp && !isBusy)) && <CloseButton onClose={onClose} />}
    </Dialog>
  );
}
