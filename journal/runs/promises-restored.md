# What became of the promises that release 0.4 had weakened

A model compared the documents of 0.4 with those of earlier releases. It listed 26 promises that had become weaker, 20 contradictions, and the exceptions that the documents claimed.
Another model read each against the documents, code and journal of 0.5. **These outcomes are by reading,** and a linked page names its tests. A number is a known issue, as the README had them then.

| The promise | In 0.4 | Outcome |
|---|---|---|
| Any setting of a bucket reaches every node | Only rights and a few settings had a bound | **Said again.** Every setting is spread as a right is (`change_bucket_rights`). No test aims at CORS, websites or tags |
| A retry is safe, and a failed or given-up write undoes no later one | One page denied the windows that another gave. Proxies and short timeouts were assumptions | [Mended](../bugs/bug-305-319-310-given-up-requests.md) for short timeouts and the guide's proxy. The rest is 307, 310 and 530. One assumption stays: oscillators within 0.4% |
| HAProxy makes that safe | Two pages disagreed | The recipe now has the proxy make itself known. The rest is 530 |
| Old disks, stolen nodes and split sites are open bugs | They were assumptions | The split site is [mended](../bugs/bug-373-leases-by-node.md), but for 722. The others are 15, 25, 71, 72 and 120. The README has no list of assumptions any more |
| A paused node obeys no ended right | A frozen virtual machine was an assumption | 720 |
| CreateBucket needs only a quorum | It needs most sites, yet a new bucket got versioning "whoever is away" | The price of a fix, and stated. One site may still be away. The stronger words are gone |
| Versioning can be turned on with a site away | Only in an empty bucket that had never moved | **[Said again](../bugs/bug-67-versioning-by-quorum.md).** A large bucket needs retries: 67 |
| A node on ZFS, or in a moved folder, returns like any other | It waits for both other replicas | 772 |
| Cobble gives way to the household | Only between sites, and one page overlooked that | Speed. The guide now says which traffic gives way |
| A page of a listing passes over few deleted keys | 4 million, and no bound before its first item | Speed, and the price of having no empty pages. Stated among S3's limits |
| A small, quiet bucket gets one shard | It keeps 16 | Speed, and meant. The table of shards is right |
| A move takes 20 s, and slows only changes | Half a minute, and reads too | The time is stated. Waits and failures are 57, 60, 675 and 730 |
| Any node can go back | Not beside one early build, nor with a new setting | That build no longer matters. The guide now says to take new settings out |
| Deleted objects' room is freed | Not while a node is away, or after `accept-loss` | The waits are the price of safety, and stated. What stays for good is 701 |
| `accept-loss` keeps the newest version that can be read | It deletes one whose bytes were freed | No weaker, since that cannot be read. [It now keeps more](../bugs/bug-303-407-heirs.md). The rest is 120, 309, 700 and 801 |
| After damage on two or three nodes every key is writable | Dropped | **Said again.** `testing/checks/disks.py` still demands it |
| 1,000 nodes carry the peak, and 120 old desktops half of it through faults | Not measured again, or failures | Speed. The figures are labelled as those of 0.4. The failures beside a dead node are untraced, and have no test |
| A busy key only slows its writes, and no far site starves | Completions fail, and one page denied it | 56. The protocol's page now says so |
| A read is refused only when no replica has time | It rarely was all the same | **[True again](../bugs/bug-66-floods-and-busy-disks.md)** |
| A stall refuses nobody, and a flood makes no suspects | The known issues denied both | The second is **true again.** The first is now said only of the queues. A frozen gateway is 59 |
| A refusal waits for 2 s at most | 4 s | Speed, and stated |
| Every client can read the test of whether it waits | Node's `fetch` cannot read a `100 Continue` | Mended as [871](../bugs/bug-870-874-clients-that-are-kept-waiting.md) |
| `key rotate --all` leaves a thief no way in | His passkey outlasts it | 852. Only a thief who runs a node can make one. `account show` now lists passkeys |
| An add-only key may repeat an upload | It must send the encryption key, and one page denied that | The price of comparing the bytes. Both places now say so |
| Only conditions on reads distrust an upload's date | Its own date can get 412 | 753 |
| A small GET takes under 400 bytes | 408, and more when idle | Speed. The benchmarks give the costs of 0.4 and 0.5 |
| Real power cuts are checked | Not since 0.3 | Still so, and stated. Old runs are no longer given as results |
| A sign-in lasts 12 hours | Or 36, by another page | Both pages give both |
| No clock removes a locked version | A default fell short after power cuts | **[Said again](../bugs/bug-306-confirmed-time.md).** Late expiries are 567 |
| Members do not notice a lost site | A transfer can wait for 18 minutes | The guide now says that they are served. The wait is the client's own timeout |
| Stand-ins come after 15 minutes, and copy in half an hour | Other pages had 12 hours for a site, and over an hour | One table has all four figures, and the others agree |
| The audit log has every change | An urgent one is lost if the log is out of reach and its node stops | **[True again](../bugs/bug-852-859-admitted-shortfalls.md)** |
| A quota's other limit stays | The command lifted it | **[True again](../bugs/bug-370-371-372-rescue-names-and-quotas.md)** |
| A quota is passed by at most a tenth | A moving bucket may reach twice its quota | [Mended](../bugs/bug-852-859-admitted-shortfalls.md) until the copying begins. The rest is 853 |
| A small site's first buckets lie in that site | Another page said that they lie elsewhere | Both hold: the first have a replica there, and later ones less so |
| An invited member needs no key for a website | Nothing said whether a passkey counts | It does, and the guide says so |
| Late copies get a tenth of the traffic | Not while the site refuses its members | Speed. Both pages now say so |
| A full node reads and deletes | All deletions could get 507 | **[True again](../bugs/bug-156-431-rows-that-free-nothing.md)** for deletions that free room. Reads with a site away are 773, and a second copy of a folder 774 |
| Completing 10,000 parts takes seconds | Hundreds of gigabytes outlasted a client | [It keeps the client waiting](../bugs/bug-83-retries-began-from-nothing.md), and the guide gives its trips. The rest is 83 |
| A large version is replaced with a site away | It waited for its bytes | **[True again](../bugs/bug-63-versions-waited-for-their-bytes.md)** |
| A listing shows one `null` version | Not if a page ends within its key | 345 |
| `status` counts late copies and backlogs | Not in a move, or between partitions | **[True again](../bugs/bug-170-210-figures-that-showed-nothing.md).** The rest is 776, 791 and 794 |
| Wrong clocks refuse no request, and revive no right | URLs can run out early or work again, and a request can be replayed | 751, 752, 790 and 856 |
| A link of version 2 gives what it was made for, and TLS cannot be claimed | Neither held | **True again:** [links](../bugs/bug-367-links-of-version-2.md), [TLS](../bugs/bug-341-343-372-462-467-470-what-tools-send.md) |
| What holds in an upgrade from 0.3 | Much did not | [Gone with that format](../bugs/remainders-upgrades.md), but for 740 |

The other exceptions need two failures at once, or are limits of speed, capacity or trust that the guides state. They stay as they were.
