# Importing accounts

**The problem.** A key from MinIO got `InvalidAccessKeyId`, so a move meant a new key on every device of 40,000 members. Our ids carry meaning: the first 20 letters name the account's record,
and the length says whether the key is stored or derived. And MinIO's rights are policies on users, where ours are owners and grants on buckets. [The guide](../../docs/operators/moving-in.md) has the result.

## Where a foreign id lives

| Design | Why not |
|---|---|
| The foreign id as the key's id | Over twenty places read an account, a suffix or a kind out of an id |
| An account's id that is a hash of the old id | It needs no second record, but a service account cannot find its parent that way |
| An index that each node builds from the accounts' records | Nothing would keep two accounts from taking one id |
| A register that is not gossiped, and a cache | A trip for each key after each restart, and an accepted loss of its partition would end the key |
| **A gossiped register from the old id to one of ours, written once** | chosen |

It costs each signed request one more lookup in the gossip map, and each imported key a second change of rights and a record on every node. A node that holds leases refuses an unknown id without a trip, as before.
It adds no call and no timer. No mechanism could go, since nothing else maps names to keys.

**I first meant to refuse every id that looks like ours.** MinIO's random ids have 20 capitals and digits, so one in 1,296 begins with `CK`: about 30 of 40,000 keys.
Such an id is now refused only if that account has ever existed. Ours have 90 random bits, so none will be made later.

A second run must tell a key that was deleted here from one that a killed run never added. The alias exists in both cases. So the compare-and-set that adds a key also notes its alias in the account, for good.
There is no model of this: each decision is one compare-and-set on one register, and the scenarios kill and race the steps between them.
The random runs with imports do so amid faults, beside an operator who deletes keys (`explore/intakes.rs`).

## How much a key may do

**I first mapped policies to the three kinds of scope, and that gave too much or nothing.** The usual policy for restic has four actions. Its user must own the bucket, and a full key could then delete old versions and publish it.
`readonly` has no ListBucket and `writeonly` no GetObject, so neither fits any kind. `${aws:username}-*` has no place, and a key for everywhere could make any bucket.

| Design | Why not |
|---|---|
| The nearest kind of scope that is no wider | Most of MinIO's own policies would get nothing |
| Keep each policy's text, and judge it at each request | Exact, but a second policy language on the request's path for good, and up to 20 kB for each key on every node |
| **Permits: a set of actions for each prefix, allowed or denied** | chosen. One fits in 20 bytes, and two lists intersect exactly, which a service account needs |

What permits cannot say is left out of an Allow and widened in a Deny. The test sends 194 requests with each of 19 keys to MinIO and to Cobble, and compares which get 403.

Trying MinIO (2025-01-20) corrected what I had assumed:

- A member of a disabled group may do nothing, even under a policy of their own. I would have dropped only the group's policy.
- A disabled user's service accounts stop too. So the account is suspended, and its keys keep their own states.
- Its export fails if any policy has `NotAction` alone.

## Owners and grants

The export names no bucket, and policies have wildcards. Making the buckets at once would have needed the source's key, and an empty bucket needs all three replicas to get versioning, which a cut site prevents.
So an account keeps its member's permits as claims, and `import buckets` reads them as it makes each bucket. That opens three holes, each of which is closed there:

- A member could make a bucket of somebody else's name first, and be handed its objects.
- `readwrite` in one store would give grants in the buckets of a second.
- `readwrite` for 40,000 members would be 40,000 grants in each bucket.

A right to one folder earns no grant. The imported key would stay in its folder, but the member's first passkey would not.

## Rough figures

One run, with three nodes on the loopback of a crowded machine, built at `opt-level = 1`: 1,000 accounts of one key took 2.9 s, and a second run 0.7 s. Nobody has tried real lines, or 40,000.
Lists that were saved in other ways showed one misreading: `ada` and `ADA` became two accounts. That is now refused.

## What is open

- A user who has been removed from the old store is not noticed, and a changed secret is only reported.
- If a deleted account's register is lost, and its tombstone has left every gossip map, the next import makes the account again.
- Each new account scans the gossip map twice for its name, so that part grows with the square of their number.
- **A flood of accounts is slow while a node is dead.** Each is two changes of rights, and every grantor sends each change again to every late node. The remedy is to have one delivery under way from each node,
  which takes along all records that have come meanwhile. Deliveries and `OutlastLeases` carry lists of records already, so no call changes. A batch must note its start after its last record is agreed,
  and an urgent change must not wait for the batch before it.
