# Freshness before the guaranteed rate

## Problem

The guaranteed rate counts requests. Random values make 4.5 times the rated log at that rate, and twice that in a rule set, while the narrowest link that the freshness promise covers carries 1.25. The two promises conflict there,
and [the last decision](admission-slow-hosts.md#batches-wait-for-no-site) let the rate win everywhere. Freshness is the user's requirement, so the rate now wins only for a steady load within it.
The figures are from the models in the tests, except in the last section.

## Batches

| Option | Verdict |
|---|---|
| Pace a single batch, and let a series go, as at 2d8a7d4 | Not built again. Three batches at once were an expected failure there, and unpaced they leave the site 5.9 s behind. |
| Pace each batch of over 1 MiB, within its timeout | Not built again. It misses many smaller ones at once. It also slows a writer beside a site whose lag no waiting shortens, which was a known issue. |
| **Pace the batches once their sum exceeds 1 MiB, within their timeouts, unless the lag is fixed** | Chosen. One batch stays within 2 s, and 1 to 12 writers that wait for each reply within 2.5 s. |

A lag is fixed if it has over 1 s of queue and has not moved by 20 ms for about a second. A backlog of checkpoints looks like that, and so does a replica that lies. A real queue grows or shrinks, or jitters by a block, so a doubt falls on the side of waiting.
The exception is the first report of a term, which counts as fixed until it changes.
A batch that holds a lock does not wait either, since it would delay small writes.

## Floods

| Option | Result at a site with 1.25 to 4 rated loads, 20 seeds |
|---|---|
| As released | 35 to 46 s behind after a minute |
| A second bucket, of log cost, that a refused token must also pass | Up to 3.1 s. It closed for 750 ms at a time, which also raised the lag in a flood of JSON from under 500 to 850 ms. |
| A refused token pays the existing bucket by the cost of its last block | Up to 4.2 s, all from the 750 ms of burst before the first refusal. JSON is unchanged. |
| **The same, and already from a third of the burst while over 3 s of cost are unconfirmed** | Chosen. At most 2.7 s. |

The leader cannot measure what a token offers, because the nodes stop forwarding its writes once it is refused. So a token counts as flooding until 3 s after its last refusal.
That left [a steady load refused for good](bugs/admission/steady-load-stays-refused.md) after one burst, so the price is now lifted after 10 s, once the window has room.

## Sites that fall behind anyway

A steady load of random values within the guaranteed rate is still accepted. The site that it leaves behind keeps counting while it applies the usual log of that rate, so nothing beyond the rate is admitted at its cost.
The first attempt ended that as soon as the site was within 3 s. On three of 20 seeds it was still catching up then, so the leader sped up and left it over a minute behind.

## On real processes

One run each, on five cores. The flood offers 12,000 random changes a second for 35 s, with 5% loss.

| | 40c47cac | Now |
|---|---|---|
| Flood, site at 20 Mbit/s: longest lag; accepted changes a second | 17.4 s; 8,072 | 0.97 s; 2,119 |
| Flood, site at 10 Mbit/s | 30.2 s; 10,454 | 2.21 s; 1,330 |
| One batch of 2.2 MB in a rule set, site at 10 Mbit/s | 3.4 to 3.7 s, in the tester's runs | 0.86 to 1.13 s |

Not covered: small writes cannot wait, so a load of them that stays within a third of the burst is accepted whatever it compresses to. A flood that is only slightly above the guaranteed rate looks like that for its first second or two.
