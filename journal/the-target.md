# The target, once, whole

No run has had 120 old desktops behind 12 home lines at the whole peak, with 40,000 members. One machine of 32 cores
carries that load only with time slowed, which also makes its disks and processors seem faster than they are.

## The questions

1. Does `homes` at the whole peak meet its bars on 120 old desktops with 40,000 members: healthy, with a site cut, after
   the heal, with a site choked, and while 20 nodes are added? Is every answer right, and do the replicas converge?
   If the whole peak is not carried, what share is?
2. One node dies, stand-ins come, another site is cut, and a second node dies in a third site. Does any request fail?
   With 120 nodes on one overloaded machine, tens of thousands did.
3. After ten minutes of the whole peak, how soon does a quarter of it leave room for the late third copies? The bar is
   15 minutes.

First, on three machines: can one virtual machine forward all the packets of a site's line?
