import { type Session, signIn } from "../session";
import { Form, Title } from "../ui";

export function SignIn({ notice, onSignIn }: { notice: string; onSignIn(session: Session): void }) {
  return (
    <main class="sign-in">
      <Title>Sign in</Title>
      <p>This is a Cobble store. Use the access key that an operator gave you.</p>
      {notice && <p role="alert">{notice}</p>}
      <Form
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
