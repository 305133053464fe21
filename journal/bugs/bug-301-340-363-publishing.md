# Publishing took buckets over, and misreported websites

A model found these by using the page of `774372d` in Chromium.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 301 | An empty private bucket became public, and a later backup in it was erased | Empty counted as free | The page uses only a bucket that it has made. The tag goes with CreateBucket, so the store refuses one that exists without it |
| 301 | Publishing again erased the member's own files in the site's bucket | Only the bucket was tagged | Each copy has a tag with a hash of its name, ETag and headers. Other files are listed in a question, and every write is conditional |
| 301 | Stop erased routing rules unasked | It deleted the configuration unseen | The question shows them for copying, and Stop refuses if they have changed |
| 363 | "The website is off" was said of a second site, while the first served a deleted file | The page forgot the chosen name | It finds a folder's sites by their tags, and offers Stop for each |
| 363 | Nothing showed what was public | | The list of buckets and Delete say so. After Stop the page asks for 20 files and the index as a stranger, and says if there are more |
| 363 | A full quota kept a withdrawn file public | It copied first | It deletes first |
| 340 | "It is published", and visitors got 403 | It read only the configuration | It asks for the index page as a stranger |
| 340 | A corrected type was not passed on | It compared ETags | It compares content headers too |
| 340 | The dashboard promised that revoking the last key ends a website | A passkey keeps it up, as it must for members who never have a key | The question and the guide say so, and name suspension |

**Rejected.** Keeping the configuration at Stop would save the rules, but the website would go on serving files with public ACLs. A list of the copies in the bucket would be public, and out of step after a break.
Judging policies in the page would restate the store's rules.

**A first try was wrong (582).** The tag covered only the name. A model found that a type which the member had corrected on the copy was then reset unasked, since a copy onto itself keeps its tags.

**What it costs.** A folder's Website dialog, a Delete within folders and the list of buckets take a request for each bucket. Publishing again takes two HEADs for each file, and a read of tags for each that has changed.
Copies lose their source's tags. Those of 0.4 have no tag, so the page asks before it first replaces one.

**Tests.** `tests/test_page_publishing.py`.
