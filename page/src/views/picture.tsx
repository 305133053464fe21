// A picture is only ever an `img`. There an SVG runs no script, as it would from a blob of this origin.
import { useEffect, useRef, useState } from "preact/hooks";
import type { Client } from "../api/http";
import { type Entry, pictureUrl } from "../api/s3";
import { takeTurn, type Tile, tileOf } from "../thumbnails";
import { Icon, useLoad } from "../ui";

/** One without a thumbnail costs its whole file. */
const LARGEST_PICTURE = 20e6;

interface Props {
  client: Client;
  bucket: string;
  entry: Entry;
}

export const isPicture = (entry: Entry) =>
  /\.(avif|bmp|gif|jpe?g|png|svg|webp)$/i.test(entry.key) && !entry.isDeletion && entry.size <= LARGEST_PICTURE;

export function Preview({ client, bucket, entry }: Props) {
  const url = useLoad(() => pictureUrl(client, bucket, entry), entry).value;
  const [broken, setBroken] = useState<string>();
  if (!isPicture(entry) || !url || url === broken) return null;
  return (
    <div class="preview">
      <img draggable={false} alt="" src={url} onError={() => setBroken(url)} />
    </div>
  );
}

/** It loads only while it is near the screen, and in its turn. Give it a new `key` when the picture has changed. */
export function Thumbnail(props: Props) {
  const [{ client, bucket, entry }] = useState(props);
  const frame = useRef<HTMLSpanElement>(null);
  const [isNear, setNear] = useState(false);
  const [outcome, setOutcome] = useState<"shown" | "broken">();
  const [tile, setTile] = useState<Tile & { turn: AbortSignal }>();
  useEffect(() => {
    const observer = new IntersectionObserver((seen) => setNear(seen.at(-1)?.isIntersecting ?? false), {
      rootMargin: "200px",
    });
    if (frame.current) observer.observe(frame.current);
    return () => observer.disconnect();
  }, []);
  useEffect(() => {
    const stop = new AbortController();
    async function load(turn: AbortSignal) {
      await takeTurn(turn);
      const found = await tileOf(await pictureUrl(client, bucket, entry), entry, turn);
      if (!turn.aborted) setTile({ ...found, turn });
    }
    if (isNear && !outcome) void load(stop.signal);
    return () => stop.abort();
  }, [client, bucket, entry, isNear, outcome]);
  const isShown = tile && (outcome ? outcome === "shown" : isNear && !tile.turn.aborted);
  return (
    <span class="tile" ref={frame}>
      {isShown ? (
        <img
          decoding="async"
          draggable={false}
          alt=""
          src={tile.url}
          data-orientation={tile.orientation}
          onLoad={() => setOutcome("shown")}
          onError={() => setOutcome("broken")}
        />
      ) : (
        <Icon of="file" />
      )}
    </span>
  );
}
