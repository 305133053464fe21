// Signing in and out. The key that a member types is traded for one that soon ends, and only that is stored, for
// the life of the tab. A key that cannot be traded stays in memory, so a reload asks for it again.
// A passkey or the provider gets such a key from the node.
import { Client, isBadKey, isRefusal, type Key, Refusal } from "./api/http";
import { accountName, createKey, deleteKey, isUnlimited, type KeyInfo, listKeys } from "./api/iam";
import {
  abandonVisit,
  addMethod,
  endSession,
  keyFor,
  passkeyProof,
  type Proof,
  takeProviderProof,
  visitProvider,
} from "./api/sign-in";
import { link } from "./route";

export interface Session {
  key: Key;
  account: string;
  /** The id of the key that the member typed, or "". */
  signedInWith: string;
  provenBy?: "passkey" | "provider";
  mayManageKeys: boolean;
  /** The buckets and folders to which the key is limited, if it is. */
  only: string[];
}

/** What every view is given. */
export interface Member extends Session {
  client: Client;
}

const STORED_AS = "cobble-session";
/** Nodes know a sign-in by this name. They keep five, and let none make keys after ten minutes. */
const KEY_NAME = "members-page";
const HOUR_MS = 3600_000;
const FRESH_MS = 600_000;

export const isSessionKey = (key: KeyInfo) => key.name === KEY_NAME && key.until !== undefined;
export const isTraded = (session: Session) => !session.provenBy && session.key.id !== session.signedInWith;

/** No node ends a sign-in that uses the typed key itself, so the tab does. One that could make keys goes soon. */
export function isOverdue(session: Session, ageMs: number, isUploading: boolean) {
  const lastsMs = session.mayManageKeys && !isUploading ? FRESH_MS : 36 * HOUR_MS;
  return session.key.id === session.signedInWith && ageMs >= lastsMs;
}

export function storedSession(): Session | undefined {
  return JSON.parse(sessionStorage.getItem(STORED_AS) ?? "null") ?? undefined;
}

export function forgetSession({ key }: Session) {
  if (storedSession()?.key.id === key.id) sessionStorage.removeItem(STORED_AS);
}

export function explainBadKey(error: unknown): never {
  throw isBadKey(error)
    ? new Error("This key does not work. Check it for a slip, or ask an operator whether it has ended.")
    : error;
}

async function trade(client: Client) {
  // Keys end at midnight, so this one lasts for 12 to 36 hours.
  const until = new Date(Date.now() + 36 * HOUR_MS).toISOString().slice(0, 10);
  try {
    return await createKey(client, { name: KEY_NAME, access: "full", only: [], except: [], until });
  } catch (error) {
    if (isRefusal(error, 403)) return "is being replaced";
    // The account has no room for a key, or too many sites are away for keys to change.
    if (isRefusal(error, 400, 404, 409, 503)) return undefined;
    throw error;
  }
}

export async function signIn(typed: Key): Promise<Session> {
  if (!/^\w+$/.test(typed.id)) throw new Error("A key's id has only letters and digits.");
  const client = new Client(typed);
  const [account, keys] = await Promise.all([accountName(client), listKeys(client)]).catch(explainBadKey);
  const own = keys.find((it) => it.id === typed.id);
  const outcome = own && isUnlimited(own) ? await trade(client) : "is limited";
  const [mayManageKeys, traded] = typeof outcome === "string" ? [false, undefined] : [true, outcome];
  const session = { key: traded ?? typed, account, signedInWith: typed.id, mayManageKeys, only: own?.only ?? [] };
  if (traded) sessionStorage.setItem(STORED_AS, JSON.stringify(session));
  return session;
}

export async function signInBy(proof: Proof, invitation?: string): Promise<Session> {
  const provenBy = "Code" in proof ? "provider" : "passkey";
  const session: Session = {
    ...(await keyFor(proof, invitation)),
    signedInWith: "",
    provenBy,
    mayManageKeys: true,
    only: [],
  };
  sessionStorage.setItem(STORED_AS, JSON.stringify(session));
  if (invitation) location.replace(link({ view: "joined" }));
  return session;
}

async function freshKey(member: Member) {
  const { account, key } = await keyFor(await passkeyProof());
  if (account !== member.account) throw new Error("That is the passkey of another account.");
  return key;
}

/** The key with which the tab comes back must be of the last minutes. */
export const connectProvider = async (member: Member) => visitProvider({ connectsWith: await freshKey(member) });

/** For making what outlasts the sign-in. That takes the typed secret again, or a passkey within the last minutes. */
export async function lastingly<T>(
  member: Member,
  secret: string,
  signal: AbortSignal,
  work: (client: Client) => Promise<T>,
) {
  if (!member.provenBy) {
    return work(member.client.until(signal, { id: member.signedInWith, secret: secret.trim() })).catch(explainBadKey);
  }
  try {
    return await work(member.client.until(signal));
  } catch (error) {
    if (!(error instanceof Refusal && error.code === "SignInAgain" && member.provenBy === "passkey")) throw error;
    return work(member.client.until(signal, await freshKey(member)));
  }
}

/** Does what this tab went to the provider for, if it has just come back from there. */
export async function finishErrand() {
  const back = takeProviderProof();
  if (back?.connectsWith) await addMethod(new Client(back.connectsWith), back.proof);
  else if (back) await signInBy(back.proof, back.invitation);
}

export async function signOut(session: Session) {
  forgetSession(session);
  void abandonVisit();
  if (isTraded(session)) await deleteKey(new Client(session.key), session.key.id);
  if (session.provenBy) await endSession(new Client(session.key));
}
