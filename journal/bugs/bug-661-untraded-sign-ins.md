# Bug 661: a tab whose key was not traded made keys at any age

**Found by** a model, in Chromium. The fix of [566](bug-366-566-sign-ins.md) had made it likelier.

**How it showed.** A member signed in with a full key while keys could not change, or with 20 keys. Over ten minutes later, anybody at that tab made a lasting key, and was asked for no secret.

**The cause.** The page then uses the typed key itself. It asked for the secret only after a trade, and nodes cannot tell that key from a tool's.

**The fix.** The page asks for the secret after any typed key. It ends such a sign-in after ten minutes, or later once its uploads are done, and after 36 hours at most. A limited key's ends after 36 hours.
Trading in the background was not tried: the page starts afresh with each key, which would halt its uploads.

**What it costs.** In those two cases a member types her key every ten minutes. While uploads are unfinished, the key stays in the tab's memory, where a browser's debugger can read it.

**Test.** `test_a_typed_key_signs_in_while_no_key_can_be_made_and_makes_none_unattended`.
