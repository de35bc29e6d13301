# The status calls live sites unreachable when the asked node is short of CPU

**Found by** a developer (a model), [with 900 stubs](../../gather-tree.md#results).

**How it shows.** A replica with a quota of 0.01 cores, which could not follow the log either, called all 26 other nodes unreachable in four of five calls. With 0.025 cores it called none so.

**Cause.** A poll's timeout runs while the asked node cannot read the answers.

**Attempt.** With a timeout of 10 s instead of 2 s, the five calls still named 0, 26, 12, 2 and 20 nodes. It would also delay every status beside a dead site, so it was removed.

**Untried.** A node without spare CPU could give such sites a state of their own, or a voter could answer for it. A refusal would leave an operator without a status during an incident.
