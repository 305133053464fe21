import { render } from "preact";
import { useEffect, useReducer, useState } from "preact/hooks";
import { Client } from "./api/http";
import { abandonVisit } from "./api/sign-in";
import { count, messageOf } from "./format";
import { link, useRoute } from "./route";
import { finishErrand, forgetSession, isOverdue, type Session, signOut, storedSession } from "./session";
import "./style.css";
import { Ask } from "./ui";
import { Queue } from "./uploads/queue";
import { Buckets } from "./views/buckets";
import { Folder } from "./views/folder";
import { Join } from "./views/join";
import { Keys } from "./views/keys";
import { EarlierLinks, Links } from "./views/links";
import { Shared } from "./views/shared";
import { SignIn } from "./views/sign-in";
import { Storage } from "./views/storage";
import { Uploads } from "./views/uploads";

function noticeOfTheEnd({ unfinished }: Queue) {
  const isAmidAStep = document.querySelector("form[aria-busy=true], output[aria-busy=true]") !== null;
  const step = isAmidAStep ? " A part of your last step may have been done, so check it." : "";
  const files = unfinished.length ? ` The upload of ${count(unfinished.length, "file")} was not finished.` : "";
  return `Your sign-in has ended. Sign in again to go on.${step}${files}`;
}

function SignedIn({ session, onEnd }: { session: Session; onEnd(notice: string): void }) {
  const { view, bucket, folder = "" } = useRoute();
  const [, redraw] = useReducer<number, void>((it) => it + 1, 0);
  const [isCancelLate, setCancelLate] = useState(false);
  const [showsDeletedIn, showDeletedIn] = useState<string>();
  const [isLeaving, setLeaving] = useState(false);
  const [{ member, queue, expire }] = useState(() => {
    const client = new Client(session.key, { onDeadKey: () => end(), onLateCancel: () => setCancelLate(true) });
    const uploads = new Queue(client, () => redraw());
    let hasEnded = false;
    function end() {
      // Other requests fail too, once the view that tells what was under way has gone.
      if (hasEnded) return;
      hasEnded = true;
      forgetSession(session);
      onEnd(noticeOfTheEnd(uploads));
    }
    return { member: { ...session, client }, queue: uploads, expire: end };
  });
  useEffect(() => {
    const warn = (event: Event) => queue.unfinished.length > 0 && event.preventDefault();
    addEventListener("beforeunload", warn);
    return () => {
      removeEventListener("beforeunload", warn);
      queue.halt();
    };
  }, [queue]);
  const [began] = useState(() => Date.now());
  useEffect(() => {
    const check = () => isOverdue(session, Date.now() - began, queue.unfinished.length > 0) && expire();
    const watch = setInterval(check, 1000);
    check();
    return () => clearInterval(watch);
  });
  const tabs = [
    { name: "Files" },
    ...(session.only.length ? [] : [{ name: "Storage", view: "storage" }]),
    ...(session.mayManageKeys
      ? [
          { name: "Links", view: "links" },
          { name: "Keys", view: "keys" },
        ]
      : []),
  ];
  const shown = tabs.find((tab) => tab.view === view)?.view;
  function leave() {
    location.hash = "";
    onEnd("");
    signOut(session).catch(() =>
      onEnd("This browser has forgotten its key, but could not end it. It ends within 36 hours."),
    );
  }
  return (
    <>
      <header>
        <b>Cobble</b>
        <nav aria-label="Sections">
          {tabs.map((tab) => (
            <a key={tab.name} href={link({ view: tab.view })} aria-current={tab.view === shown ? "page" : undefined}>
              {tab.name}
            </a>
          ))}
        </nav>
        <bdi class="account quiet">{session.account}</bdi>
        <button onClick={() => (queue.unfinished.length ? setLeaving(true) : leave())}>Sign out</button>
      </header>
      <main>
        {isCancelLate && (
          <p role="alert">
            Nothing more is sent. What the page had sent before you cancelled may have been done, or may still happen.{" "}
            <button onClick={() => setCancelLate(false)}>OK</button>
          </p>
        )}
        {bucket && (
          <Folder
            key={`${bucket}/${folder}`}
            member={member}
            queue={queue}
            bucket={bucket}
            folder={folder}
            withDeleted={showsDeletedIn === bucket}
            onShowDeleted={(is) => showDeletedIn(is ? bucket : undefined)}
          />
        )}
        {!bucket && !shown && <Buckets member={member} />}
        {shown === "storage" && <Storage member={member} />}
        {shown === "links" && <Links member={member} />}
        {shown === "keys" && <Keys member={member} />}
        {view === "joined" && <EarlierLinks member={member} onClose={() => location.replace("#")} />}
      </main>
      <Uploads queue={queue} />
      {isLeaving && (
        <Ask
          title="Sign out?"
          verb="Sign out anyway"
          danger
          action={async () => leave()}
          onClose={() => setLeaving(false)}
        >
          <p>
            {count(queue.unfinished.length, "file")} will not be uploaded, except any that the store has already
            received in full.
          </p>
        </Ask>
      )}
    </>
  );
}

function Page({ firstNotice }: { firstNotice: string }) {
  const { invitation, shared, folder } = useRoute();
  const [session, setSession] = useState(storedSession);
  const [notice, setNotice] = useState(firstNotice);
  function begin(begun: Session) {
    setSession(begun);
    setNotice("");
  }
  if (shared) return <Shared key={shared} shared={shared} folder={folder} />;
  if (invitation) return <Join token={invitation} notice={notice} onSignIn={begin} />;
  if (!session) return <SignIn notice={notice} onSignIn={begin} />;
  function end(why: string) {
    // A late answer to an earlier session must not end a newer one.
    setSession((now) => (now === session ? undefined : now));
    setNotice(why);
  }
  return <SignedIn key={session.key.id} session={session} onEnd={end} />;
}

// A file that is dropped beside a folder would otherwise replace the page.
for (const name of ["dragover", "drop"]) {
  addEventListener(
    name,
    (event) => (event as DragEvent).dataTransfer?.types.includes("Files") && event.preventDefault(),
  );
}
// Back may show the page again without loading it.
addEventListener("pageshow", (event) => event.persisted && abandonVisit());
void finishErrand()
  .then(() => "", messageOf)
  .then((notice) => render(<Page firstNotice={notice} />, document.getElementById("page")!));
