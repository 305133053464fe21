// Where the member is. It lies in the URL's fragment, so the node sees only "/" and the Back button works.
import { useEffect, useState } from "preact/hooks";

export interface Route {
  view?: string;
  bucket?: string;
  folder?: string;
  /** The token of an operator's link. */
  invitation?: string;
  /** The key of a member's link, as ID.SECRET. */
  shared?: string;
}

export const link = (route: Route) => `#${new URLSearchParams(Object.entries(route).filter(([, value]) => value))}`;

const BUCKET_NAME = /^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$/;

export function checkBucketName(typed: string) {
  if (BUCKET_NAME.test(typed.trim())) return typed.trim();
  throw new Error("Use 3 to 63 small letters, digits, hyphens and dots, with a letter or a digit at each end.");
}

function current(): Route {
  const {
    view,
    invitation,
    shared,
    bucket = "",
    folder = "",
  } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (invitation || shared) return { invitation, shared, folder };
  // Anybody can send a member a link, and a bucket with a slash in it would name an object.
  return BUCKET_NAME.test(bucket) ? { bucket, folder } : { view };
}

export function useRoute() {
  const [route, setRoute] = useState(current);
  useEffect(() => {
    const follow = () => setRoute(current());
    follow();
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return route;
}
