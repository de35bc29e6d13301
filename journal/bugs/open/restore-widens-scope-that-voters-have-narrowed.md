# A restore widens a narrowed site of followers

**Found by** an independent tester (a model). **Not fixed yet.**

- Effect: security. Promise: restore.md: it changes nothing if "the voter's own data revokes something that the plan accepts"; sites.md: "A restore keeps the prefixes that the newest surviving state has for the site".
- Steps: a site of followers stores `routes/` and `secrets/`. Backup. Narrow it to `routes/`, after the plan's later state: either the site at `--endpoints` was cut off (seen once), or the plan is older (the script; it is valid for 24 h). Restore on the voters, which have the narrowing on their disks.
- Expected: a refusal, as for a token that was revoked at that moment, or the narrow scope. Got: exit 0, no notice, and the partner's follower downloads `secrets/` again, with every later write. The follower and the replica that had applied the narrowing do not repeat it.
- Repeated: 2 of 2; the control (a plan after the narrowing) passes.
- Cause: cli/restore/revocations.go `checkRevocations` compares tokens, retired sites and certificates, but not `followerSites`.
- Same mistake: leader/sequencer/receipts.go `listRevokedCredentials` signs no receipt for a narrowing, so a vouch loses it for good even if a node that holds it returns (by reading). `describeRevocations` does not print `Plan.FollowerSites`.
- Untried fix: treat a removed prefix as a revocation in all three places.

**Test.** The reproducer `restore-widens-scope-that-voters-have-narrowed`, which is expected to fail.
