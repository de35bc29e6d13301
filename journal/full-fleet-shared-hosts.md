# 901 replicas on shared hosts

## Questions

[The last run of the reference profile](full-fleet-cold-start.md) had 496 replicas and failed, and [the runs with 10,800 servers](dense-fleet.md) never finished a publication of 100 MB.
Admission, catch-up and the followers have changed since. One machine saturates at about 260 servers, and has neither a slowest of 900 sites nor a hypervisor that treats hosts differently.

1. Do 901 replicas pass the three failures of a large fleet: 300 that return at once, false suspicions at 5% loss, and a return from beyond the log?
2. Is the last replica's p99 within twice that of a bare datagram to the same hosts?
3. Do 100 MB take at most 40 s, and is every emptied replica current within 300 s?
4. Do followers keep the 3 s on a host that keeps a third of its cores?

The cold start needs a core for each replica, so 900 cores is the least for the first three. The fourth is a question about one host, so it needs only a few.

## Rehearsal

Eleven hosts answer two questions first. Do four replicas that share four cores and one tunnel download as fast as four hosts would? And what does the fourth question give before any change?
