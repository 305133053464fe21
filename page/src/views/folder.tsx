// One folder, a page at a time, so that its size makes no difference.
import type { ComponentChildren } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";
import { deletedAmong, pageOfFolders, pageOfNames } from "../api/finding";
import { isFolder } from "../api/links";
import { createFolder, type Cursor, deleteBucket, keepVersions, onePage, versioning } from "../api/s3";
import { baseName, foldersAbove, messageOf } from "../format";
import { link } from "../route";
import type { Member } from "../session";
import { Ask, Pages, Pending, Title, useLoad } from "../ui";
import { chosen, dropped, type Picked } from "../uploads/picked";
import type { Queue } from "../uploads/queue";
import { DeleteDialog } from "./delete";
import { Entries, isMostlyPictures, PAGE_SIZE } from "./entries";
import { FileDialog } from "./file";
import { ShareDialog } from "./links";
import { ProtectionSwitch } from "./protection";
import { RewindDialog } from "./rewind";
import { WebsiteDialog } from "./website";

function Trail({ bucket, folder }: { bucket: string; folder: string }) {
  const ends = foldersAbove(folder.slice(0, -1));
  return (
    <nav class="trail" aria-label="Folders above">
      <a href={link({})}>Your buckets</a>
      {(folder ? ["", ...ends] : []).map((above) => (
        <a key={above} href={link({ bucket, folder: above })}>
          <bdi>{above ? baseName(above) : bucket}</bdi>
        </a>
      ))}
    </nav>
  );
}

function Picker({ folders, onPick }: { folders?: boolean; onPick(files: Picked[]): void }) {
  const input = useRef<HTMLInputElement>(null);
  function pick({ currentTarget }: { currentTarget: HTMLInputElement }) {
    onPick(chosen(currentTarget.files));
    currentTarget.value = "";
  }
  return (
    <>
      <button class={folders ? "" : "primary"} onClick={() => input.current?.click()}>
        {folders ? "Upload a folder" : "Upload files"}
      </button>
      <input ref={input} type="file" hidden multiple onChange={pick} {...(folders && { webkitdirectory: true })} />
    </>
  );
}

/** The whole window takes a drop. */
function DropTarget({ queue, bucket, folder }: { queue: Queue; bucket: string; folder: string }) {
  const [isOver, setOver] = useState(false);
  const [error, setError] = useState("");
  useEffect(() => {
    const stop = new AbortController();
    const options = { signal: stop.signal };
    const drop = ({ dataTransfer }: DragEvent) => {
      setOver(false);
      setError("");
      if (!dataTransfer?.types.includes("Files")) return;
      dropped(dataTransfer).then(
        (files) => queue.add(bucket, folder, files),
        (failure) => setError(`Nothing was uploaded, since a file could not be read. ${messageOf(failure)}`),
      );
    };
    addEventListener("dragover", (event) => setOver(event.dataTransfer?.types.includes("Files") ?? false), options);
    addEventListener("dragleave", (event) => event.relatedTarget || setOver(false), options);
    addEventListener("drop", drop, options);
    return () => stop.abort();
  }, [queue, bucket, folder]);
  if (isOver) return <div class="drop">Drop to upload here</div>;
  return error ? <p role="alert">{error}</p> : null;
}

interface Props {
  member: Member;
  queue: Queue;
  bucket: string;
  folder: string;
  withDeleted: boolean;
  onShowDeleted(withDeleted: boolean): void;
}

