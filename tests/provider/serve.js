// An OpenID Connect provider for tests. Anybody can sign in at it, with any password, as SUBJECT or as SUBJECT/USER_NAME.
// Each line on its standard input gives it a new signing key.
import { generateKeyPairSync } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import Provider from "oidc-provider";

const [host, page, certificate, key] = process.argv.slice(2);
const server = createServer({ cert: readFileSync(certificate), key: readFileSync(key) });
function serveWithNewKey() {
  const issuer = `https://${host}:${server.address().port}`;
  const provider = new Provider(issuer, {
    clients: [{ client_id: "cobble", client_secret: "a secret", redirect_uris: [page] }],
    jwks: { keys: [generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey.export({ format: "jwk" })] },
    claims: { openid: ["sub"], profile: ["preferred_username"] },
    pkce: { required: () => true },
    findAccount: (_, accountId) => ({
      accountId,
      claims: () => ({ sub: accountId, preferred_username: accountId.split("/").at(-1) }),
    }),
  });
  server.removeAllListeners("request").on("request", provider.callback());
  console.log(issuer);
}
server.listen(0, host, serveWithNewKey);
process.stdin.on("data", serveWithNewKey).on("end", () => process.exit());
