# 10,800 servers on 100 machines

## Questions

One 32-core machine saturates at 264 servers (`sites`), and its p99 of 689 ms then shows the shared cores, not the design. So two questions need more machines.

1. Three hosts of eight cores: do nine sites of 12 servers fit on one such host, in CPU and memory? If not, the large run would measure only saturation.
2. 105 hosts: when does the last of 10,800 servers have a change, and why is it last? Do `status`, a rollout, an abort, a 100 MB publication, a leader kill and restarts work at that size?
