# `del` of an address left it blocked as a /32

**Found by** an independent tester (a model).

**How it showed.** Under `--network-keys`, `del block/192.0.2.7` exited with 0, and `block/192.0.2.7/32` still matched that address.

**Cause.** Both spellings are canonical, so neither is converted to the other.

**Fix.** Under that guard, `del`, and a `txn` without puts, delete both. `--exact-keys` deletes one.

**Rejected.** Converting one spelling to the other in every command: stored rule sets have both, and each `apply` would rewrite them.

**Test.** `TestDeleteRemovesBothSpellingsOfAnAddress`.
