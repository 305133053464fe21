// Signing in and out. The key that a member types is traded for one that soon ends, and only that is stored, for
// the life of the tab. A key that cannot be traded stays in memory, so a reload asks for it again.
import { Client, isDeadKey, isRefusal, type Key, Refusal } from "./api/http";
import { accountName, createKey, deleteKey, isUnlimited, type KeyInfo, listKeys } from "./api/iam";

export interface Session {
  key: Key;
  account: string;
  /** The id of the key that the member typed. */
  signedInWith: string;
  mayManageKeys: boolean;
  /** The buckets and folders to which the key is limited, if it is. */
  only: string[];
}

/** What every view is given. */
export interface Member extends Session {
  client: Client;
}

const STORED_AS = "cobble-session";
const KEY_NAME = "members-page";
/** Closed tabs leave their keys behind, and must not use up the account's 20. */
const MOST_SESSIONS = 5;
const HOUR_MS = 3600_000;

export const isSessionKey = (key: KeyInfo) => key.name === KEY_NAME && key.until !== undefined;
export const isTraded = (session: Session) => session.key.id !== session.signedInWith;

export function storedSession(): Session | undefined {
  return JSON.parse(sessionStorage.getItem(STORED_AS) ?? "null") ?? undefined;
}

export function forgetSession({ key }: Session) {
  if (storedSession()?.key.id === key.id) sessionStorage.removeItem(STORED_AS);
}

export function explainBadKey(error: unknown): never {
  const isWrong = isDeadKey(error) || (error instanceof Refusal && error.code === "SignatureDoesNotMatch");
  throw isWrong
    ? new Error("This key does not work. Check it for a slip, or ask an operator whether it has ended.")
    : error;
}

async function trade(client: Client, keys: KeyInfo[]) {
  const others = keys.filter((it) => isSessionKey(it) && it.works && it.id !== client.key.id);
  // Keys end at midnight, so this one lasts for 12 to 36 hours.
  const until = new Date(Date.now() + 36 * HOUR_MS).toISOString().slice(0, 10);
  try {
    for (const old of others.slice(0, 1 - MOST_SESSIONS)) await deleteKey(client, old.id);
    return await createKey(client, { name: KEY_NAME, access: "full", only: [], except: [], until });
  } catch (error) {
    // The account has no room for a key, or this one is being replaced.
    if (isRefusal(error, 400, 403, 404, 409)) return undefined;
    throw error;
  }
}

export async function signIn(typed: Key): Promise<Session> {
  if (!/^\w+$/.test(typed.id)) throw new Error("A key's id has only letters and digits.");
  const client = new Client(typed);
  const [account, keys] = await Promise.all([accountName(client), listKeys(client)]).catch(explainBadKey);
  const own = keys.find((it) => it.id === typed.id);
  const mayManageKeys = own !== undefined && isUnlimited(own);
  const traded = mayManageKeys ? await trade(client, keys) : undefined;
  const session = { key: traded ?? typed, account, signedInWith: typed.id, mayManageKeys, only: own?.only ?? [] };
  if (traded) sessionStorage.setItem(STORED_AS, JSON.stringify(session));
  return session;
}

export async function signOut(session: Session) {
  forgetSession(session);
  if (isTraded(session)) await deleteKey(new Client(session.key), session.key.id);
}
