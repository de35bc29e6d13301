# A stage passes only on evidence

**Problem.** A stage took its sites from the selectors, and subtracted the reasons that it knew why one might lack the change: an override, or maintenance. Testers found five more ways to ship an untested version
with exit code 0: a temporary value, a site's prefixes, an outage under `--min-percent`, an outage between two samples, and an override between two samples. A sixth subtracted names of nodes from names of sites.

**Decision.** The driver subtracts nothing. It intersects two lists that nodes compute, and needs one site that stays in both for the whole stage.

| List | Source | Covers |
|---|---|---|
| The sites whose state has every staged value | `overlay.State.Resolve` at the index of the read, and a watch since the previous read | Every commit |
| The sites that have confirmed a new index | A wait for a renewal, every second | Outages of 10 s |

Values are compared, not causes. So a temporary value that equals the staged one does not fail a stage. That is the usual case when an urgent entry is later added to the file.

**Options that I rejected, without building them.**

- *Resolve every staged key at every site.* A million keys and 900 sites with their own overrides would take many minutes for each read. Only keys with an override or a temporary value are resolved,
  once for each group of sites with equal overrides. That is a list again, so `TestEvidenceAgreesWithReads` compares it with reads after random steps.
- *Compare only the change indexes of overrides and of the roster.* An unrelated label would abort a healthy rollout, and an expired temporary value leaves no index. The indexes only choose the sites that need their own watch.
- *Let the leader record each interruption.* Every temporary put under a rollout would write a record, beside renewals that replace the same one.
- *Let a staged value win over an older temporary one.* That changes which state an index names, so the two releases would disagree during an upgrade.

**Cost.** With 500,000 staged keys and about 2,000 temporary puts a second under the prefix, on shared cores and in one run, the status took 0.08 s, and 0.14 s with the last 5 s of the log. That was also so after
an unrelated label and override. It took 1.4 s once after a site had joined the stage. A stage now renews the rollout and polls its sites every second, instead of every 5 s.

**A wrong guess.** I first read the evidence only every 5 s. A canary that had lost its label was then reported as silent, after 9 s. A review that confirms no witness now reads it again.

**Later.** [Which keys count as changed](bugs/rule-sets/stage-misjudges-the-scope-of-a-change.md), and [time without observation](bugs/rule-sets/stage-counts-unobserved-time.md).

**Left open.** `--require-stages` checks the sites' prefixes, but not overrides or temporary values, so it trusts a rollout that is driven step by step.
