// What the website dialog tells of a folder: how else the public reads it, and what its published copy lacks.
import { type Client, eachOf } from "../api/http";
import type { differences } from "../api/mirror";
import { exposedIn, isPublic } from "../api/website";
import { count } from "../format";
import { Names } from "../ui";

interface Place {
  site: string;
  /** The folder that `site` is a copy of, or "" for the bucket itself. */
  folder: string;
}

/** Of the bucket itself, and of the copies of the folders above: those in which anybody can read `folder`. */
export async function otherWaysIn(client: Client, bucket: string, folder: string, copiesAbove: Place[]) {
  const ways = await eachOf([{ site: bucket, folder: "" }, ...copiesAbove], async (place) => ({
    ...place,
    files: await exposedIn(client, place.site, folder.slice(place.folder.length)),
    // What is added later reaches a copy only when that is published again.
    isOpen: !place.folder && (await isPublic(client, bucket)),
  }));
  return ways.filter((it) => it.isOpen || it.files.length > 0);
}

export function OtherWayIn({ site, folder, files }: Place & { files: string[] }) {
  if (files.length === 0)
    return <p role="alert">The bucket {site} is open to the public, so what you put here may be too.</p>;
  return (
    <>
      <p role="alert">
        This folder is public through{" "}
        {folder ? (
          <>
            {site}, the website of the folder <bdi>{folder}</bdi>
          </>
        ) : (
          `its bucket ${site}`
        )}
        . Anybody can read files such as:
      </p>
      <Names names={files.slice(0, 3)} />
    </>
  );
}

export function Differences({ missing, outdated, extra }: Awaited<ReturnType<typeof differences>>) {
  const kinds = [
    { names: missing, words: `The website lacks ${count(missing.length, "file")} of this folder:` },
    { names: outdated, words: `The website has another version of ${count(outdated.length, "file")}:` },
    { names: extra, words: `The website has ${count(extra.length, "file")} that this folder does not:` },
  ].filter((it) => it.names.length > 0);
  if (kinds.length === 0) return <p>The website has the same files as this folder.</p>;
  return (
    <>
      {kinds.map(({ names, words }) => (
        <div key={words}>
          <p>{words}</p>
          <Names names={names} />
        </div>
      ))}
    </>
  );
}
