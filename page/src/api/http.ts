// Signed requests to the node that served the page. Hashes are computed in JavaScript, because browsers have no
// `crypto.subtle` on plain HTTP, and requests use XMLHttpRequest, because `fetch` cannot tell an upload's progress.
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { SignatureV4 } from "@smithy/signature-v4";
import { messageOf } from "../format";

export interface Key {
  id: string;
  secret: string;
}

export type Fields = Record<string, string>;

export interface Request {
  method: string;
  /** Not yet escaped, and without the first slash. */
  path: string;
  service?: "iam";
  query?: Fields;
  headers?: Fields;
  /** A blob is not signed, so it needs a Content-MD5 among the headers. */
  body?: string | Blob;
  signal?: AbortSignal;
  onProgress?: (bytes: number) => void;
  /** For a request that must not take effect twice. */
  once?: boolean;
}

export interface Answer {
  xml: Element | undefined;
  body: string;
  header(name: string): string;
}

export class Refusal extends Error {
  constructor(
    /** 0 if nothing answered. */
    readonly status: number,
    readonly code: string,
    message: string,
  ) {
    super(message);
  }
}

/** It is no `Refusal`, so that it never passes for a setting that this key may not read, or for one that is absent. */
export class Suspension extends Error {
  constructor(bucket?: string) {
    super(`An operator has suspended the bucket ${bucket}, or its owner's account.`);
  }
}

/** For `catch`. */
export const ifSuspended = (error: unknown) =>
  error instanceof Suspension ? ("suspended" as const) : Promise.reject(error);

export const isRefusal = (error: unknown, ...statuses: number[]): error is Refusal =>
  error instanceof Refusal && statuses.includes(error.status);

/** For `catch`: these refusals give `undefined`. */
export const unless =
  (...statuses: number[]) =>
  (error: unknown) =>
    isRefusal(error, ...statuses) ? undefined : Promise.reject(error);

export const isDeadKey = (error: unknown) =>
  error instanceof Refusal && ["InvalidAccessKeyId", "InvalidClientTokenId"].includes(error.code);

export const isBadKey = (error: unknown) =>
  isDeadKey(error) || (error instanceof Refusal && error.code === "SignatureDoesNotMatch");

export const children = (parent: Element | undefined, name: string) => [...(parent?.getElementsByTagName(name) ?? [])];
export const text = (parent: Element | undefined, name: string) => children(parent, name)[0]?.textContent ?? "";

/** A cut-off site loses its name within about 10 s, so these outlast that. */
const RETRY_AFTER_MS = [300, 1000, 2000, 4000, 8000];
/** A site that has lost its line cannot say so. docs/members/s3.md asks for 15 s or more. */
const SILENCE_MS = 40_000;
/**
 * A file's bytes also wait in silence for their turn on a busy site's line, and a browser shows no sign of life. So each
 * silence that ends one of them doubles the patience with all that follow, up to this.
 */
const LONGEST_SILENCE_MS = 16 * SILENCE_MS;
let silenceOfUploadsMs = SILENCE_MS;

/** It leaves two of a browser's six connections free. */
const CALLS_AT_ONCE = 4;

/** A few at a time. After a failure it begins no more, and waits for those that have begun. */
export async function eachOf<T, R>(items: T[], work: (item: T) => Promise<R>) {
  const results: R[] = [];
  for (let at = 0; at < items.length; at += CALLS_AT_ONCE) {
    const begun = items.slice(at, at + CALLS_AT_ONCE).map((item) => work(item));
    await Promise.allSettled(begun);
    results.push(...(await Promise.all(begun)));
  }
  return results;
}

function bytesOf(data: string | ArrayBuffer | ArrayBufferView) {
  if (typeof data === "string") return utf8ToBytes(data);
  return ArrayBuffer.isView(data)
    ? new Uint8Array(data.buffer, data.byteOffset, data.byteLength)
    : new Uint8Array(data);
}

class Sha256 {
  private readonly state;
  constructor(secret?: Parameters<typeof bytesOf>[0]) {
    this.state = secret === undefined ? sha256.create() : hmac.create(sha256, bytesOf(secret));
  }
  update(data: Parameters<typeof bytesOf>[0]) {
    this.state.update(bytesOf(data));
  }
  async digest() {
    return this.state.digest();
  }
}

