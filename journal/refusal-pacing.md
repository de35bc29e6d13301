# Refusals that fill the leader's CPU

## Problem

While one token offered 40,000 random changes a second, another token's one-key writes had a p99 of 734 ms, against a target of 500. Admission was not at fault: it refused none of them.
Timestamps in the leader showed a wait of 1 ms for the sequencer, but up to 600 ms from closing a block to applying it, instead of 70. The flood is about 16,000 requests a second. Each cost
about 200 µs on a busy machine, refused or not, and the leader has four threads. So each goroutine of a commit waited for a core.

## Options

| Option | The other token's p99 | Verdict |
|---|---|---|
| None | 934, 859 and 701 ms | |
| Each write first goes to the end of the scheduler's queue, where a token may have only 16 | 894, 816 and 1,106 ms, alternating with the above | Removed before it was merged. We had guessed that the backlog was in Go's run queues. It is probably in the list of ready sockets, which Raft's socket shares and a yield does not pass through. |
| Refuse before decoding the body | Not built | By the profile it saves about a quarter, so a slightly larger flood fills the cores again. |
| Refuse in `api/http1`, without `net/http` | Not built | It serves no TLS connection, which remote writers use. |
| Always limit a token's refusals | Not built | A burst that the leader has the CPU to refuse would fill its client's connections, and delay that client's admitted writes. |
| **Limit them while the node uses over 60% of its cores** | 290, 333 and 264 ms, against 1,632, 820 and 804 | Kept |

The first two rows are bursts of 15 s with twelve replicas on 32 cores. The last has six replicas on 18 cores, and compares d0a6ca33 plus this change with 188dd0f6.
The flood itself got 6,500 to 7,300 changes a second accepted, instead of 3,500 to 5,100.

## Limits

- It works because the client runs out of connections: the generator has 8,192, and left two thirds of its load unsent. A client with 32,000 would get four times the refusals.
- The waiting requests have two goroutines each. With a leader of two threads, commits still paused for 0.3 s about once a second, probably for the garbage collector, and the p99 was 719 ms.
- It covers HTTP only. It does nothing against a flood that is admitted, or when other processes take the host's cores.
