package service

import (
	"cmp"
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// Membership is what a token lets a follower be.
type Membership struct {
	// Site is empty for an administrator's token, whose follower is a server of its upstream's site.
	Site string
	// EntryName is that of the roster entry with the labels of Site.
	EntryName string
	Scope     system.PrefixSet
	// storedScope is what the follower stores, or nil for all data.
	storedScope *system.Scope
}

// AuthenticateFollower is Authenticate for the routes of followers, the only ones that accept a join token.
func (s *Service) AuthenticateFollower(ctx context.Context, secret string) (*Caller, error) {
	return s.authenticateToken(ctx, secret)
}

// AuthorizeFollower fails unless caller may follow this node now. The scope may change between two calls.
func (s *Service) AuthorizeFollower(caller *Caller) (Membership, error) {
	if caller.token.Join == "" {
		if err := caller.CheckAdmin(); errcode.Of(err) == errcode.Forbidden {
			return Membership{}, errcode.New(errcode.Forbidden,
				"token %q is not a join token; create one with `epilog token create NAME --join SITE`", caller.Name())
		} else if err != nil {
			return Membership{}, err
		}
		return Membership{Scope: system.NewPrefixSet(nil)}, s.CheckCaller(caller)
	}
	view := s.store.Acquire()
	defer view.Release()
	if err := caller.checkValid(view, view.Position().Index, &s.logClock); err != nil {
		return Membership{}, err
	}
	membership, err := caller.loadMembership(view)
	if err = cmp.Or(checkIntact(view), err); err != nil {
		return Membership{}, err
	}
	return membership, nil
}

// cachedMembership is what a join token permits while its site has stack.
type cachedMembership struct {
	stack *overlay.Stack
	Membership
}

// loadMembership runs before each frame. A view has the same stack as its predecessor unless the roster or an overlay
// has changed, and a token's rights never change, so the result for one stack is computed once.
func (c *Caller) loadMembership(view *store.View) (Membership, error) {
	stack, err := view.LoadStack(overlay.Site{Name: c.token.Join})
	if err == nil {
		err = stack.RosterErr
	}
	if errcode.Of(err) == errcode.NotFound {
		err = errcode.New(errcode.Forbidden, "token %q cannot join: %s", c.Name(), errcode.From(err).Message)
	}
	if err != nil {
		return Membership{}, err
	} else if cached := c.membership.Load(); cached != nil && cached.stack == stack {
		return cached.Membership, nil
	}
	scope, err := computeScope(&stack.Entry, &c.token)
	if err != nil {
		return Membership{}, err
	}
	membership := Membership{Site: c.token.Join, EntryName: stack.Entry.Name, Scope: scope}
	if !scope.IsFull() {
		membership.storedScope = system.NewScope(membership.Site, scope.Prefixes).WithEntryName(membership.EntryName)
	}
	c.membership.Store(&cachedMembership{stack, membership})
	return membership, nil
}

// computeScope fails if the scope is empty.
func computeScope(entry *system.Site, token *system.Token) (system.PrefixSet, error) {
	scope := system.NewPrefixSet(entry.Prefixes).Intersect(system.NewPrefixSet(token.JoinPrefixes))
	if len(scope.Prefixes) == 0 {
		return scope, errcode.New(errcode.Forbidden, "no prefix of token %q overlaps the prefixes of site %s",
			token.Name, token.Join)
	}
	return scope, nil
}

// checkJoinToken refuses a new join token with which no follower could run.
func (s *Service) checkJoinToken(state kv.Reader, token *system.Token) error {
	if err := s.requireFormat3("a join token"); err != nil {
		return err
	}
	entry, err := s.pinSiteEntry(state, token.Join)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(token.JoinPrefixes, func(prefix string) bool {
		return len(system.NewPrefixSet(entry.Prefixes).Intersect(system.NewPrefixSet([]string{prefix})).Prefixes) == 0
	}); index >= 0 {
		return errcode.New(errcode.InvalidRequest, "prefix %.200q is outside the prefixes of site %s, which are %.500q",
			token.JoinPrefixes[index], token.Join, entry.Prefixes)
	}
	return nil
}

// requireFormat3 refuses a record with members that a node of format 2 would ignore. Such a node would gossip
// with a site of followers, accept a join token as a client's, and drop labels when it rewrites an entry.
func (s *Service) requireFormat3(subject string) error {
	if s.store.HeadStamp().IsAfterSwitch() {
		return nil
	}
	return errcode.New(errcode.InvalidRequest, "%s needs log format 3; upgrade every voter first", subject)
}
