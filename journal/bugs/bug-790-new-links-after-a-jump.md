# Bug 790: a new link is refused while most clocks are ahead

**Found by** a model, on real nodes. It is **open**, and 0.4 has it too.

**How it shows.** Three of four clocks jumped ahead by an hour or by three days. `CreateLink` for an hour got 200, and each use of that link got 403.

**Cause.** For a day after a jump the cluster keeps two times. A lifetime counts from the earlier one, and its end is judged by the later one. By reading, sign-ins and invitations are dated in the same way.

A node cannot tell whether the clocks have gone wrong, or have just been corrected. These options were judged by reading, and none was built.

| Option | What is wrong with it |
|---|---|
| Count from the later time | If the jump was wrong and is corrected, a link for an hour works for three days |
| Judge by the earlier time | If the jump was a correction, links that have run out go on working |
| Refuse to make the link | The error would be clearer, but the member has no link either way, and this one would work once the clocks are corrected |
| Store an end for each time, and judge each by its own | It looks safe. It needs a new record, and a rule for nodes that have seen different jumps, or have forgotten the earlier time |

So a link errs towards being refused, and never lets anybody in for too long.

**Test.** `test_a_new_link_works_while_most_clocks_have_jumped_ahead`, marked.
