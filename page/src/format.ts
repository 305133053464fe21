const UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

/** In powers of 1,000, as operators set quotas. */
export function size(bytes: number) {
  const rounded = Number(bytes.toPrecision(3));
  const power = Math.max(0, Math.min(UNITS.length - 1, Math.floor(Math.log10(rounded) / 3)));
  return `${Number((rounded / 1000 ** power).toPrecision(3))} ${UNITS[power]}`;
}

export const count = (number: number, noun: string) =>
  `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

const DATE = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
export const date = (iso: string) => DATE.format(new Date(iso));

const EXACT_DATE = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
export const exactDate = (iso: string) => EXACT_DATE.format(new Date(iso));

/** The last part of a key or a folder's prefix. */
export const baseName = (key: string) => key.replace(/\/$/, "").split("/").at(-1) || "(no name)";

/** A search may find a key in a folder further down, which is then part of its name. */
export const nameWithin = (folder: string, key: string) =>
  key.slice(folder.lastIndexOf("/") + 1).replace(/\/$/, "") || "(no name)";

export const foldersAbove = (key: string) => [...key.matchAll(/\//g)].map((slash) => key.slice(0, slash.index + 1));

const RETAINED = /it is retained until (\d{4}-\d\d-\d\dT[\d:.]+Z), in \w+ mode\.$/;

/** The store words many refusals for a terminal: with no capital, no full stop, or a date in UTC. */
export function messageOf(error: unknown) {
  const raw = error instanceof Error ? error.message : String(error);
  const message = raw.replace(RETAINED, (_, until) => `it cannot be erased before ${date(until)}.`);
  return message.endsWith(".") ? message : `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
}
