# A write to another list makes an empty deny list refuse everyone

**Found by** an independent tester (a model). **Not fixed yet.**

A regression from 40c47cac (it answers 200 in every case).
- Steps: nginx's `auth_request` with an empty deny list in which this node has never seen an address (every upgraded, new or emptied node). Then one put:

  | `deny` | Key | In the manual? |
  |---|---|---|
  | `block/` | `block/tenant-7/203.0.113.7` | Yes, as a step before the upgrade; but the list can appear at any later time |
  | `block/` | `blocks/203.0.113.7`, `block//203.0.113.7` | No: the mistake is a writer's, and the proxy is right |
  | `block/paris/` | `block/parts/203.0.113.7` | Yes |
  | `tenant:1:` | `tenant:12:2001:db8::7` | **Contradicts it**: "A digit ... may differ" |
  | `block/` | `block/notes/reported-by-192.0.2.1` | No: that is no list |
- Expected: 200. Got: 503, so nginx answers 500 to everyone, at every site at once, while `/readyz` and the put's `--wait` pass. Any token that may write a sibling prefix can cause it.
- Repeats: 2 of 2, all six cases; the control passes.
- Cause: `findIntendedList` (internal/service/authorize.go) takes any one key as evidence. For the tenant, deleting the separator gives `tenant:1`, under which `2:2001:db8::7` parses as an address.
- Also seen: `emptyChecks` is shared between tokens, so one caller's answer (503 or 200) depends on whether a narrower token asked in the last second.
- Untried fix: a guess must not fail the request. Answer 200, and raise an alarm or a warning; or give 503 only with an opt-in parameter. At least never refuse a prefix that this node has already answered with 200.

**Test.** The reproducer `authorize-refuses-everyone-after-write-to-another-list`, which is expected to fail.
