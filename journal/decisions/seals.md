# Sealing a bucket

The starting design deletes a bucket by sealing a quorum of each shard, and then listing. With the seal on {A, C} and the
listing from {B, C}, a PUT that A took before its seal and B takes after the listing is acknowledged into a deleted bucket.
So the seal travels with the listing: a replica seals, then looks, and a name that either replica holds counts. Seals are
never lifted and never refuse anything. They only tell a gateway that its record of the bucket may be out of date.

One seed in 56,000 then showed a GET returning an object that had come after its bucket's deletion. One replica had answered
before its seal, and the other was never sealed. The write-back did meet the seal, but the read threw that answer's seal
away. Now every vote that a read or a listing relies on counts.
