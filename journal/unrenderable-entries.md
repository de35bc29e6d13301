# Unrenderable entries

## Problem

`echo botnet | epilog put block/192.0.2.2` stores a newline. `render` refused the whole prefix for it, so every later block was
acknowledged and never reached the proxy. A tester (a model) found that. A malformed network was omitted instead, and `--once` then exited with 0.

## Options

They were compared by argument; none has a measurement.

| Option | Why not |
|---|---|
| Refuse the put | The leader does not know which formats a prefix is rendered in. `$` is wrong only for nginx, and a space in a key only for HAProxy. |
| Omit the entry | Editing a block's reason would lift the block. With `10.0.0.0/8 allow`, omitting `10.1.0.0/16 deny` allows what neither the old nor the new rule set does. |
| Hold back the entry's transaction, and apply later ones | The file would match no index. A restarted `render` cannot know the earlier values, so sites would differ. |
| Trim or escape the value | The proxy would act on `allow` where Epilog's lookup gives other text, and a cut URL would look valid. |
| **Keep the key, with a placeholder for its value** | Chosen |

With the placeholder, every request matches the entry that it matches in Epilog, at one index, and the file depends on no history. The cost: a
route with such a value fails, as one with a mistyped pool does, where the last good file used to stay. `--strict` restores that.

A key that the syntax cannot hold has to be omitted. No earlier file had it, so no rule leaves the proxy, but its requests get a wider rule.

A template does not say which item it failed on, so after a failure it is executed with each item alone. If the placeholder fails too, as
under `fromJSON`, the whole file is still refused: the only alternative is to drop a rule.

`--once` once exited with 1 for an omitted network, which kept the examples from starting their proxies. It now has code 9, which they accept.

## Tests

`TestUnrenderableValueKeepsItsKeyAndTheOtherEntries`, `TestTemplateNeverOmitsAKeyBecauseOfItsValue` and `TestUnrenderableValueFailsWaitButLetsLaterKeysThrough`.
