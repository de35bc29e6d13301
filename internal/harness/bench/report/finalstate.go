package report

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/model/system"
)

// prefixOutcome is what the plan's operations may have left under one prefix.
type prefixOutcome struct {
	base digestBuilder
	// staged is what the sites that selectors pick have instead, if a rollout is still open.
	staged    digestBuilder
	selectors []string
	// isFinishing is set if the rollout has reached every site, but not yet the base.
	isFinishing bool
}

func (o *prefixOutcome) getDigest(p *plan.Plan, node plan.Node) dataset.Digest {
	site := p.GetSite(node)
	labels := map[string]string{system.SiteLabel: site.Name, system.RegionLabel: site.Region}
	picksSite := func(selector string) bool { return system.Selector(selector).Matches(labels) }
	if node.Role != plan.Voter && (o.isFinishing || slices.ContainsFunc(o.selectors, picksSite)) {
		return o.staged.getDigest(node.Role.IsScoped())
	}
	return o.base.getDigest(node.Role.IsScoped())
}

// listOutcomes returns each outcome that prefix may have in the end. There is one, unless an operation has failed.
// Each operation replaces its whole prefix, and an aborted one must leave nothing. One that has failed may have
// stopped after any of its commits, but never within one.
func (h *history) listOutcomes(prefix string) []prefixOutcome {
	outcomes, selectors := []prefixOutcome{{}}, h.plan.ListRolloutSelectors()
	for index, operation := range h.plan.Operations {
		if operation.GetPrefix() != prefix {
			continue
		}
		var version digestBuilder
		for key, value := range h.data.GenerateRuleSet(prefix, operation.KeyCount, operation.Version) {
			version.addItem(key, value, prefix == dataset.RolloutPrefix)
		}
		hasFailed := false // The last step decides: an abort ends its rollout even if the wait for that has failed.
		for _, step := range h.steps {
			if step.OperationIndex == index {
				hasFailed = step.HasFailed
			}
		}
		// A version, a start and an abort each succeed only if they leave no earlier rollout open.
		closed := slices.DeleteFunc(slices.Clone(outcomes), func(o prefixOutcome) bool { return o.selectors != nil })
		switch {
		case !hasFailed && operation.Kind == plan.Abort:
			outcomes = closed
		case !hasFailed:
			outcomes = []prefixOutcome{{base: version}}
		case operation.Kind == plan.Publish:
			outcomes = append(outcomes, prefixOutcome{base: version})
		case operation.Kind == plan.Abort:
			for _, earlier := range closed {
				outcomes = append(outcomes, prefixOutcome{earlier.base, version, selectors, false})
			}
		default:
			for _, earlier := range closed {
				for stage := range selectors {
					outcomes = append(outcomes, prefixOutcome{earlier.base, version, selectors[:stage+1], false})
				}
				outcomes = append(outcomes, prefixOutcome{earlier.base, version, selectors, true})
			}
			outcomes = append(outcomes, prefixOutcome{base: version})
		}
	}
	return outcomes
}

// fleetOutcome is one combination of the outcomes of all prefixes.
type fleetOutcome struct {
	publication, rollout prefixOutcome
	// load holds the other keys, by Role.IsScoped.
	load map[bool]dataset.Digest
}

func (o *fleetOutcome) getDigest(p *plan.Plan, node plan.Node) dataset.Digest {
	digest := o.load[node.Role.IsScoped()]
	digest.Merge(o.publication.getDigest(p, node))
	digest.Merge(o.rollout.getDigest(p, node))
	return digest
}

// findExpectedStates returns a function that gives the final state of each node. The history defines it. Where a write
// or an operation has no known outcome, the most advanced nodes decide, and the others must agree with them.
func findExpectedStates(h *history, nodes []*node) func(*node) record.FinalState {
	ranked := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.observed.Final == nil })
	slices.SortStableFunc(ranked, func(a, b *node) int {
		return cmp.Compare(b.observed.Final.Index, a.observed.Final.Index)
	})
	newest := map[bool]*node{}
	for _, n := range slices.Backward(ranked) {
		newest[n.Role.IsScoped()] = n
	}
	var lastIndex uint64
	var load digestBuilder
	isLoadKnown := len(h.uncertainKeys) == 0 && len(h.committed) > 0
	if isLoadKnown {
		lastIndex = h.committed[len(h.committed)-1].Index
		load = h.computeDigests(lastIndex)
	}
	var candidates []fleetOutcome
	rollouts := h.listOutcomes(dataset.RolloutPrefix)
	for _, publication := range h.listOutcomes(dataset.PublicationPrefix) {
		for _, rollout := range rollouts {
			loadDigests := map[bool]dataset.Digest{false: load.whole, true: load.scoped}
			candidate := fleetOutcome{publication, rollout, loadDigests}
			for isScoped, n := range newest {
				if remainder := n.observed.Final.Digest; !isLoadKnown {
					remainder.Subtract(candidate.getDigest(h.plan, n.Node))
					candidate.load[isScoped] = remainder
				}
			}
			candidates = append(candidates, candidate)
		}
	}
	isCertain := isLoadKnown && len(candidates) == 1
	for _, n := range ranked {
		differs := func(o fleetOutcome) bool { return o.getDigest(h.plan, n.Node) != n.observed.Final.Digest }
		if matching := slices.DeleteFunc(slices.Clone(candidates), differs); len(matching) > 0 {
			candidates = matching
		}
	}
	return func(n *node) record.FinalState {
		expected := record.FinalState{Index: lastIndex, Digest: candidates[0].getDigest(h.plan, n.Node)}
		if first := newest[n.Role.IsScoped()]; !isCertain && first != nil {
			expected.Index = max(lastIndex, first.observed.Final.Index)
		}
		return expected
	}
}
