package sequencer

import (
	"cmp"
	"iter"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// recordCache holds decoded system records of the leader's state.
type recordCache struct {
	// writers holds valid tokens by secret.
	writers  map[string]*writer
	rules    policy.Rules
	hasRules bool
	// catalog stays when it is outdated, so that the next one decodes only the changed records.
	catalog    *rollout.Catalog
	hasCatalog bool
	// roster is nil until an overlay needs it.
	roster *rollout.Roster
}

func (r *recordCache) loadCatalog(state kv.Reader) (*rollout.Catalog, error) {
	if !r.hasCatalog {
		catalog, err := rollout.LoadCatalog(state, r.catalog)
		if err != nil {
			return nil, err
		}
		r.catalog, r.hasCatalog = catalog, true
	}
	return r.catalog, nil
}

func (r *recordCache) loadRoster(state kv.Reader) (*rollout.Roster, error) {
	if r.roster == nil {
		roster, err := rollout.LoadRoster(state)
		if err != nil {
			return nil, err
		}
		r.roster = roster
	}
	return r.roster, nil
}

func (c *Core) findWriter(submission *Submission) (*writer, error) {
	if submission.completion != nil {
		return submission.completion.writer, nil
	} else if submission.expiredLease != nil {
		return c.leases.expiryWriter, nil
	}
	return c.findTokenWriter(submission.Request.Token)
}

func (c *Core) findTokenWriter(secret string) (*writer, error) {
	if cached := c.records.writers[secret]; cached != nil {
		return cached, cached.CheckExpiry(c.time.GetWallTime())
	}
	token, err := system.Authenticate(&c.state, secret)
	if err != nil {
		return nil, err
	}
	if c.records.writers == nil {
		c.records.writers = map[string]*writer{}
	}
	found := newWriter(token, c.limiter)
	c.records.writers[secret] = found
	return found, found.CheckExpiry(c.time.GetWallTime())
}

func (c *Core) loadRules() (policy.Rules, error) {
	if !c.records.hasRules {
		rules, err := policy.Load(&c.state)
		if err != nil {
			return nil, err
		}
		c.records.rules, c.records.hasRules = rules, true
	}
	return c.records.rules, nil
}

// preloadRules loads the rules before the first write, and calls reportProgress for each record. A cluster from before
// the quotas can hold so many that this outlasts stallTimeout, and each leader would be replaced before it is done.
func (c *Core) preloadRules(reportProgress func()) {
	rules, err := policy.Load(progressReader{&c.state, reportProgress})
	c.records.rules, c.records.hasRules = rules, err == nil // loadRules reports a damaged record.
}

// progressReader calls reportProgress for each item of a scan.
type progressReader struct {
	kv.Reader
	reportProgress func()
}

func (r progressReader) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		for item := range r.Reader.Scan(space, keys) {
			if r.reportProgress(); !yield(item) {
				return
			}
		}
	}
}

// checkQuotas refuses submission if it would store too many guards, freezes or marks.
func checkQuotas(rules policy.Rules, submission *Submission, writer *writer) error {
	if submission.completion != nil { // The start of its rollout has passed.
		return nil
	}
	return cmp.Or(rules.CheckQuotas(submission.then.writes, writer.writeGrant, writer.Admin),
		rules.CheckQuotas(submission.otherwise.writes, writer.writeGrant, writer.Admin))
}

// invalidateRecords drops what writes, which is already part of c.state, outdates.
func (c *Core) invalidateRecords(writes *writeset.Set) {
	if !writes.Overlaps(kv.System, kv.Range{}) {
		return
	}
	c.leases.FollowWrites(&c.state, writes, c.time.Elapsed)
	if writes.Overlaps(kv.System, system.Tokens.Range()) {
		clear(c.records.writers)
	}
	if c.records.hasRules && policy.IsChangedBy(writes) {
		rules, err := c.records.rules.FollowWrites(&c.state, writes)
		c.records.rules, c.records.hasRules = rules, err == nil // loadRules reports a damaged record.
	}
	if writes.Overlaps(kv.System, system.Sites.Range()) {
		c.records.roster = nil
	}
	if writes.Overlaps(kv.System, system.Sites.Range()) || writes.Overlaps(kv.System, system.GuaranteedRates.Range()) {
		c.updateLimits()
	}
	if writes.Overlaps(kv.System, system.Overlays.Range()) {
		c.records.hasCatalog = false
	}
}

// updateLimits fits admission and batching to the guaranteed rate and the size of the roster.
func (c *Core) updateLimits() {
	siteCount := 0
	for item := range c.state.Scan(kv.System, system.Sites.Range()) {
		if site, _ := system.Sites.Decode(item); site.IsFollower {
			continue // It takes no part in gossip.
		}
		siteCount++
		if siteCount == admission.LargeFleetSiteCount {
			break
		}
	}
	c.limiter.SetLimits(admission.Limits{
		GuaranteedRate: system.ReadGuaranteedRate(&c.state), SiteCount: siteCount,
		MaxLogBytesPerSecond: c.settings.MaxLogBytesPerSecond, MaxKeysPerSecond: c.settings.MaxKeysPerSecond,
	})
}
