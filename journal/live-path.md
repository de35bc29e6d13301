# Where a commit's time and a replica's core go on one-core hosts

## Question

On 71 virtual machines the steady p50 was 198 ms and the p99 324, against a floor of 125. Which part of that is the block interval, the leaves' hop, and the wait of
one slow host for its core? One machine cannot answer: its cores are fast, no hypervisor contends for them, and a packet costs a fifth as much.
