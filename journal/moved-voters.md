# Voters that get new addresses

## Problem

Raft and forwarding sent only to a voter's logged address, and changing that address needed a majority. When three or five of five
voters restarted with new IP addresses and intact disks, only a restore brought writes back.

The fixed address also had a use. A clone of a voter at a second address received no reply, so it never voted.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Reply to the authenticated source of the last message | Each peer chooses between a voter and its clone by itself, so both processes vote in one term. If all voters move, none receives a first message. |
| Use the address from membership | Any site can state it, and membership accepts it only after it has declared the old one dead, which takes 20 s to minutes |
| Switch once a majority of the others finds the old address silent | Of five voters, the one that has not switched can win with the old process's vote and one more, while another wins with the new process's vote and the last |
| Every other voter first excludes the old address, durably, and only then uses the new one | Chosen. It needs every voter to run. `member replace` still covers a minority. |

A moved voter announces its configured `address` to the voters and to 16 random sites in each round, and the sites pass on the announcements
of the others. A clone that keeps the `address` of its original announces nothing. The leader then commits the addresses as a
member change that keeps all IDs.

## Result

Five voters and four sites in network namespaces, under writes, on three shared cores, two runs each. The time runs from the last restart
until a site accepts a write and `status --stale` passes.

| Moved voters | Recovered after |
|---|---|
| 1 | 6.1 s and 4.3 s |
| 3 | 8.3 s and 9.0 s |
| 5 | 8.8 s and 8.1 s |

Discovery among 900 sites was not measured.

## Limit

Copies of all voters, with changed addresses, that reach a site but none of the originals look exactly like a move. No protocol can tell the two apart.
So the move of a majority now needs [an operator's confirmation](bugs/consensus/copied-voters-form-second-cluster.md).
