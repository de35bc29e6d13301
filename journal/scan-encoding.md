# Long scans over HTTP

A long scan was slower than etcd's. The reference values are JSON, so a page in JSON escapes every quote on the server and
unescapes it in the client. Scan pages now have a binary encoding, which the Go client asks for with `Accept`. A faster JSON
codec was not tried: it would have been a second, self-written one, and would still copy each value twice more.

`epilog-peers reads --systems epilog,etcd --cases scan1m --cores 4 --keys 1000000 --initial-changes 100000`, three alternating
runs of three rounds on an idle 32-core machine. The case scans one namespace, so with this smaller data set it returns fewer
than a million keys. Both builds used the same timing code. Thousands of keys a second:

| Build | Epilog | etcd in the same runs | Ratio of medians |
|---|---|---|---|
| JSON (57e8750) | 147, 117, 67; 185, 140, 143; 176, 137, 141 | 99, 128, 219; 229, 228, 133; 243, 240, 200 | 0.6 |
| Binary (2cb8b81) | 516, 542, 514; 564, 582, 623; 571, 624, 617 | 214, 217, 190; 249, 239, 245; 255, 240, 280 | 2.4 |

The store also changed between these builds, so not all of the gain is the encoding's. A client that reads JSON was not measured
again, and has no reason to be much faster than the first row.

- The case used to regenerate and compare each value while the clock ran, about 1.4 µs a key on a loaded machine. That pulled
  every ratio toward 1. It now verifies afterwards, for both systems.
- Fetching the next page during that verification, in both drivers, gained nothing measurable on a loaded machine (181 to 228
  against 203 to 226), and was removed. The Go client does fetch ahead, for callers that work on each page.
- In a profile the server and the client each take about 1.1 µs a key. System calls and the client's allocation of each value
  are most of it. The goal of 5 times etcd needs values that share a page's memory, or several ranges in flight.
