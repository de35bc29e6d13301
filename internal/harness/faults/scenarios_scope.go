package faults

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// changeScopes replaces the scoped site's prefixes while its followers run, and while they are down. It then
// revokes tokens.
func changeScopes(r *run) {
	defer r.startFleetChecks()()
	scoped := r.listScopedFollowers()
	r.markDisturbed(scoped...)
	r.setSitePrefixes(r.listSecondPrefixes())
	r.waitForScopes()
	r.runLoad(observationDuration)

	r.killNodes(scoped...)
	r.setSitePrefixes(r.listFirstPrefixes())
	r.startNodes(scoped...)
	r.waitForScopes()
	r.revokeTokens(r.listChainHeads()...)
}

// interruptScopeChanges changes the scope during faults, twice in a row, and behind the back of an old disk.
func interruptScopeChanges(r *run) {
	defer r.startFleetChecks()()
	scoped := r.listScopedFollowers()
	head, scopes := scoped[0], [][]string{r.listSecondPrefixes(), r.listFirstPrefixes()}
	r.cutPower(scoped...)
	for _, n := range scoped {
		r.requireNoError(copyDirectory(n.directory, r.getOldCopyPath(n)))
	}
	r.startNodes(scoped...)
	for round, change := range []func(next, current []string){
		func(next, _ []string) {
			r.setSitePrefixes(next)
			r.killNodes(head.upstreams[0])
			r.runLoad(time.Second)
			r.startNodes(head.upstreams[0])
		},
		func(next, _ []string) {
			r.setSitePrefixes(next)
			r.runLoad(r.drawDuration(500 * time.Millisecond))
			r.cutPower(scoped...)
			r.interruptRecovery(2, scoped)
			r.startNodes(scoped...)
		},
		func(next, current []string) {
			for _, prefixes := range [][]string{next, current, next} {
				r.setSitePrefixes(prefixes)
				r.runLoad(r.drawDuration(500 * time.Millisecond))
			}
		},
		func(next, _ []string) { // The tail adopts the scope at its other upstream, and then meets the old one.
			r.pauseNodes(head)
			r.setSitePrefixes(next)
			r.runLoad(observationDuration)
			r.resumeNodes(head)
		},
		func(next, _ []string) {
			r.setSitePrefixes(next)
			r.waitForScopes()
			r.killNodes(scoped...)
			for _, n := range scoped {
				r.rollBackData(n)
			}
			r.startNodes(scoped...)
		},
	} {
		r.markDisturbed(scoped...)
		change(scopes[round%2], scopes[1-round%2])
		r.waitForScopes()
		r.waitForRecovery(r.listNodes()...)
		r.runLoad(observationDuration)
	}
	r.revokeTokens(r.listChainTails()...)
}

// waitForScopes waits until each scoped follower serves its last scope and refuses the rest of its earlier ones.
func (r *run) waitForScopes() {
	for _, n := range r.listScopedFollowers() {
		r.waitUntilEveryKeyIsServed(n)
		scope := checker.Scope{Prefixes: r.workload.ListStoredPrefixes(n.Name)}
		for _, prefix := range slices.Concat(r.listFirstPrefixes(), r.listSecondPrefixes()) {
			query := checker.Query{Prefix: prefix}
			if prefix != r.workload.GetFeedPrefix() && !scope.ContainsQuery(query) {
				r.waitUntil(recoveryTimeout, n.Name+" refuses "+prefix, func() bool {
					return r.workload.Read(n.getEndpoint(), query).ErrorCode == checker.CodeNotStored
				})
			}
		}
		// Only a new write proves that it has not stopped at an earlier scope with the same prefixes.
		r.waitForRecovery(n)
		r.workload.EndEarlierScopes(n.Name)
	}
}

// revokeTokens requires followers to get nothing that committed after the revocation, and to resume with new tokens.
func (r *run) revokeTokens(followers ...*node) {
	r.beginFault("revoke the tokens of", followers...)
	for _, n := range followers {
		r.runEpilog("token", "revoke", n.tokenName)
	}
	start := r.workload.GetTime()
	withheldIndex := r.waitForCommit(r.replicas[0])
	r.expectWaitToFail(withheldIndex, followers[0], func() { r.runLoad(observationDuration) })
	r.expectStaleReads(start, followers...)
	for _, n := range followers {
		if index := r.getStatus(n).AppliedIndex; index >= withheldIndex {
			r.reportFailure("%s is at index %d, expected nothing from index %d on, since its token is revoked", n,
				index, withheldIndex)
		}
		r.issueToken(n)
	}
	r.waitForRecovery(r.followers...)
}
