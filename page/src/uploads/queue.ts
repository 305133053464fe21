// The uploads of one session. They go on while the member looks at other folders.
import type { Client } from "../api/http";
import { versioning } from "../api/s3";
import { messageOf } from "../format";
import type { Picked } from "./picked";
import { type Outcome, Transfer } from "./transfer";

/** With two parts each, this leaves two of a browser's six connections for browsing. */
const FILES_AT_ONCE = 2;
const REDRAW_MS = 100;
/** How soon a folder shows a file that has arrived while others are still being sent. */
const RELIST_MS = 3000;
/** The pauses before each look at a file that was stopped on its way. */
const LOOK_AFTER_MS = [300, 1000, 3000, 10_000, 30_000];
const UNREADABLE = "The file has changed or gone since you chose it. Choose it again.";

export interface Upload {
  transfer: Transfer;
  state: "waiting" | "sending" | "failed" | "skipped" | Outcome;
  sent: number;
  error?: string;
  stop?: AbortController;
}

const UNFINISHED: Upload["state"][] = ["waiting", "sending", "failed", "taken"];

export class Queue {
  uploads: Upload[] = [];
  /** Rises each time that folders should be listed again. */
  rounds = 0;
  private running = 0;
  /** Each bucket's versioning, which is read once for a drop or a retry. */
  private readonly settings = new Map<string, ReturnType<typeof versioning>>();
  private isRedrawDue = false;
  private relisting?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly client: Client,
    private readonly redraw: () => void,
  ) {}

  get isBusy() {
    return this.running > 0;
  }

  get unfinished() {
    return this.inState(...UNFINISHED);
  }

  /** Those that were stopped too late for the page to know that they will not be stored. */
  get inDoubt() {
    return this.inState("skipped").filter((it) => it.transfer.mayBeStored);
  }

  /** A file takes the place of an earlier drop of its name that is not stored yet. */
  add(bucket: string, folder: string, files: Picked[]) {
    this.settings.clear();
    if (!this.isBusy) this.uploads = this.unfinished;
    const here = this.unfinished.filter((it) => it.transfer.bucket === bucket);
    const byKey = new Map(here.map((it) => [it.transfer.key, it]));
    const outdated = new Set<Upload>();
    for (const { path, file } of files) {
      const transfer = new Transfer(this.client, bucket, folder + path, file);
      const earlier = byKey.get(transfer.key);
      if (earlier) {
        earlier.stop?.abort();
        transfer.succeed(earlier.transfer);
        outdated.add(earlier);
      }
      this.uploads.push({ transfer, state: "waiting", sent: 0 });
    }
    this.uploads = this.uploads.filter((it) => !outdated.has(it));
    this.advance();
  }

  inState(...states: Upload["state"][]) {
    return this.uploads.filter((it) => states.includes(it.state));
  }

  /** For an upload whose name is taken, this is the member's agreement to replace that file. */
  retry(uploads: Upload[]) {
    this.settings.clear();
    for (const upload of uploads.filter((it) => it.state === "taken" || it.state === "failed")) {
      if (upload.state === "taken") upload.transfer.agree();
      upload.state = "waiting";
    }
    this.advance();
  }

  /** They still count, as files that were not uploaded, unless they turn out to have arrived. */
  skip(uploads: Upload[]) {
    for (const upload of uploads.filter((it) => UNFINISHED.includes(it.state))) {
      upload.state = "skipped";
      upload.stop?.abort();
      void upload.transfer.discard();
      if (upload.transfer.mayBeStored) void this.lookFor(upload);
    }
    this.changed();
  }

  /** Only finding the file ends the doubt, since a write that was broken off may take effect late. */
  private async lookFor(upload: Upload) {
    const { signal } = (upload.stop = new AbortController());
    for (const pause of LOOK_AFTER_MS) {
      await new Promise((resolve) => setTimeout(resolve, pause));
      if (!this.uploads.includes(upload)) return;
      if (await upload.transfer.isStored(signal).catch(() => false)) {
        upload.state = "stored";
        return this.relist();
      }
    }
  }

  hideFinished() {
    this.uploads = this.unfinished;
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
      const { bucket } = upload.transfer;
      if (!this.settings.has(bucket)) this.settings.set(bucket, versioning(this.client, bucket));
      const isSuspended = (await this.settings.get(bucket)) === "Suspended";
      upload.state = await upload.transfer.run({ isSuspended, signal: stop.signal, onProgress });
      if (upload.state !== "taken") void upload.transfer.discard();
    } catch (error) {
      const why = (await upload.transfer.isReadable()) ? messageOf(error) : UNREADABLE;
      if (!stop.signal.aborted) Object.assign(upload, { state: "failed", error: why });
      stop.abort();
      this.settings.clear();
    }
    this.running--;
    this.advance();
    if (this.isBusy) this.relisting ??= setTimeout(() => this.relist(), RELIST_MS);
    else this.relist();
  }

  private relist() {
    clearTimeout(this.relisting);
    this.relisting = undefined;
    this.rounds++;
    this.changed();
  }
}
