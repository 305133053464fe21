// Uploading one file. The browser remembers nothing: what has already arrived is found in the store, and trusted only
// if its MD5 is that of the local bytes. So an upload resumes after a reload, and even from another device.
import { md5 } from "@noble/hashes/legacy.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { holding, nullVersion } from "../api/changes";
import { type Client, isRefusal, Refusal, type Request, text, unless } from "../api/http";
import {
  abortUpload,
  base64,
  currentEntry,
  element,
  type Entry,
  listParts,
  unfinishedUploads,
  versionsOf,
} from "../api/s3";

const MIB = 1 << 20;
/** As the AWS CLI's, so that its uploads of the same bytes have the same ETag. */
const PART_BYTES = 8 * MIB;
/** The page marks its own uploads with this part, and leaves it out when it completes them. */
const MARK = { number: 10_000, body: "begun by the members' page" };
const MOST_PARTS = MARK.number - 1;
const PARTS_AT_ONCE = 2;
/** In place of the ETag of a file that this key may not read. */
const UNREADABLE = "*";

/** "taken": the name holds other bytes, and nothing was changed. */
export type Outcome = "stored" | "same" | "taken";

interface Attempt {
  /** Whether the bucket has stopped keeping versions. */
  isSuspended: boolean;
  signal: AbortSignal;
  onProgress(bytes: number): void;
}

const etagOf = (digest: Uint8Array, suffix = "") => `"${bytesToHex(digest)}${suffix}"`;

export class Transfer {
  private readonly path: string;
  private readonly partBytes: number;
  private readonly numbers: number[];
  private readonly digests = new Map<number, Uint8Array>();
  private uploadId?: string;
  /** The ETag of the file that was last found in the way, and of the one that the member has agreed to replace. */
  private found?: string;
  private agreed?: string;
  /** The older version that storing this file would erase too, and the ETag of the one that may go. */
  erases?: Entry;
  private mayErase?: string;
  /** The request that stores the file was sent, and not refused. Breaking it off does not take it back. */
  mayBeStored = false;

  constructor(
    private readonly client: Client,
    readonly bucket: string,
    readonly key: string,
    readonly file: File,
  ) {
    this.path = `${bucket}/${key}`;
    this.partBytes = Math.max(PART_BYTES, Math.ceil(file.size / MOST_PARTS / MIB) * MIB);
    this.numbers = Array.from({ length: Math.max(1, Math.ceil(file.size / this.partBytes)) }, (_, at) => at + 1);
  }

  async run(attempt: Attempt): Promise<Outcome> {
    const { agreed } = this;
    const { signal } = attempt;
    // The store cannot hold a later attempt to that file, so the member is asked again.
    if (agreed === UNREADABLE) this.agreed = undefined;
    const before = await this.current(signal);
    this.found = before?.etag;
    if (before && (await this.isSameAs(before, signal))) return "same";
    const versions = attempt.isSuspended
      ? await versionsOf(this.client.until(signal), this.bucket, this.key).catch(unless(403))
      : undefined;
    this.erases = nullVersion(versions?.filter((it) => !it.isLatest) ?? []);
    if ((before && before.etag !== agreed) || (this.erases && this.erases.etag !== this.mayErase)) return "taken";
    const condition = holding(before || agreed === UNREADABLE ? agreed : undefined);
    try {
      await (this.numbers.length > 1 ? this.sendParts(condition, attempt) : this.sendWhole(condition, attempt));
      return "stored";
    } catch (error) {
      if (!isRefusal(error, 412)) throw error;
      // Either somebody else was quicker, or the answer to an earlier try of ours was lost.
      return (await this.isStored(signal)) ? "stored" : "taken";
    }
  }

  /** Whether the name holds this file's bytes now. */
  async isStored(signal: AbortSignal) {
    const now = await this.current(signal);
    this.found = now?.etag ?? UNREADABLE;
    return now !== undefined && this.isSameAs(now, signal);
  }

  /** A browser reads no more of a file that has changed since it was chosen, and reports that as a broken connection. */
  isReadable() {
    return this.file
      .slice(0, 1)
      .arrayBuffer()
      .then(
        () => true,
        () => false,
      );
  }

  /** Lets it replace the file for which it was last "taken", and no other. */
  agree() {
    this.agreed = this.found;
    this.mayErase = this.erases?.etag;
  }

  /** Takes over the parts of an earlier drop of this name, to go on from them or to discard them. */
  succeed(earlier: Transfer) {
    this.uploadId = earlier.uploadId;
    earlier.uploadId = undefined;
  }

  /** Frees the room that its parts take. Parts that cannot be discarded now are shown under Storage. */
  async discard() {
    const { uploadId } = this;
    this.uploadId = undefined;
    if (uploadId) await abortUpload(this.client, this.path, uploadId).catch(() => {});
  }

  private part(number: number) {
    return this.file.slice((number - 1) * this.partBytes, number * this.partBytes);
  }

