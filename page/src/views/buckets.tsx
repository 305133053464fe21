import { useEffect, useState } from "preact/hooks";
import { eachOf, ifSuspended } from "../api/http";
import { createBucket, listBuckets } from "../api/s3";
import { isPublic } from "../api/website";
import { checkBucketName, link } from "../route";
import type { Member } from "../session";
import { Ask, Icon, Pending, Title, useLoad } from "../ui";

function NewBucket({ member: { client }, owned, onClose }: { member: Member; owned: string[]; onClose(): void }) {
  async function make(field: (name: string) => string, signal: AbortSignal) {
    const bucket = checkBucketName(field("name"));
    if (owned.includes(bucket)) throw new Error("You already have a bucket of this name.");
    await createBucket(client.until(signal), bucket, Boolean(field("versions")));
    location.hash = link({ bucket });
  }
  return (
    <Ask title="New bucket" verb="Make bucket" action={make} onClose={onClose}>
      <label>
        Name
        <input name="name" required autocapitalize="none" autocomplete="off" spellcheck={false} />
        <small>All members share these names, so put your own in it, as in ada-photos.</small>
      </label>
      <label class="choice">
        <input name="versions" type="checkbox" />
        Keep older versions of files that I replace or delete. They count against my quota.
      </label>
    </Ask>
  );
}

/** A key that is limited to a prefix may not list its bucket, so it is led straight there. */
function placeOf(place: string) {
  const [bucket, ...rest] = place.split("/");
  return link({ bucket, folder: rest.join("/") });
}

export function Buckets({ member }: { member: Member }) {
  const places = useLoad(async () => (member.only.length ? member.only : listBuckets(member.client)), "buckets");
  const owned = member.only.length ? [] : (places.value ?? []);
  const arePublic = useLoad(
    (signal) => eachOf(owned, (it) => isPublic(member.client.until(signal), it).catch(ifSuspended)),
    owned,
  );
  const [hasDropped, setDropped] = useState(false);
  const [isMaking, setMaking] = useState(false);
  useEffect(() => {
    const tell = () => setDropped(true);
    addEventListener("drop", tell);
    return () => removeEventListener("drop", tell);
  }, []);
  function close() {
    setMaking(false);
    places.reload();
  }
  return (
    <>
      <div class="bar">
        <Title>Your buckets</Title>
        <button class="primary" onClick={() => setMaking(true)}>
          New bucket
        </button>
      </div>
      <Pending of={arePublic.error ? arePublic : places} />
      {places.value?.length === 0 && (
        <p class="empty">A bucket is a folder at the top of the store. Make your first one.</p>
      )}
      {hasDropped && <p role="alert">Nothing was uploaded. Open a bucket first, and drop your files there.</p>}
      <ul class="buckets">
        {places.value?.map((place, at) => (
          <li key={place}>
            <a href={placeOf(place)}>
              <Icon of="bucket" />
              <bdi>{place}</bdi>
            </a>
            {arePublic.value?.[at] === true && <small>Open to the public</small>}
            {arePublic.value?.[at] === "suspended" && <small>Suspended by an operator</small>}
          </li>
        ))}
      </ul>
      {isMaking && <NewBucket member={member} owned={owned} onClose={close} />}
    </>
  );
}
