import { render } from "preact";
import { useEffect, useReducer, useState } from "preact/hooks";
import { Client } from "./api/http";
import { link, useRoute } from "./route";
import { forgetSession, type Session, signOut, storedSession } from "./session";
import "./style.css";
import { Queue } from "./uploads/queue";
import { Buckets } from "./views/buckets";
import { Folder } from "./views/folder";
import { Keys } from "./views/keys";
import { SignIn } from "./views/sign-in";
import { Storage } from "./views/storage";
import { Uploads } from "./views/uploads";

function SignedIn({ session, onEnd }: { session: Session; onEnd(notice: string): void }) {
  const { view, bucket, folder = "" } = useRoute();
  const [, redraw] = useReducer<number, void>((it) => it + 1, 0);
  const [{ member, queue }] = useState(() => {
    const client = new Client(session.key, () => {
      forgetSession(session);
      onEnd("Your sign-in has ended. Sign in again to go on.");
    });
    return { member: { ...session, client }, queue: new Queue(client, () => redraw()) };
  });
  useEffect(() => {
    const warn = (event: Event) => queue.isBusy && event.preventDefault();
    addEventListener("beforeunload", warn);
    return () => {
      removeEventListener("beforeunload", warn);
      queue.halt();
    };
  }, [queue]);
  const tabs = [
    { name: "Files" },
    ...(session.only.length ? [] : [{ name: "Storage", view: "storage" }]),
    ...(session.mayManageKeys ? [{ name: "Keys", view: "keys" }] : []),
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
        <button onClick={leave}>Sign out</button>
      </header>
      <main>
        {bucket && <Folder key={`${bucket}/${folder}`} member={member} queue={queue} bucket={bucket} folder={folder} />}
        {!bucket && !shown && <Buckets member={member} />}
        {shown === "storage" && <Storage member={member} />}
        {shown === "keys" && <Keys member={member} />}
      </main>
      <Uploads queue={queue} />
    </>
  );
}

function Page() {
  const [session, setSession] = useState(storedSession);
  const [notice, setNotice] = useState("");
  if (!session) return <SignIn notice={notice} onSignIn={setSession} />;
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
render(<Page />, document.getElementById("page")!);
