// Where an operator's link leads.
import { invitation, pageOptions, visitProvider } from "../api/sign-in";
import { type Session, signInBy } from "../session";
import { Form, Pending, Title, useLoad } from "../ui";

export function Join({ token, notice, onSignIn }: { token: string; notice: string; onSignIn(session: Session): void }) {
  const found = useLoad(() => Promise.all([invitation(token), pageOptions()]), token);
  const [invited, options] = found.value ?? [];
  // It asks for a new challenge, since the tab may have been open for long.
  const join = async () => onSignIn(await signInBy(await (await invitation(token)).newPasskey(), token));
  return (
    <main class="sign-in">
      <Title>{invited ? `Welcome${invited.isNew ? "" : " back"}, ${invited.account}` : "Your invitation"}</Title>
      {notice && <p role="alert">{notice}</p>}
      <Pending of={found} />
      {found.error && <a href="/">Go to sign-in</a>}
      {invited && (
        <>
          <p>With a passkey you sign in by your fingerprint, your face or your device's PIN. There is no password.</p>
          {!invited.isNew && <p>This replaces all your earlier ways to sign in. Your files and keys stay.</p>}
          <Form verb="Make a passkey" action={join} />
          {options?.provider && (
            <Form verb={`Use ${options.provider} instead`} plain action={() => visitProvider({ invitation: token })} />
          )}
        </>
      )}
    </main>
  );
}
