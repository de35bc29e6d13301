# Overrides for many single sites slowed the writes of their prefix

**Found by** an independent tester (a model).

**How it showed.** With an override under `routes/` at each of 300 sites, the leader took 1,500 to 2,500 puts a second there.

**Cause.** Each write matched every override whose prefix covers it, and looked its key up in each.

**Fix.** The leader keeps the hashes of each override's keys, and a small write matches only the overrides that have one of its keys. The same run gave 15,480 puts a second, beside 14,806 elsewhere.

**Cost.** Four bytes for each overridden key. An override of over 16,384 keys still costs a lookup. A write of over 256 keys, or with a range, takes the old path.

**Test.** `TestWriteConcernsOnlyTheOverridesOfItsKeys`.

**Wrong guesses and rejected options.** One index of all keys would have to be rebuilt in the loop after each change of an override.
