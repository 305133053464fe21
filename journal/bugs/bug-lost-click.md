# The dashboard lost clicks

**How it showed.** `test_a_bucket_is_shown_limited_suspended_restored_and_deleted` failed now and then: the link that it had
found was gone when it clicked.

**The cause.** A search draws its list again 250 ms after the last key. Where the list already showed the one name, the test did
not wait for that, and held a link that was then replaced. A person can meet the same: if a list is drawn again between
the press of the button and its release, the browser reports no click. The live views are drawn every three seconds.

**The fix.** The dashboard draws nothing while the button is down, for up to five seconds. The browser tests find and click
through one function, which finds the element again if it was replaced before the click.

**The cost.** None.

**The test.** `test_a_click_is_not_lost_if_the_list_is_fetched_again_meanwhile`, in `tests/test_dashboard_members.py`.
