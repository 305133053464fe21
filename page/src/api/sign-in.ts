// The calls by which the page gets its key, and the two proofs that they take: a passkey's answer, or the provider's code.
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { children, Client, type Key, text } from "./http";
import { call } from "./iam";
import { base64 } from "./s3";

export type Proof = { Ticket: string; Answer: string } | { Verifier: string; Code: string };

/** What to do with the provider's code. With neither, sign in. */
export interface Errand {
  invitation?: string;
  connectsWith?: Key;
}

const stranger = new Client();
const VISIT = "cobble-visit";

export async function pageOptions() {
  const xml = await call(stranger, "GetPageOptions");
  const [pageUrl, provider] = [text(xml, "PageUrl"), text(xml, "Provider")];
  const isHere = pageUrl === location.origin;
  return { pageUrl, isHere, provider: isHere ? provider.split("/")[2] : "", websites: text(xml, "WebsiteDomain") };
}

// `toJSON` and `parseCreationOptionsFromJSON` would do this, but phones from before 2025 lack them.
const encoded = (bytes: ArrayBuffer | null) =>
  bytes && base64(new Uint8Array(bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const decoded = (letters: string) =>
  Uint8Array.from(atob(letters.replaceAll("-", "+").replaceAll("_", "/")), (char) => char.charCodeAt(0));

function explain(error: unknown): never {
  const name = error instanceof DOMException && error.name;
  if (name === "InvalidStateError") throw new Error("This device already has a passkey for your account.");
  throw name === "NotAllowedError" ? new Error("No passkey was used. It was cancelled, or none was found.") : error;
}

/** Has the browser make a passkey or use one, whichever the challenge asks for. */
async function answer(challenge: Element | undefined): Promise<Proof> {
  if (!window.PublicKeyCredential) throw new Error("This browser has no passkeys. Open this address in another.");
  const options = JSON.parse(text(challenge, "Options"));
  const publicKey = { ...options, challenge: decoded(options.challenge) };
  for (const named of options.user ? [options.user, ...options.excludeCredentials] : []) named.id = decoded(named.id);
  const asked = options.user ? navigator.credentials.create({ publicKey }) : navigator.credentials.get({ publicKey });
  const { id, response: given } = (await asked.catch(explain)) as PublicKeyCredential;
  const { authenticatorData, signature, userHandle } = given as AuthenticatorAssertionResponse;
  const parts =
    given instanceof AuthenticatorAttestationResponse
      ? { attestationObject: given.attestationObject }
      : { authenticatorData, signature, userHandle };
  const fields = Object.entries({ ...parts, clientDataJSON: given.clientDataJSON });
  const response = Object.fromEntries(fields.map(([name, bytes]) => [name, encoded(bytes)]));
  return { Ticket: text(challenge, "Ticket"), Answer: JSON.stringify({ id, response }) };
}

export const passkeyProof = async () => answer(await call(stranger, "BeginSignIn"));

export async function invitation(Invitation: string) {
  const xml = await call(stranger, "GetInvitation", { Invitation });
  return { account: text(xml, "UserName"), isNew: text(xml, "IsNew") === "true", newPasskey: () => answer(xml) };
}

/** Leaves the page, so it never returns. */
export async function visitProvider(errand: Errand) {
  const Verifier = bytesToHex(randomBytes(32));
  const xml = await call(stranger, "BeginProviderSignIn", { Verifier });
  sessionStorage.setItem(VISIT, JSON.stringify({ errand, Verifier, state: text(xml, "State"), from: location.hash }));
  location.assign(text(xml, "Url"));
  await new Promise((resolve) => addEventListener("pageshow", resolve));
}

function takeVisit() {
  const visit = JSON.parse(sessionStorage.getItem(VISIT) ?? "null");
  sessionStorage.removeItem(VISIT);
  return visit;
}

/** Forgets a visit to the provider that was not finished, and ends the key that the tab kept for it. */
export async function abandonVisit(visit = takeVisit()) {
  const key = visit?.errand.connectsWith;
  // Nobody holds the key any more, so a failure does no harm.
  if (key) await endSession(new Client(key)).catch(() => {});
}

/** If the provider has just sent this tab back. A code that this tab has not asked for is passed over. */
export function takeProviderProof(): (Errand & { proof: Proof }) | undefined {
  const [query, visit] = [new URLSearchParams(location.search), takeVisit()];
  if (!visit || query.get("state") !== visit.state) return void abandonVisit(visit);
  history.replaceState(null, "", `/${visit.from}`);
  const Code = query.get("code");
  if (!Code) throw new Error(`The provider did not sign you in (${query.get("error")}).`);
  return { ...visit.errand, proof: { Verifier: visit.Verifier, Code } };
}

export async function keyFor(proof: Proof, Invitation?: string) {
  const xml = await (Invitation ? call(stranger, "Join", { ...proof, Invitation }) : call(stranger, "SignIn", proof));
  return {
    account: text(xml, "UserName"),
    key: { id: text(xml, "AccessKeyId"), secret: text(xml, "SecretAccessKey") },
  };
}

export const addMethod = (client: Client, proof: Proof) => call(client, "AddSignInMethod", proof);
export const addPasskey = async (client: Client) => addMethod(client, await answer(await call(client, "BeginPasskey")));
export const deleteMethod = (client: Client, Id: string) => call(client, "DeleteSignInMethod", { Id });
export const endSession = (client: Client) => call(client, "SignOut");

export async function listMethods(client: Client) {
  return children(await call(client, "ListSignInMethods"), "member").map((it) => ({
    id: text(it, "Id"),
    isPasskey: text(it, "Kind") === "passkey",
    created: text(it, "CreateDate"),
  }));
}
