# A rotation took effect, and never showed the new secret

**How it showed.** An AI tester rotated a key while half of the sites were away. The command failed, but the old key was revoked, and nobody had seen the new secret. A new account or key could be lost in the same way.

**The cause.** A change of rights is first agreed on, and then spread to every node. A failure of the second step hid the outcome of the first.

**The fix.** The two results are kept apart. A new account or key takes no right away, and a node that has not heard of it looks it up, so those succeed. A rotation returns its keys with a `warning`.
The command prints the secrets and then fails, and the dashboard shows the warning.

**What is left.** If the agreement itself is interrupted, or the reply is lost, the change can still take effect unseen. `key list` then shows the new key, which can be rotated.

**Its neighbour.** The successor of an expired key never expired. It now lasts as long as the old one did.

**The tests.** `a_new_secret_is_returned_although_no_other_node_could_be_told`, and `test_the_successor_of_an_expired_key_lasts_as_long_as_that_did`.

**The cost.** A program that rotates through the admin API must look for the `warning`.
