# Two reads of an older value under random faults

An independent tester (a model) saw two reads return an older value while voters failed at random, and kept no record from which they could be explained.

A load of the same kind was written again: three voters and two sites, one sequential HTTP writer for each key, and linearizable and `min_index` readers at random nodes.
Each read below the last acknowledged number was classified by its `mod_index`.

| Faults | Pause between a key's puts | Acknowledged puts | Reads | Older values | Stale reads |
|---|---|---|---|---|---|
| 69 kills, stops, pauses, isolations and moves, in two runs | 50 ms | 27,494 | 129,877 | 0 | 0 |
| 35 pauses and isolations | 400 ms | 2,597 | 21,139 | 18 | 0 |

All 18 returned a put whose outcome was unknown, with a `mod_index` above that of the acknowledged one: it had committed later. Twelve followed a timeout of the client, and six an `outcome_unknown`.
That is linearizable. It probably explains the tester's two reads, but without their record that is not proved.
