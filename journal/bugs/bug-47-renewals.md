# Certificates were not renewed

A reading of `6f2fd36` found it. There were two ways.

| How it showed | The cause | The fix |
|---|---|---|
| With one name server cut off from the other sites, but not from the internet, most orders failed | It answered for TXT records from its old copy, with authority | It says SERVFAIL unless it has caught up, or has had a quorum for 10 s. Resolvers then ask another |
| After the authority had closed the account, every order failed | Only `accountDoesNotExist` led to a new account, and a closed one gets `unauthorized` | After that error for a new order, the account itself is asked about. If it is refused too, a new one is made. A failed challenge costs no account |

**What it costs.** A name server has no answer for TXT queries in the first seconds after its start.

**Tests.** In `tests/faults/clients/test_the_name.py`: the two slow ones that begin with `test_the_certificate_is_renewed`, and their twins `test_a_name_server_that_is_cut_off_vouches_for_no_proof` and
`test_a_closed_account_is_replaced_when_a_renewal_is_asked_for`.
