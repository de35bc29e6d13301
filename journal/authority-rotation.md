# Rotating the certificate authority

## Problem

Files reach 900 sites at different times, and any two nodes must trust each other throughout.

## Design

Three stages: trust both authorities, reissue every certificate, trust only the new one. Nodes at adjacent stages accept
each other, so the only rule is that a stage reaches every node before the next begins.

## What failed

The first version left that rule to the operator, with no way to check it. A test on real processes ran the stages
faster than the nodes reload their files, and restarted a replica in between. The replica then trusted only the new
authority but lacked blocks signed under the old one, and was still catching up a minute later. So:

- Each node reports a fingerprint of its loaded certificates, and `epilog cert check` compares it with the node's bundle.
- The instructions delay the last stage by twice the log retention. The command works offline and cannot enforce that.

## Removing the wait

Waiting was not enough: an idle cluster writes no checkpoint for hours, so old signatures stay in the only path to the
head. On real processes, a replica that was behind at `finish` stayed unready for the whole 90 s timeout.

| Option | Verdict |
|---|---|
| Accept old blocks through the hash chain from a trusted one | Not built. Pieces could then be verified only from the newest backward, or would be spooled unverified, and the certificate block would need the whole log first. |
| Sources offer only what they can verify, and the leader marks a checkpoint if its newest one is affected | Chosen. No format changes. A node that is behind at that moment takes a snapshot where it could have replayed the log. |

Sources find the last untrusted block by bisection, which reads two blocks for a log of one term. With the stages only
seconds apart and the sources not restarted, the test took 37 s, against 11 s with restarts. The likely cause is that
gossip still held old blocks, and ignores the sender of one for 30 s.

## Former voters and stolen keys

On real processes, a removed voter kept receiving writes for the whole 90 s timeout, and so did the old certificate of a
voter that was replaced under the same name. The revocation API knew only sites and current voters, and a replacement
reused the key in the old bundle. Now the leader revokes a name that leaves, and a returning name gets a new key.
Revocation is by issue time and outside the roster: a retired roster entry would bar the name for good, and would lower
the admission limits of a cluster without sites.

Listing what a replica's key allows showed one more gap. A caller never checked the role of the peer at the leader's
address, so a replica that took that address would have received tokens and answered linearizable reads. The transport
now refuses that (`TestForwardedCallsReachOnlyVoters`).

False staleness remains possible. Preventing it needs synchronized clocks, or a leader's signature over every node's
nonce.
