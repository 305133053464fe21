# Small mends before release 0.4

An AI tester found these on real processes. None lost data.

| What happened | Cause | Mend | Test |
|---|---|---|---|
| Sign-ins got 503 for a minute after the provider changed its key | Its keys were kept for 60 s | They are fetched again when a signature does not fit. Only the provider can send such a token, so strangers gain no calls. Fetching them every time would cost each sign-in two requests | Seen to fail without it |
| `upgrade finish` advised `--force` against a node that was still ending old uploads, and that passed over it | Such a node holds the switch by not answering | A second call tells it from an absent one. Our first try also refused to pass over a reachable node of the old release, which a scenario caught | Needs its rule |
| A webhook or topic that redirects got a GET without the message | The client followed redirects | A redirect is an error | Not run without it |
| Sound disks were called failing | Attribute 198 counts reads on some SSDs, and some makers pack several numbers into attribute 5 | Attributes go by name, and by the first number of their text. Other names for attribute 5 than the three that we know count only once the disk calls them failing | The same |
| A disk that had been reported for one sector was not reported when it failed its check | Contacts hear of each finding once | A failed check is another finding | The same |
| `settings show` and `set` printed passwords | | Only `--json` does | The same |
| After a power cut, a drain called a sound disk unreadable, and paused for ten minutes | We think that an emptied pack turns out to hold a record, and is unread for some seconds | It waits 30 s for that, and asks before it lists the disk as well as after | None. It showed in 2 of 32 power cuts |
| A node that 0.3 had started with an empty `meta/` after the switch could not follow 0.4's advice | 0.3 labels such a folder as format 5 | The error says to move `meta/` away. The label does not tell it from a folder with data | None |
