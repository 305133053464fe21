# A few strangers took members' connections and room

A reading of `6f2fd36` found it. There were three ways.

| How it showed | The cause | The fix |
|---|---|---|
| 40 addresses that opened idle connections fast had each member's new one closed before its first request | None of them held many at a time, so only age counted | A stranger counts as holding all that it has lately opened and never signed on |
| 14 addresses with idle requests shut out all visitors, and members' calls to IAM | Each could take half of what was left, and nothing was taken back | Where the room is short, whoever holds most loses half of his connections, unless he holds no more than a browser does. A call to IAM takes none of the strangers' room |
| Whoever was sent a presigned link could use up its owner's share | A link was charged as its signer's own request | An account's links and forms are one payer of their own |

An AI tester showed that the first version also counted a household's ordinary visits, and never forgot them. Only what is opened while most places are taken counts now, and it fades within seconds.

**What it costs.** A member who uses both links and keys can hold three quarters of the members' room, where it was half. A visitor who is refused is looked at again after half a second.

**The bounds that remain.** By arithmetic, on a node of 4 GiB it takes some 150 addresses to have new connections closed. Some 20 that each stall six large downloads of a public object still fill the strangers' room,
since a node cannot tell them from slow visitors for two minutes. That takes none of the members' room, but a signed form is a stranger's until its signature has been read.

**Tests.** The three in `tests/faults/clients/test_neighbours.py` that speak of strangers and of a link, and `strangers_who_open_connections_fast_close_only_their_own`.
