# The baseline

Later versions are measured against commit `0fcbf2b2c2c168fabdc837ae17915f0a7588ef47`, tagged `baseline`.

It is the first commit at which the store worked end to end and the tests showed it: the AWS CLI, boto3 and rclone against
real processes, with one zone killed or frozen and with two. It is not a naive version. The parts were built side by side,
so it already has lateness-driven reads, steered blocks, repair, and the datagram transport. A small PUT takes two trips
in it, and nothing had been tuned under load. [benchmark-history.md](benchmark-history.md) has its figures.
