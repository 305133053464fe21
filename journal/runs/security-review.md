# A hostile reading

The transport and the signature checks are our own code, and anybody on the internet can reach them. We read both as an
attacker would. This is a reading with tests, not an audit: nobody has checked the use of Noise formally.

There are three kinds of attacker. A **stranger** can send packets and HTTP requests, may forge source addresses, and may
know node ids, as an expelled node does. Somebody **on the path** can also read, drop and repeat. A **member** is trusted
with the data and can destroy it, but must not be able to crash nodes by accident.

## Found and fixed

| Who | What they could do | Cure | Test |
|---|---|---|---|
| Holder of a version 2 URL for one part | Replace the whole object. Values are signed unescaped, so `partNumber=1%26uploadId%3D..` has the same signature and no `uploadId`. boto3 signs this way by default | No `&` in a part number | `test_an_old_style_url_for_a_part_…` |
| Anybody who once saw a version 2 request with `x-amz-date` | Repeat it for ever, by moving that date into the query and adding a fresh `Date` | The date that is judged is the one that is signed | `test_an_old_style_request_cannot_be_replayed_…` |
| Stranger | Hold any number of sessions, and so exhaust memory. Coming through a relay got it dialled back, and dialled sessions were not counted | Strangers are never dialled | `a_stranger_cannot_get_itself_dialled_…` |
| Stranger with one recorded hello | Keep members from connecting, since all hellos shared one allowance of 1,000 a second | A second allowance for addresses where peers live | `a_flood_of_hellos_keeps_no_member_out` |
| Expelled node | Go on serving as a relay, and tell nodes that they were behind a router of its choice | Expelling withdraws the introduction | `an_expelled_node_is_no_relay_…` |
| Stranger | Switch off a node's batched sending until it restarts, with one packet from port 0: the UDP library takes the kernel's refusal of the answer for lack of support | Such packets are dropped | `a_packet_from_port_zero_is_dropped` |
| Stranger | Cause a search of all sessions, under the engine's lock, with each 5-byte packet | 5,000 searches a second | none |

The first four were reproduced against the old behaviour. The last three come from reading the code.

## Fixed in a second pass

Each test fails with its cure taken out.

| Who | What they could do | Cure | Test |
|---|---|---|---|
| Stranger who forges a member's address | Use up the second allowance of hellos too | A cookie, as in WireGuard, earns a third. It costs a round trip, and only during such a flood | `a_flood_of_hellos_from_a_members_forged_address_…` |
| Stranger | Spend a member's whole uplink by having it relay packets | 100 a second for all strangers together | `a_relay_passes_on_only_a_trickle_…` |
| Stranger with a session | Have refusals sent to a forged address, a few times the size of what asked for them | A stranger's session stays at the address that its handshake proved | `a_stranger_cannot_have_answers_sent_…` |
| On the path, or a peer | Keep one session's keys in use for ever, by dropping hellos | Keys are forgotten after seven hours, whatever happens | `keys_expire_although_…` |
| Stranger | Cause any number of quorum reads at once with made-up access keys | Eight at a time for each node | `a_flood_of_made_up_keys_…` |

[A third pass](../decisions/wire-review.md) found a way round the third of these cures, and more.

## Examined, and nothing found

- **Identity.** The id in a hello must match the Noise static key, and weak keys are refused. A key also answers to the id
  with the other sign bit, which is merely one more stranger.
- **Replay and nonces.** A hello opens nothing until a sealed packet follows. A counter is sealed once, and a session
  falls silent rather than wrap. The window's bits are cleared only by packets that authenticate.
- **Reflection.** Every answer to an unauthenticated packet is no longer than that packet, and none is answered in turn.
- **Frames.** Lengths, indices, call ids, receipts and clock stamps are bounded before they are used.
- **Calls.** `scenarios/nonsense.rs` sends every call with values at the edges of its types: no panic in a run of
  40,000 of each (the story sends 10,000). It does not get past the checks at the door of `Descend`, `Fetch` and `HoldBlock`, and it forges no replies.
- **Version 4.** `Host` and every `x-amz-` header must be signed, also in presigned URLs; the scope's day and service are
  checked; a URL lasts a week at most, by the cluster's time; comparison takes constant time; forms obey their policies.
- **Secrets** come from the operating system's generator by way of `rand`'s cryptographic one.

## Known, and left

- Somebody on the path can end a session, or draw its packets away until the peer's next one, as they could by dropping.
- Strangers share their allowances. So one who floods can keep a new node from joining, and can delay the first request
  with an access key that has not yet reached that node. Members and known keys are not affected.
- Version 2 signs neither the host nor a listing's parameters, and its URLs may last for ever. That is the protocol, and
  boto3's default for presigned URLs; `sigv2 = false` turns it off. Version 4 accepts any region, since clients guess one.
