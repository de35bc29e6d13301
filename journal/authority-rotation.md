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
