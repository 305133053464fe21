# Bug 346: a bucket's name in an unknown host name was overlooked

A model that tested 0.4.0 with members' tools found it. Under `photos.lyon.site.example.org` a listing was served as ListBuckets, which SDKs read as an empty bucket, so `aws s3 sync --delete` erased local files.
An upload took its key's first folder for the bucket.

The cluster's DNS answers for every name of its zone, and the node addressed by path under all that it did not know.

Now (`s3/src/http/names.rs`) a bucket before a site's name is served. These get 400:

- any other name of the zone that no setting lists;
- an unlisted name outside the zone that begins with one of the signer's own buckets;
- under any unlisted name, a request for `/` with a parameter that only a listing of objects has.

The last rule first held for every host. A model that tested the fix found that it refused ListBuckets with `max-keys` at an address, which can hide no bucket.

Refusing every unlisted name would stop all clusters that have no domain. Counting everybody's buckets would let one member make an endpoint useless, by a bucket of its name.
So another member's bucket before an unlisted name is still overlooked, which is known issue 540. A member who means the endpoint `friends.example.net` sends the same bytes as one who means the bucket `friends`.
Counting only buckets that grant the signer something, or that are older than the bucket in the path, was weighed too. Each still lets one member lock others out of such an endpoint.

**Cost:** the owner of the bucket `backup` is refused at `backup.example.net` until that name is in `s3_domains`. Each request under an unlisted name looks up a few buckets in memory.

The tests are in `tests/faults/clients/test_host_names.py`.
