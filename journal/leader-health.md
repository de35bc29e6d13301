# Which voter is healthy enough to lead

## Problem

The leadership [returned to a voter that stalled](bugs/consensus/leadership-returns-to-stalling-voter.md), and [stayed at one that was starved](bugs/consensus/starved-leader-stays.md).
Both must change without a new cause of elections when every voter is slow.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| Question | Option | Verdict |
|---|---|---|
| How a voter says that it is unwell | Clear `canLead` | After a pause of all hosts no voter could take a transfer, and a failover would wait 3 s longer |
| | A new field in the probe | The previous release rejects a probe with trailing bytes |
| | A bit in the probe's round trip | Chosen. It only orders the candidates, and the previous release reads it as a very slow voter. |
| What starvation is | Late ticks | A leader that is busy with a large transaction ticks late too, and so would its successor |
| | Late ticks, less the CPU time that the process used | Chosen |
| Who remembers a lost leadership | The voter itself | A crash erases that |
| | Every other voter | Chosen. A resignation for starvation is also remembered by the voter, since a quota starves it only while it leads. |

A leader resigns above a lost share of 50%, and a successor must be below 15%. One pause counts for at most 400 ms, and the share must stay high for 2 s. Otherwise a
leader that wakes from a pause of all hosts would act on probe responses from before it.

## Result

In the simulation of `TestStarvedLeaderResignsOnlyForAStableVoter`, a starved leader is replaced within 8 s, and starving all three voters causes no election in a minute.
