# Compressing values at rest

**Problem.** The reference data is 3 GB. On hosts with 4 GiB it barely fits in the page cache, so reads wait for the disk, and
each snapshot is compressed again by its source and rebuilt by its receiver. A stored value has to be readable alone, in well under
the 1.3 µs that 6M hits/s on 8 cores leave, and every node has to produce the same bytes.
