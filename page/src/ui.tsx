// What the views share: loading, forms and dialogs.
import type { ComponentChildren } from "preact";
import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "./format";

export interface Loaded<T> {
  value?: T;
  error?: string;
  /** True from `reload` until its answer. */
  isStale: boolean;
  reload(): void;
}

/** Loads anew when `subject` changes. When only `revision` does, the old value stays in view meanwhile. */
export function useLoad<T>(load: (signal: AbortSignal) => Promise<T>, subject: unknown, revision = 0): Loaded<T> {
  const id = JSON.stringify(subject);
  const [state, setState] = useState<{ id?: string; reloads: number; value?: T; error?: string }>({ reloads: 0 });
  const [reloads, setReloads] = useState(0);
  useEffect(() => {
    const stop = new AbortController();
    load(stop.signal).then(
      (value) => stop.signal.aborted || setState({ id, reloads, value }),
      (error) => stop.signal.aborted || setState({ id, reloads, error: messageOf(error) }),
    );
    return () => stop.abort();
    // oxlint-disable-next-line react/exhaustive-deps -- `subject` stands for all that `load` uses.
  }, [id, revision, reloads]);
  return {
    ...(state.id === id && state),
    isStale: state.reloads !== reloads,
    reload: () => setReloads((it) => it + 1),
  };
}

export function Pending({ of }: { of: Loaded<unknown> }) {
  if (of.error === undefined) return of.value === undefined ? <output class="quiet">Loading…</output> : null;
  return (
    <p role="alert">
      {of.error}{" "}
      <button type="button" onClick={of.reload}>
        Try again
      </button>
    </p>
  );
}

/** It takes the focus, so that a keyboard or a screen reader begins at the top of each new view. */
export function Title({ children }: { children: string }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    document.title = `${children} · Cobble`;
    heading.current?.focus();
  }, [children]);
  return (
    <h1 tabIndex={-1} ref={heading}>
      <bdi>{children}</bdi>
    </h1>
  );
}

interface FormProps {
  verb: string;
  danger?: boolean;
  /** For a second choice. */
  plain?: boolean;
  /** Until the form can show what it would do. */
  disabled?: boolean;
  /** `field` gives "" for a box that is not ticked. `signal` tells that the form has been closed: write only through `client.until(signal)`. */
  action(field: (name: string) => string, signal: AbortSignal): Promise<unknown>;
  onCancel?(): void;
  children?: ComponentChildren;
}

/** It tells when the component has left the page. */
export function useClosed() {
  const [closed] = useState(() => new AbortController());
  useLayoutEffect(() => () => closed.abort(), [closed]);
  return closed.signal;
}

export function Form({ verb, danger, plain, disabled, action, onCancel, children }: FormProps) {
  const [{ isBusy, error }, setState] = useState({ isBusy: false, error: "" });
  const closed = useClosed();
  async function submit(event: Event) {
    event.preventDefault();
    if (isBusy) return;
    const fields = new FormData(event.currentTarget as HTMLFormElement);
    setState({ isBusy: true, error: "" });
    const failure = await action((name) => String(fields.get(name) ?? ""), closed).then(() => "", messageOf);
    setState({ isBusy: false, error: failure });
  }
  return (
    <form onSubmit={submit} aria-busy={isBusy}>
      {children}
      {error && <p role="alert">{error}</p>}
      <div class="buttons">
        {onCancel && (
          <button type="button" onClick={onCancel}>
            Cancel
          </button>
        )}
        <button class={danger ? "danger" : plain ? "" : "primary"} disabled={disabled} aria-disabled={isBusy}>
          {isBusy ? "Working…" : verb}
        </button>
      </div>
    </form>
  );
}

interface DialogProps {
  title: string;
  onClose(): void;
  children?: ComponentChildren;
}

