import { useState } from "preact/hooks";
import { createBucket, keepVersions, listBuckets } from "../api/s3";
import { messageOf } from "../format";
import { checkBucketName, link } from "../route";
import type { Member } from "../session";
import { Ask, Icon, Pending, Title, useLoad } from "../ui";

function NewBucket({ member: { client }, onClose }: { member: Member; onClose(): void }) {
  async function make(field: (name: string) => string) {
    const bucket = checkBucketName(field("name"));
    await createBucket(client, bucket);
    if (field("versions")) {
      await keepVersions(client, bucket).catch((error) => {
        throw new Error(`The bucket was made, but keeps no older versions yet. ${messageOf(error)}`);
      });
    }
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
  const [isMaking, setMaking] = useState(false);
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
      <Pending of={places} />
      {places.value?.length === 0 && (
        <p class="empty">A bucket is a folder at the top of the store. Make your first one.</p>
      )}
      <ul class="buckets">
        {places.value?.map((place) => (
          <li key={place}>
            <a href={placeOf(place)}>
              <Icon of="bucket" />
              <bdi>{place}</bdi>
            </a>
          </li>
        ))}
      </ul>
      {isMaking && <NewBucket member={member} onClose={close} />}
    </>
  );
}
