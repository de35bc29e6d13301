package service

import (
	"cmp"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// This file decides, for every protocol, whose state a read sees.

// SiteOption selects the state of a site. The zero value selects that of the token's site, or else the node's own.
// A voter's own state is the base.
type SiteOption struct {
	// Name is that of a site, or apitypes.BaseSite.
	Name string
	// MustExist refuses a Name that is no site on the roster. It is for a name that a person has typed. A name that a
	// client has learned from a node may be a former one; see system.ResolveSiteLabels and checkSiteIsKnown.
	MustExist bool
}

// Base selects the state without any overlay, which conditions and writes are evaluated against.
var Base = SiteOption{Name: apitypes.BaseSite}

// SetSite sets whose state the node serves by default. A follower learns that from its upstream.
func (s *Service) SetSite(site overlay.Site) { s.site.Store(&site) }

// GetSite returns Config.Site, or the last argument of SetSite.
func (s *Service) GetSite() overlay.Site { return *s.site.Load() }

// chooseSite applies the precedence of SiteOption.
func (s *Service) chooseSite(view *store.View, caller *Caller, option SiteOption) (overlay.Site, error) {
	name, scope := cmp.Or(option.Name, caller.token.Site), view.GetScope()
	switch {
	case name == apitypes.BaseSite:
		return overlay.Site{}, nil
	case scope != nil && name != "" && name != scope.GetSite():
		// It has no other site's labels. Those do not matter as long as its keys have never had an overlay.
		if catalog, err := view.LoadOverlays(); err == nil && catalog.IsUnused() && !option.MustExist {
			return overlay.Site{Name: name}, nil
		}
		return overlay.Site{}, errcode.New(errcode.NotStored,
			"this follower stores only the state of site %s, not that of site %.160q; ask a replica",
			scope.GetSite(), name)
	case scope != nil:
		return overlay.Site{Name: scope.GetSite()}, nil
	case name != "":
		return overlay.Site{Name: name}, nil
	}
	return s.GetSite(), nil
}

// selectSite makes r show the state that option selects. The records and the labels come from the view of r.
func (s *Service) selectSite(r *Read, option SiteOption) (err error) {
	if r.site, err = s.chooseSite(r.view, r.caller, option); err != nil || r.site.IsBase() {
		return err
	}
	catalog, err := r.view.LoadOverlays()
	if err == nil && (!catalog.IsEmpty() || option.MustExist) {
		r.stack, err = catalog.LoadStack(r.view, r.site) // The view has no meter yet.
	}
	if err != nil {
		return cmp.Or(checkIntact(r.view), err)
	} else if option.MustExist && r.stack.RosterErr != nil {
		// NotFound would say that the key is absent, and the reader of a blocklist would allow.
		return errcode.New(errcode.InvalidRequest, "%s", errcode.From(r.stack.RosterErr).Message)
	}
	return s.checkSiteIsKnown(r.view, r.stack)
}

// checkSiteIsKnown refuses the stack of a site whose labels this node cannot know, as after that site was renamed.
// Its reader would get the base in place of its overrides. stack is nil while every site has the state of the base.
// The node's own site is served in any case: if the roster lacks it, no label can select it.
func (s *Service) checkSiteIsKnown(view *store.View, stack *overlay.Stack) error {
	if stack == nil || !stack.IsUnknown || view.GetScope() != nil || stack.SiteName == s.GetSite().Name {
		return nil
	}
	newest := s.store.Acquire() // view may be a past state, from before the site was enrolled.
	defer newest.Release()
	if current, err := newest.LoadStack(overlay.Site{Name: stack.SiteName}); err != nil || !current.IsUnknown {
		return cmp.Or(checkIntact(newest), err)
	}
	// With this code a client tries its other endpoints, and its first one names the present site.
	return errcode.New(errcode.NotStored, "site %.160q is not on the roster, so its state is unknown; it may have "+
		"been renamed", stack.SiteName)
}

// GetDefaultSiteName returns the site whose state caller reads unless it names one. It works while the node is not
// ready, and is empty if the state is damaged.
func (s *Service) GetDefaultSiteName(caller *Caller) string {
	read := Read{view: s.store.Acquire(), caller: caller}
	defer read.Release()
	if s.selectSite(&read, SiteOption{}) != nil {
		return ""
	}
	return read.GetSiteName()
}

// SupportsSites reports whether every node that still receives changes can serve another site's state.
func (s *Service) SupportsSites() bool { return s.requireFormat3("a site's state") == nil }

// checkTokenSite refuses a new token whose Site selects nothing.
func (s *Service) checkTokenSite(state kv.Reader, token *system.Token) error {
	if token.Join != "" {
		return errcode.New(errcode.InvalidRequest, "a join token cannot have a site besides the one that it joins")
	}
	_, err := s.pinSiteEntry(state, token.Site)
	return cmp.Or(s.requireFormat3("a token with a site"), err)
}

// checkNeverOverlaid fails unless the site of r had the state of the base at index, within keys. Kept versions
// hold only the base.
func (r *Read) checkNeverOverlaid(keys kv.Range, index uint64) error {
	if r.site.IsBase() {
		return nil
	}
	catalog, err := r.view.LoadOverlays()
	if err == nil && len(catalog.ListKeysOverlaidSince(index, keys)) > 0 {
		return errcode.New(errcode.Compacted, "the state of site %s at index %d is no longer kept, and an overlay may "+
			"have applied there; read the base with --as-site=%s", r.GetSiteName(), index, apitypes.BaseSite)
	}
	return cmp.Or(r.Err(), err)
}

func (r *Read) getSiteState() overlay.State { return overlay.State{View: r.view, Stack: r.stack} }

func (r *Read) getSiteReader() store.SiteReader {
	return store.SiteReader{View: r.view, Stack: r.stack}
}

// GetSiteName returns the site whose state r shows, or apitypes.BaseSite. It is empty if the state is damaged.
func (r *Read) GetSiteName() string {
	if !r.site.IsNode {
		return cmp.Or(r.site.Name, apitypes.BaseSite)
	}
	stack, err := r.view.LoadStack(r.site)
	if err != nil {
		return ""
	}
	return stack.SiteName
}

// DependsOnSite reports whether two sites may see different states within keys.
func (r *Read) DependsOnSite(keys kv.Range) bool {
	catalog, err := r.view.LoadOverlays()
	return err == nil && catalog.Overlaps(keys)
}

// ExplainKey says what decides the state of key.
func (r *Read) ExplainKey(key []byte) (apitypes.Explanation, error) {
	if err := r.CheckKey(key); err != nil {
		return apitypes.Explanation{}, err
	}
	result := r.getSiteState().Resolve(key)
	_, _, isInBase := r.view.Get(key)
	return apitypes.Explanation{
		Index: r.Index, Site: r.GetSiteName(), Found: result.Found, InBase: isInBase,
		DecidedBy: describeOverlay(result.Source), Hidden: describeOverlay(result.Hidden),
	}, r.Err()
}

func describeOverlay(record *system.Overlay) *apitypes.OverlaySummary {
	if record == nil {
		return nil
	}
	summary := &apitypes.OverlaySummary{
		Kind: string(record.Kind), Prefix: string(record.Prefix), StartIndex: record.CreateIndex,
		Finished: record.State == system.OverlayFinished,
	}
	for _, selector := range record.Selectors {
		summary.Only = append(summary.Only, string(selector))
	}
	return summary
}