export const escapeUrl = (part: string) =>
  encodeURIComponent(part).replace(/[!'()*]/g, (char) => `%${char.charCodeAt(0).toString(16).toUpperCase()}`);

/** A browser would resolve `a/../b` to another object, so such a path has its slashes escaped too. */
function escapePath(path: string) {
  const segments = path.split("/");
  return "/" + segments.map(escapeUrl).join(segments.some((it) => it === "." || it === "..") ? "%2F" : "/");
}

export const escapeFields = (fields: object) =>
  Object.entries(fields)
    .map(([name, value]) => `${escapeUrl(name)}=${escapeUrl(value)}`)
    .join("&");

function urlOf({ path, query }: { path: string; query?: object }) {
  const fields = escapeFields(query ?? {});
  return location.origin + path + (fields && `?${fields}`);
}

function toSign({ method, path, service, query, headers, body }: Request) {
  const payload: Fields = service || typeof body === "string" ? {} : { "x-amz-content-sha256": "UNSIGNED-PAYLOAD" };
  const { protocol, hostname, host } = location;
  return { method, protocol, hostname, path: escapePath(path), query, headers: { ...headers, ...payload, host }, body };
}

function exchange(url: string, headers: Fields, { method, body, signal, onProgress }: Request) {
  return new Promise<Answer>((resolve, reject) => {
    signal?.throwIfAborted();
    const xhr = new XMLHttpRequest();
    const abort = () => xhr.abort();
    const isUpload = body instanceof Blob;
    const silence = isUpload ? silenceOfUploadsMs : SILENCE_MS;
    const giveUp = () => {
      if (isUpload) silenceOfUploadsMs = Math.min(Math.max(silenceOfUploadsMs, 2 * silence), LONGEST_SILENCE_MS);
      abort();
    };
    let timer = setTimeout(giveUp, silence);
    const heard = () => {
      clearTimeout(timer);
      timer = setTimeout(giveUp, silence);
    };
    xhr.open(method, url);
    xhr.overrideMimeType("text/xml");
    for (const [name, value] of Object.entries(headers)) if (name !== "host") xhr.setRequestHeader(name, value);
    // What a member's Cache-Control lets the browser keep must not answer for the store.
    xhr.setRequestHeader("cache-control", "no-cache");
    xhr.onprogress = heard;
    xhr.upload.onprogress = ({ loaded }) => {
      heard();
      onProgress?.(loaded);
    };
    xhr.onloadend = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
      const xml = xhr.responseText.startsWith("<") ? xhr.responseXML?.documentElement : undefined;
      if (signal?.aborted) reject(signal.reason);
      else if (xhr.status === 0) reject(new Refusal(0, "", "The store does not answer. Check your connection."));
      else if (xhr.status < 300 && xml?.tagName !== "Error") {
        resolve({ xml, body: xhr.responseText, header: (name) => xhr.getResponseHeader(name) ?? "" });
      } else {
        const code = text(xml, "Code");
        const message = text(xml, "Message") || `The store refused this (${code || xhr.status}).`;
        reject(new Refusal(xhr.status < 300 ? 500 : xhr.status, code, message));
      }
    };
    signal?.addEventListener("abort", abort);
    xhr.send(body);
  });
}

const mayPass = (error: unknown) =>
  isRefusal(error, 0, 500, 502, 503, 504) ||
  (error instanceof Refusal && ["RequestTimeout", "ConditionalRequestConflict"].includes(error.code));

const isRead = ({ method }: Request) => method === "GET" || method === "HEAD";

/** Adds what a failure of the store means for the member. */
function explained(error: unknown, request: Request) {
  if (isRefusal(error, 403) && error.code === "AllAccessDisabled" && !request.service)
    return new Suspension(request.path.split("/")[0]);
  if (!isRefusal(error, 0, 500, 502, 503, 504) || request.service) return error;
  const lead = error.status ? "The store cannot do this just now. " : "";
  const doubt = isRead(request) ? "" : " The change may have been made, or may still happen.";
  return new Refusal(error.status, error.code, lead + messageOf(error) + doubt);
}

interface Listeners {
  onDeadKey?(): void;
  /** An act was cancelled when the store may already have had a part of it. */
  onLateCancel?(): void;
}

export class Client {
  private hasWritten = false;

  constructor(
    /** Without one, requests are not signed. */
    readonly key?: Key,
    private readonly listeners: Listeners = {},
    private readonly cancelled?: AbortSignal,
  ) {}

  /** A client for one act, which sends and repeats nothing once that is cancelled. */
  until(cancelled: AbortSignal, key = this.key) {
    const { onLateCancel } = this.listeners;
    return new Client(key, key === this.key ? this.listeners : { onLateCancel }, cancelled);
  }

  private signer(service = "s3") {
    const credentials = { accessKeyId: this.key?.id ?? "", secretAccessKey: this.key?.secret ?? "" };
    return new SignatureV4({ credentials, service, region: "us-east-1", sha256: Sha256, uriEscapePath: false });
  }

  async send(request: Request): Promise<Answer> {
    this.hasWritten ||= !isRead(request);
    const tell = () => this.hasWritten && this.listeners.onLateCancel?.();
    this.cancelled?.addEventListener("abort", tell);
    try {
      return await this.repeat({ ...request, signal: this.cancelled ?? request.signal });
    } finally {
      this.cancelled?.removeEventListener("abort", tell);
    }
  }

  private async repeat(request: Request): Promise<Answer> {
    for (let attempt = 0; ; attempt++) {
      try {
        const signed = this.key ? await this.signer(request.service).sign(toSign(request)) : toSign(request);
        return await exchange(urlOf(signed), signed.headers, request);
      } catch (error) {
        if (isDeadKey(error)) this.listeners.onDeadKey?.();
        const pause = RETRY_AFTER_MS[attempt];
        if (request.once || pause === undefined || !mayPass(error)) throw explained(error, request);
        await new Promise((resolve) => setTimeout(resolve, pause));
      }
    }
  }

  async presign(path: string, query: Fields, seconds: number) {
    return urlOf(await this.signer().presign(toSign({ method: "GET", path, query }), { expiresIn: seconds }));
  }
}
