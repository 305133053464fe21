// The uploads of one session. They go on while the member looks at other folders.
import type { Client } from "../api/http";
import { messageOf } from "../format";
import type { Picked } from "./picked";
import { type Outcome, Transfer } from "./transfer";

/** With two parts each, this leaves two of a browser's six connections for browsing. */
const FILES_AT_ONCE = 2;
const REDRAW_MS = 100;

export interface Upload {
  transfer: Transfer;
  state: "waiting" | "sending" | "failed" | Outcome;
  sent: number;
  replace: boolean;
  error?: string;
  stop?: AbortController;
}

export class Queue {
  uploads: Upload[] = [];
  /** Rises each time that the queue has run dry. */
  rounds = 0;
  private running = 0;
  private isRedrawDue = false;

  constructor(
    private readonly client: Client,
    private readonly redraw: () => void,
  ) {}

  get isBusy() {
    return this.running > 0;
  }

  add(bucket: string, folder: string, files: Picked[]) {
    if (!this.isBusy) this.uploads = this.inState("failed", "taken");
    for (const { path, file } of files) {
      const transfer = new Transfer(this.client, bucket, folder + path, file);
      this.uploads.push({ transfer, state: "waiting", sent: 0, replace: false });
    }
    this.advance();
  }

  inState(...states: Upload["state"][]) {
    return this.uploads.filter((it) => states.includes(it.state));
  }

  retry(uploads: Upload[], { replace = false } = {}) {
    for (const upload of uploads) Object.assign(upload, { state: "waiting", replace: upload.replace || replace });
    this.advance();
  }

  remove(uploads: Upload[]) {
    const gone = new Set(uploads);
    this.uploads = this.uploads.filter((it) => !gone.has(it));
    for (const upload of uploads) {
      upload.stop?.abort();
      // Parts that cannot be discarded now are shown under Storage.
      if (upload.state !== "stored") upload.transfer.discard().catch(() => {});
    }
    this.changed();
  }

  /** Leaves the parts in the store, for a later session to go on from. */
  halt() {
    for (const upload of this.uploads.splice(0)) upload.stop?.abort();
  }

  private changed() {
    if (this.isRedrawDue) return;
    this.isRedrawDue = true;
    setTimeout(() => {
      this.isRedrawDue = false;
      this.redraw();
    }, REDRAW_MS);
  }

  private advance() {
    while (this.running < FILES_AT_ONCE) {
      const next = this.uploads.find((it) => it.state === "waiting");
      if (!next) break;
      void this.send(next);
    }
    this.changed();
  }

  private async send(upload: Upload) {
    const stop = new AbortController();
    Object.assign(upload, { state: "sending", stop });
    this.running++;
    const onProgress = (bytes: number) => {
      upload.sent = bytes;
      this.changed();
    };
    try {
      upload.state = await upload.transfer.run({ replace: upload.replace, signal: stop.signal, onProgress });
    } catch (error) {
      Object.assign(upload, { state: "failed", error: messageOf(error) });
      stop.abort();
    }
    this.running--;
    this.advance();
    if (!this.isBusy) this.rounds++;
  }
}