export function Folder({ member, queue, bucket, folder, withDeleted, onShowDeleted }: Props) {
  const { client } = member;
  // It is kept in the browser's history, so that Back leads to the same page. A cursor fits only its kind of listing.
  const [where, setWhere] = useState<{ start: string; cursors: Cursor[]; onlyFolders?: boolean }>(
    history.state?.withDeleted === withDeleted ? history.state.where : { start: "", cursors: [] },
  );
  const { start, cursors, onlyFolders } = where;
  const [wantsGrid, setWantsGrid] = useState<boolean>();
  const [selected, setSelected] = useState<string[]>([]);
  const [dialog, setDialog] = useState<ComponentChildren>();
  const [isDeleting, setDeleting] = useState(false);
  // How often a dialog has closed, which may have changed what a folder holds.
  const [rounds, setRounds] = useState(0);
  const listing = { bucket, prefix: folder, shallow: true, versions: withDeleted, size: PAGE_SIZE };
  // A row is a file, so the next page begins after the last file's older versions.
  const { "version-id-marker": _version, ...from } = cursors.at(-1) ?? {};
  const page = useLoad(
    (signal) =>
      onlyFolders
        ? pageOfFolders(client, { ...listing, signal }, from)
        : pageOfNames(client, { ...listing, signal }, start, from),
    [where, withDeleted],
    queue.rounds,
  );
  const setting = useLoad(() => versioning(client, bucket), bucket);

  const hasVersions = setting.value !== undefined && setting.value !== "never";
  const { folders = [], entries = [], next } = page.value ?? {};
  const gone = useLoad(
    async (signal) =>
      withDeleted && folders.length ? deletedAmong(client, { ...listing, signal }, start, from, folders) : [],
    [withDeleted, folders],
    queue.rounds + rounds,
  );
  const files = entries.filter((it) => it.isLatest && !(it.key === folder && folder.endsWith("/")));
  const isGrid = wantsGrid ?? isMostlyPictures(files);
  const isEmpty = page.value && !next && folders.length + files.length === 0;
  const ticked = {
    folders: folders.filter((it) => selected.includes(it)),
    files: files.filter((it) => selected.includes(it.key)),
  };
  const isWhole = !start && !onlyFolders && cursors.length === 0;

  const mayHideVersions = Boolean(isEmpty && isWhole && hasVersions && !withDeleted);
  const hidden = useLoad(
    async (signal) =>
      mayHideVersions &&
      (await onePage(client, { bucket, prefix: folder, versions: true, size: 1, signal })).entries.some(
        (it) => it.key !== folder,
      ),
    mayHideVersions,
  );

  function go(change: Partial<typeof where>) {
    const to = { ...where, cursors: [], onlyFolders: false, ...change };
    setWhere(to);
    history.replaceState({ where: to, withDeleted }, "");
    setSelected([]);
    scrollTo(0, 0);
  }
  function close() {
    setDialog(undefined);
    setDeleting(false);
    setRounds((it) => it + 1);
    page.reload();
    setting.reload();
  }
  const upload = (picked: Picked[]) => queue.add(bucket, folder, picked);
  const share = (path: string) => setDialog(<ShareDialog {...{ client, bucket, path }} onClose={close} />);
  const open = (key: string) => {
    const entry = files.find((it) => it.key === key);
    const onShare = member.mayManageKeys ? () => share(key) : undefined;
    setDialog(
      entry && (
        <FileDialog {...{ client, bucket, entry, onShare }} hasVersions={setting.value !== "never"} onClose={close} />
      ),
    );
  };
  function askForFolder() {
    async function make(field: (name: string) => string, signal: AbortSignal) {
      const name = field("name").trim();
      if (!name || name.includes("/")) throw new Error("Give a name that has no slash.");
      await createFolder(client.until(signal), bucket, `${folder}${name}/`);
    }
    setDialog(
      <Ask title="New folder" verb="Make folder" action={make} onClose={close}>
        <label>
          Name
          <input name="name" required autocomplete="off" />
        </label>
      </Ask>,
    );
  }
  function askToKeepVersions() {
    const action = (_: unknown, signal: AbortSignal) => keepVersions(client.until(signal), bucket);
    setDialog(
      <Ask title="Keep older versions" verb="Keep them" action={action} onClose={close}>
        <p>
          From now on you can get back what you replace or delete in {bucket}. Older versions count against your quota
          until you erase them.
        </p>
      </Ask>,
    );
  }
  function askToDeleteBucket() {
    const action = (_: unknown, signal: AbortSignal) =>
      deleteBucket(client.until(signal), bucket).then(() => (location.hash = link({})));
    setDialog(
      <Ask title={`Delete ${bucket}?`} verb="Delete bucket" danger action={action} onClose={close}>
        <p>This works only if it holds no files and no older versions. Any member can then take its name.</p>
      </Ask>,
    );
  }

  return (
    <>
      <Trail bucket={bucket} folder={folder} />
      <div class="bar">
        <Title>{folder ? baseName(folder) : bucket}</Title>
        <Picker onPick={upload} />
        <Picker onPick={upload} folders />
        <button onClick={askForFolder}>New folder</button>
        {member.mayManageKeys && isFolder(folder) && (
          <>
            <button onClick={() => share(folder)}>Share</button>
            <button onClick={() => setDialog(<WebsiteDialog {...{ client, bucket, folder }} onClose={close} />)}>
              Website
            </button>
          </>
        )}
      </div>
      {!folder && (
        <ProtectionSwitch {...{ client, bucket }} hasVersions={setting.value !== "never"} onChange={setting.reload} />
      )}
      <DropTarget queue={queue} bucket={bucket} folder={folder} />
      <div class="bar tools">
        <input
          type="search"
          aria-label="Names that begin with"
          placeholder="Names that begin with…"
          autocapitalize="none"
          value={start}
          onInput={(event) => go({ start: event.currentTarget.value })}
        />
        {hasVersions && (
          <label class="choice">
            <input
              type="checkbox"
              name="deleted"
              checked={withDeleted}
              onChange={(event) => {
                onShowDeleted(event.currentTarget.checked);
                go({});
              }}
            />
            Show deleted files
          </label>
        )}
        {setting.value === "Enabled" && (
          <button onClick={() => setDialog(<RewindDialog {...{ client, bucket, folder }} onClose={close} />)}>
            Go back to a date
          </button>
        )}
        {(onlyFolders || (!start && !withDeleted && (next || cursors.length > 0))) && (
          <button onClick={() => go({ onlyFolders: !onlyFolders })}>
            {onlyFolders ? "Show files too" : "Show only folders"}
          </button>
        )}
        <button onClick={() => setWantsGrid(!isGrid)}>{isGrid ? "Show as list" : "Show as grid"}</button>
        <button disabled={selected.length === 0 || (isDeleting && page.isStale)} onClick={() => setDeleting(true)}>
          Delete
        </button>
      </div>
      <Pending of={page} />
      {isEmpty && (
        <p class="empty">
          {isWhole
            ? "Nothing here yet. Drop files or folders on this page."
            : `No such ${onlyFolders ? "folders" : "files"}.`}
        </p>
      )}
      {hidden.value && (
        <p class="quiet">There are deleted files here. Tick “Show deleted files” to restore or erase them.</p>
      )}
      {page.value && !isEmpty && (
        <Entries
          {...{ client, bucket, folder, folders, files, isGrid, selected }}
          deletedFolders={gone.value}
          linkTo={(other) => link({ bucket, folder: other })}
          onSelect={setSelected}
          onOpen={open}
        />
      )}
      <Pages cursors={cursors} next={next} onTurn={(to) => go({ cursors: to, onlyFolders })} />
      {!folder && (
        <footer class="bar">
          {setting.value === "Enabled" && <span class="quiet">This bucket keeps older versions.</span>}
          {(setting.value === "never" || setting.value === "Suspended") && (
            <button onClick={askToKeepVersions}>Keep older versions</button>
          )}
          {isEmpty && isWhole && hidden.value === false && (
            <button onClick={askToDeleteBucket}>Delete this bucket</button>
          )}
        </footer>
      )}
      {dialog}
      {isDeleting && !page.isStale && (
        <DeleteDialog
          {...{ client, bucket, folder, setting, ...ticked }}
          onDeleted={() => setSelected([])}
          onClose={close}
        />
      )}
    </>
  );
}
