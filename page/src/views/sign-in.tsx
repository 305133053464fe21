import { pageOptions, passkeyProof, visitProvider } from "../api/sign-in";
import { type Session, signIn, signInBy } from "../session";
import { Form, Title, useLoad } from "../ui";

export function SignIn({ notice, onSignIn }: { notice: string; onSignIn(session: Session): void }) {
  const options = useLoad(pageOptions, "options").value;
  return (
    <main class="sign-in">
      <Title>Sign in</Title>
      {notice && <p role="alert">{notice}</p>}
      {options?.isHere && (
        <Form verb="Sign in with a passkey" action={async () => onSignIn(await signInBy(await passkeyProof()))} />
      )}
      {options?.provider && <Form verb={`Sign in at ${options.provider}`} plain action={() => visitProvider({})} />}
      {options?.pageUrl && !options.isHere && (
        <p>
          If you have a passkey, sign in at <a href={options.pageUrl}>{options.pageUrl}</a>.
        </p>
      )}
      <p>
        {options?.pageUrl
          ? "Or use an access key."
          : "This is a Cobble store. Use the access key that an operator gave you."}
      </p>
      <Form
        plain={options?.isHere}
        verb="Sign in"
        action={(field) => signIn({ id: field("id").trim(), secret: field("secret").trim() }).then(onSignIn)}
      >
        <label>
          Key id
          <input name="id" required autocomplete="username" autocapitalize="none" spellcheck={false} />
        </label>
        <label>
          Secret
          <input name="secret" type="password" required autocomplete="current-password" />
        </label>
      </Form>
      <p class="quiet">The page does not store your secret.</p>
      {!isSecureContext && (
        <p class="quiet">This address is not encrypted, so use it only on a network that you trust.</p>
      )}
    </main>
  );
}
