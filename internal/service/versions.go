package service

import (
	"cmp"
	"context"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// ScanFunc calls visit for items in ascending key order until it returns false.
type ScanFunc = versions.ScanFunc

// FindVersion returns the scan of keys at an index for which OpenRead returned
// Compacted. It rebuilds the state from the kept versions in current, which omit
// the keys that have expired since, or else fetches it from a voter, batchSize
// items at a time. The scan is valid until current is released.
func (s *Service) FindVersion(
	ctx context.Context, current *Read, keys kv.Range, index uint64, batchSize int,
) (ScanFunc, error) {
	if err := cmp.Or(current.checkVersions(keys), current.checkNeverOverlaid(keys, index)); err != nil {
		return nil, err
	}
	current.paceScans()
	facts, factsErr := migration.LoadFacts(current.view, kv.FindCommonPrefix(keys.Start, keys.End))
	scan, err := versions.ScanAt(facts.Wrap(current.view), keys, index)
	if err = cmp.Or(current.Err(), factsErr, err); errcode.Of(err) == errcode.Compacted {
		return func(visit func(kv.Item) bool) error { return s.scanVoter(ctx, keys, index, batchSize, visit) }, nil
	}
	return func(visit func(kv.Item) bool) error {
		err := scan(func(item kv.Item) bool { return current.Err() == nil && visit(item) })
		return cmp.Or(current.Err(), err)
	}, err
}

func (s *Service) scanVoter(
	ctx context.Context, keys kv.Range, index uint64, batchSize int, visit func(kv.Item) bool,
) error {
	for {
		items, hasMore, err := s.fleet.ScanVoter(ctx, index, keys, batchSize)
		if err != nil {
			return err
		}
		for _, item := range items {
			if !visit(item) {
				return nil
			}
		}
		if !hasMore {
			return nil
		}
		keys.Start = kv.KeyRange(items[len(items)-1].Key).End
	}
}

// ListVersioned returns the marked prefixes that hold keys the caller may read.
func (r *Read) ListVersioned() ([]apitypes.VersionedPrefix, error) {
	marks, err := listPolicies(r, versions.Marks)
	prefixes := make([]apitypes.VersionedPrefix, len(marks))
	for i, mark := range marks {
		prefixes[i].Prefix = string(mark)
	}
	return prefixes, err
}

// DescribeRuleSet returns the applied versions of prefix, and which of its keys are its own.
func (r *Read) DescribeRuleSet(prefix []byte) (apitypes.RuleSet, error) {
	if err := r.checkVersions(kv.PrefixRange(prefix)); err != nil {
		return apitypes.RuleSet{}, err
	}
	ruleSet := apitypes.RuleSet{Index: r.Index, Time: r.view.GetTime().GetWallTime()}
	ruleSet.NestedPrefixes = versions.LoadOwnership(r.view, prefix).ListNestedPrefixes()
	if changeIndex, isCovered := versions.FindLastChangeIndex(r.view, prefix, false); isCovered {
		ruleSet.LastChangeIndex = changeIndex
	}
	kept, listErr := versions.List(r.view, prefix)
	for _, version := range versions.SelectApplied(kept) {
		ruleSet.Versions = append(ruleSet.Versions, summarizeVersion(&version))
	}
	ruleSet.Edited = len(kept) > 0 && !kept[0].IsApplied()
	baseline, baselineErr := versions.FindBaseline(r.view, prefix)
	if len(ruleSet.Versions) == 0 || ruleSet.Versions[0].Index != baseline.Index {
		ruleSet.InheritedIndex, ruleSet.KeptIndex = baseline.Index, baseline.KeptIndex
		ruleSet.AdoptedIndex = baseline.AdoptedIndex
	}
	return ruleSet, cmp.Or(r.Err(), listErr, baselineErr)
}

// LoadMigrationFacts returns what converts the items under prefix that are still of format 2, or nil.
func (r *Read) LoadMigrationFacts(prefix []byte) (*migration.Facts, error) {
	if err := r.checkVersions(kv.PrefixRange(prefix)); err != nil {
		return nil, err
	}
	defer r.paceScans().finishSlice()
	facts, err := migration.LoadFacts(r.view, prefix)
	return facts, cmp.Or(r.Err(), err)
}

// MatchHiddenValues returns a function that returns the hidden value of a key under prefix, or nil.
// The caller must be allowed to read that key.
func (r *Read) MatchHiddenValues(prefix []byte) func(key []byte) (*kv.Item, error) {
	loadHidden := versions.HiddenValues.NewLoader(r.view, prefix)
	return func(key []byte) (*kv.Item, error) {
		hidden, err := loadHidden(key)
		return versions.SelectLive(hidden, r.view.GetTime()), err // A hidden value ends without a commit.
	}
}

// MarkVersioned starts keeping the versions of a prefix.
func (s *Service) MarkVersioned(ctx context.Context, caller *Caller, marked apitypes.VersionedPrefix) (uint64, error) {
	return setPolicy(ctx, s, caller, versions.Marks, "version mark", marked.Prefix, []byte(marked.Prefix))
}

// UnmarkVersioned stops keeping the versions of prefix and deletes those kept.
func (s *Service) UnmarkVersioned(ctx context.Context, caller *Caller, prefix string) (uint64, error) {
	return deletePolicy(ctx, s, caller, versions.Marks, "version mark", prefix,
		planOps(versions.BuildUnmarkOps([]byte(prefix))...))
}
