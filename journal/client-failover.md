# Leaving a stale endpoint

## Problem

A node that is cut off keeps answering, by design. The client failed over only on errors, so with that node first in its list, `get`
printed old data, `status` called the whole fleet unreachable, and `render` stopped updating without a word.

## Options

| Option | Verdict |
|---|---|
| Send `max_staleness=3s`, and repeat without it if every endpoint refuses | During an outage every read visits every endpoint in turn, at 4 s for each that hangs. It also ends at an arbitrary stale node, not the freshest. |
| Poll all endpoints in the background | Traffic and goroutines for every client, and a one-shot command must wait for the first poll |
| **Read the staleness header, and probe only after a stale answer** | No extra request while the endpoint is current |

The probe asks all endpoints at once and ends at the first current one. If none is current, its result is reused and renewed in the
background, at most once a second, so only the first read of an outage waits.

## Details that mattered

- Refusals are checked too. A stale node answers `not_found` for a new key and `unauthenticated` for a new token.
- A current node's refusal overrides a stale node's answer. Otherwise a watch that the current node answers with `compacted` would
  return to the stale node forever, instead of making its caller scan again.
- A watch's progress lines are not enough. A busy watch has none, and one that trails its node reports no staleness. A timer asks the
  node for its status whenever the stream has not proved it current for 3 s.
- Fleet queries are checked before they are sent. `wait` at a node that is cut off would otherwise use its whole timeout first.