  /** A MiB at a time, so that the page stays responsive. */
  private async digest(number: number, signal: AbortSignal) {
    const known = this.digests.get(number);
    if (known) return known;
    const [part, state] = [this.part(number), md5.create()];
    for (let at = 0; at < part.size; at += MIB) {
      signal.throwIfAborted();
      state.update(new Uint8Array(await part.slice(at, at + MIB).arrayBuffer()));
    }
    const digest = state.digest();
    this.digests.set(number, digest);
    return digest;
  }

  private async current(signal: AbortSignal) {
    try {
      const { header } = await this.client.send({ method: "HEAD", path: this.path, signal });
      return { etag: header("etag"), size: Number(header("content-length")) };
    } catch (error) {
      // A file that is encrypted with a key of the member's shows only in a listing.
      if (isRefusal(error, 400))
        return currentEntry(this.client.until(signal), this.bucket, this.key).catch(unless(400, 403));
      // An answer to HEAD gives no reason. If a refusal matters, the write meets it again, with one.
      if (isRefusal(error, 403, 404)) return undefined;
      throw error;
    }
  }

  private async isSameAs({ etag, size }: { etag: string; size: number }, signal: AbortSignal) {
    if (size !== this.file.size) return false;
    if (this.numbers.length === 1) return etag === etagOf(await this.digest(1, signal));
    const digests = [];
    for (const number of this.numbers) digests.push(await this.digest(number, signal));
    return etag === etagOf(md5(concatBytes(...digests)), `-${digests.length}`);
  }

  private get type() {
    return { "content-type": this.file.type || "application/octet-stream" };
  }

  private async commit(request: Request) {
    const wasInDoubt = this.mayBeStored;
    request.signal?.throwIfAborted();
    this.mayBeStored = true;
    try {
      await this.client.send(request);
    } catch (error) {
      if (error instanceof Refusal && error.status >= 400 && error.status < 500) this.mayBeStored = wasInDoubt;
      throw error;
    }
  }

  private async sendWhole(condition: Record<string, string>, { signal, onProgress }: Attempt) {
    const headers = { ...this.type, ...condition, "content-md5": base64(await this.digest(1, signal)) };
    await this.commit({ method: "PUT", path: this.path, headers, body: this.file, signal, onProgress });
  }

  /**
   * Goes on with an unfinished upload only if the page began it, and all its parts are this file's. Another program's
   * may still be running, and has an ACL and a lock that nobody can see.
   */
  private async resumeOrBegin(signal: AbortSignal) {
    const { client, path } = this;
    const unfinished = await unfinishedUploads(client, this.bucket, this.key, signal).catch(unless(403, 404));
    candidates: for (const { id } of unfinished?.filter((it) => it.key === this.key) ?? []) {
      const parts = await listParts(client, path, id, signal).catch(unless(403, 404));
      if (parts?.get(MARK.number) !== etagOf(md5(utf8ToBytes(MARK.body)))) continue;
      parts.delete(MARK.number);
      if (parts.size === 0 && id !== this.uploadId) continue;
      for (const [number, etag] of parts) {
        if (number > this.numbers.length || etag !== etagOf(await this.digest(number, signal))) continue candidates;
      }
      return { uploadId: id, parts };
    }
    await this.discard();
    const { xml } = await client.send({ method: "POST", path, query: { uploads: "" }, headers: this.type, signal });
    const uploadId = text(xml, "UploadId");
    this.uploadId = uploadId;
    const query = { uploadId, partNumber: `${MARK.number}` };
    await client.send({ method: "PUT", path, query, body: MARK.body, signal });
    return { uploadId, parts: new Map<number, string>() };
  }

  private async sendParts(condition: Record<string, string>, { signal, onProgress }: Attempt) {
    const { client, path } = this;
    const { uploadId, parts } = await this.resumeOrBegin(signal);
    this.uploadId = uploadId;
    const sent = new Map([...parts.keys()].map((number) => [number, this.part(number).size]));
    const missing = this.numbers.filter((number) => !parts.has(number));
    const work = async () => {
      for (let number; (number = missing.shift());) await sendPart(number);
    };
    const sendPart = async (number: number) => {
      const { header } = await client.send({
        method: "PUT",
        path,
        query: { uploadId, partNumber: `${number}` },
        headers: { "content-md5": base64(await this.digest(number, signal)) },
        body: this.part(number),
        signal,
        onProgress: (bytes) => onProgress([...sent.set(number, bytes).values()].reduce((a, b) => a + b)),
      });
      parts.set(number, header("etag"));
    };
    await Promise.all(Array.from({ length: PARTS_AT_ONCE }, work));
    const list = this.numbers.map(
      (it) => `<Part>${element("PartNumber", it)}${element("ETag", parts.get(it) ?? "")}</Part>`,
    );
    const body = `<CompleteMultipartUpload>${list.join("")}</CompleteMultipartUpload>`;
    await this.commit({ method: "POST", path, query: { uploadId }, headers: condition, body, signal });
    this.uploadId = undefined;
  }
}
