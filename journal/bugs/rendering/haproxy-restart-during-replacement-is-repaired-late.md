# HAProxy's restart during a replacement was repaired up to 5 s late

**Found by** an independent tester (a model).

**How it showed.** HAProxy was back at once, and got no block for seconds.

**Cause.** After a failure `render` slept ten times as long as the attempt had taken.

**Fix.** The delay ends as soon as the socket shows another process or version. It stays for the same one, whose memory each failed attempt takes.

**Cost.** Ten short connections a second during that delay.

**Tests.** `TestRetryDelayEndsWhenHAProxyRestarts`.
