# A streaming Redis pipeline hung 30 s after one large request

**Found by** an independent tester (a model).

**How it showed.** A client sent one `MGET` of over 64 KiB, and then always wrote a batch before it read the replies of the previous one. After 30 s both sides blocked in a write.

**Cause.** The deadline for the arrival of the large request is cleared once all input is answered, which never happened. It then failed each read during a blocked write of replies.

**Fix.** Those reads have no deadline of their own, because that of the write bounds them. The same holds for the deadline of the handshake.

**Test.** `TestReadAheadIgnoresTheDeadlineOfAnEarlierRequest`.