export function Dialog({ title, onClose, children }: DialogProps) {
  const [dialog, id] = [useRef<HTMLDialogElement>(null), useId()];
  useLayoutEffect(() => {
    const [element, opener] = [dialog.current, document.activeElement as HTMLElement | null];
    element?.showModal();
    return () => {
      element?.close();
      opener?.focus();
    };
  }, [dialog]);
  return (
    <dialog ref={dialog} onClose={(event) => event.currentTarget.isConnected && onClose()} aria-labelledby={id}>
      <h2 id={id}>{title}</h2>
      {children}
    </dialog>
  );
}

/** Gives a view that covers the page an entry in the browser's history, so that Back closes it and stays in the folder. */
export function useClosingOnBack(onClose: () => void) {
  const latestRef = useRef(onClose);
  useLayoutEffect(() => {
    latestRef.current = onClose;
  });
  useLayoutEffect(() => {
    const [stop, mark] = [new AbortController(), Math.random()];
    history.pushState({ ...history.state, mark }, "");
    addEventListener("popstate", () => history.state?.mark === mark || latestRef.current(), { signal: stop.signal });
    return () => {
      stop.abort();
      if (history.state?.mark === mark) history.back();
    };
  }, []);
}

/** A dialog that is one form, and closes when that has succeeded. */
export function Ask({ title, onClose, action, ...form }: DialogProps & FormProps) {
  const actAndClose: FormProps["action"] = async (field, signal) => {
    await action(field, signal);
    if (!signal.aborted) onClose();
  };
  return (
    <Dialog title={title} onClose={onClose}>
      <Form {...form} action={actAndClose} onCancel={onClose} />
    </Dialog>
  );
}

export function CloseButton({ onClose }: { onClose(): void }) {
  return (
    <div class="buttons">
      <button onClick={onClose}>Close</button>
    </div>
  );
}

export function Copyable({ label, text }: { label: string; text: string }) {
  const block = useRef<HTMLPreElement>(null);
  const [isCopied, setCopied] = useState(false);
  function copy() {
    // Plain HTTP has no `navigator.clipboard`.
    if (block.current) getSelection()?.selectAllChildren(block.current);
    setCopied(document.execCommand("copy"));
  }
  return (
    <section>
      <div class="bar">
        <h3>{label}</h3>
        <button type="button" aria-label={`Copy: ${label}`} onClick={copy}>
          {isCopied ? "Copied" : "Copy"}
        </button>
      </div>
      <pre ref={block}>{text}</pre>
    </section>
  );
}

const MOST_NAMES = 20;

export function Names({ names }: { names: string[] }) {
  return (
    <ul class="names">
      {names.slice(0, MOST_NAMES).map((name) => (
        <li key={name}>
          <bdi>{name}</bdi>
        </li>
      ))}
      {names.length > MOST_NAMES && <li>and {names.length - MOST_NAMES} more</li>}
    </ul>
  );
}

/** `cursors` lead to the second page and each further one, up to the one that is shown. */
export function Pages<T>({ cursors, next, onTurn }: { cursors: T[]; next?: T; onTurn(cursors: T[]): void }) {
  if (!next && cursors.length === 0) return null;
  function turn(to: T[]) {
    onTurn(to);
    scrollTo(0, 0);
  }
  return (
    <nav class="pages" aria-label="Pages">
      <button disabled={cursors.length === 0} onClick={() => turn(cursors.slice(0, -1))}>
        Previous
      </button>
      <span>Page {cursors.length + 1}</span>
      <button aria-disabled={!next} onClick={() => next && turn([...cursors, next])}>
        Next
      </button>
    </nav>
  );
}

const ICONS = {
  bucket: "M4 7c0-4 16-4 16 0s-16 4-16 0l2 12c1 3 11 3 12 0l2-12",
  folder: "M3 6h6l2 2h10v11H3z",
  file: "M6 3h8l4 4v14H6zM14 3v4h4",
};

export function Icon({ of }: { of: keyof typeof ICONS }) {
  return (
    <svg class={`icon ${of}`} viewBox="0 0 24 24" aria-hidden="true">
      <path d={ICONS[of]} />
    </svg>
  );
}
