// What a tile of the grid shows. The store makes no thumbnails, but cameras put one at the start of each JPEG.
import { orientation, thumbnail } from "exifr/dist/mini.esm.mjs";
import { base64, type Entry } from "./api/s3";

/** EXIF's segment has at most 64 KiB, and comes first or second. */
const HEAD_BYTES = 68 << 10;
/** Half of what a browser opens over HTTP/1.1, so that a click never waits behind pictures. */
const AT_ONCE = 3;

export interface Tile {
  url: string;
  /** As EXIF numbers it. The browser turns a whole picture by itself, but not its thumbnail. */
  orientation?: number;
}

const waiting: (() => void)[] = [];
const running = new Set<AbortSignal>();

function startNext() {
  while (waiting.length && running.size < AT_ONCE) waiting.shift()?.();
}

/** Waits for a turn, which lasts until `signal` is aborted. It never returns if that comes first. */
export function takeTurn(signal: AbortSignal) {
  return new Promise<void>((resolve) => {
    waiting.push(() => {
      if (signal.aborted) return;
      running.add(signal);
      signal.addEventListener("abort", () => {
        running.delete(signal);
        startNext();
      });
      resolve();
    });
    startNext();
  });
}

/** The camera's thumbnail, or else the whole picture. A `data:` URL that says JPEG can be nothing but a picture. */
export async function tileOf(url: string, { key, size }: Entry, signal: AbortSignal): Promise<Tile> {
  if (size < 2 * HEAD_BYTES || !/\.jpe?g$/i.test(key)) return { url };
  try {
    const head = await (await fetch(url, { headers: { range: `bytes=0-${HEAD_BYTES - 1}` }, signal })).arrayBuffer();
    const small = await thumbnail(head);
    return small?.length
      ? { url: `data:image/jpeg;base64,${base64(small)}`, orientation: await orientation(head) }
      : { url };
  } catch {
    return { url };
  }
}
