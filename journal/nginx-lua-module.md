# Lookups in nginx without a round trip

## Problem

A Lua script that asked the node for each request left nginx 0.6 of its requests/s, and failed while that node restarted.

## Where the rules are

| Option | Outcome |
|---|---|
| Ask for each request | `auth_request` leaves 0.3 to 0.5 of the requests/s |
| Cache answers, and drop them at each change | At 20 changes/s, few addresses return before the next. Not built. |
| One copy in a shared dictionary | Would survive a reload, and take memory once. It has no transactions and no ordered keys, and a writer that dies leaves half a change. Not built. |
| **A copy in each worker** | 170 MB and a scan of 2.5 s for 500,000 keys. A transaction is applied between two requests. |

A request can wait between two lookups. So a transaction leaves the values that it replaces with the previous version, which the garbage collector frees with its last request.
A transaction of over 4 MiB or four deleted ranges causes a scan instead, which pauses between pages.

## Networks

The module spells each candidate key and looks it up, as the node does, so the two agree on which keys are networks without a second parser. Per lookup among 500,000 entries:

| Candidates | Lookup | Indexing the keys |
|---|---|---|
| The lengths that occur in the address's /16 | 0.91 µs | 0.58 s |
| **Those, behind a Bloom filter of 2 MiB** | 0.51 µs | 0.82 s |

## The limit

`access_by_lua_block` with no lookup at all costs nginx 2 to 3 µs of user time, as much again as a request that it answers by itself. The module adds about 0.5 µs to that.
The guess that the large heap causes that cost was wrong: it is the same with 1,000 keys. `set_by_lua_block` was no more than 1 µs cheaper, and cannot wait for the first scan.

## Failures

A failure is a Lua error, and so a 500. Returning `nil, message` is the usual style, but `if rules:match_cidr(...)` would then admit every request in an outage.
Once loaded, the rules stay in use however old, as a rendered file does, unless `max_staleness` is set.

At first the module learned its site from the first endpoint. A reload of nginx while that node hung then served another site's rules, without an error, and kept them for up to a minute after the node's return.
A worker has no memory across a reload unless the configuration adds a shared dictionary, and refusing the other node would turn that outage into 500s. So `site` is now required with several endpoints, which fails at the first start instead.

HTTP/1.0 makes a watch plain lines. Debian packages no HTTP client for nginx's sockets, and this avoids writing a decoder of chunks.
