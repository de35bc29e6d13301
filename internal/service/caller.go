package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

const (
	maxCachedCallers      = 10_000
	tokenLookupsPerSecond = 20
	// tokenLookupTimeout covers a round trip to the leader from any region, and
	// bounds how long a cut-off node takes to refuse an unknown token.
	tokenLookupTimeout = time.Second
	tokenCheckInterval = 500 * time.Millisecond
)

type secretHash [sha256.Size]byte

// Caller is an authenticated client. A connection may keep it: every read and
// watch checks that its token is still valid. It is safe for concurrent use.
type Caller struct {
	secret string
	// token may lack prefixes at a scoped follower, so take those from getGrants.
	token system.Token
	// grants are those of token. scopedGrants replaces them if the state was scoped when the caller was loaded.
	grants       grants
	scopedGrants *scopedGrants
	// upstreamWriteGrant is nil until a WriteGrantLookup has fetched it.
	upstreamWriteGrant atomic.Pointer[system.Grant]
	// recordKey and recordCreateIndex identify the token's record in kv.System.
	recordKey         []byte
	recordCreateIndex uint64
	// record is the newest version of that record that was seen. A rotation shortens its expiry.
	record atomic.Pointer[tokenRecord]
	// validIndex is an index at which the record existed.
	validIndex atomic.Uint64
	// membership is the last result of loadMembership.
	membership atomic.Pointer[cachedMembership]
}

type tokenRecord struct {
	system.Token
	history, modIndex uint64
}

// isOlderThan reports whether the record of modIndex in history replaces r.
// A restore may change a record and keep its index.
func (r *tokenRecord) isOlderThan(history, modIndex uint64) bool {
	return cmp.Or(cmp.Compare(r.history, history), cmp.Compare(r.modIndex, modIndex)) < 0
}

// LocalReader is a client that the operating system has authorized: the program
// that embeds the node, or a client of its Unix socket. It may read every key and
// change nothing.
var LocalReader = newLoopbackCaller([]string{""})

// ErrAnonymousRead refuses a loopback client without a token.
var ErrAnonymousRead = errcode.New(errcode.Unauthenticated,
	"this request needs a token, because the node setting anonymous-read does not cover it")

var errTokenRequired = errcode.New(errcode.Unauthenticated, "this request needs a token")

// ErrTokenNotStored refuses a valid token at a scoped follower.
var ErrTokenNotStored = errcode.New(errcode.NotStored,
	"this follower does not store the token, which may read none of its keys"+notStoredAdvice)

var errTokenUnchecked = errcode.New(errcode.NotStored,
	"this follower does not store the token, and cannot ask its upstream about it now"+notStoredAdvice)

func newLoopbackCaller(prefixes []string) *Caller {
	return &Caller{grants: buildGrants(&system.Token{ReadPrefixes: prefixes})}
}

// GetLoopbackCaller returns the caller of a loopback client that sent no token. It
// may read the prefixes of Config.AnonymousRead and change nothing.
func (s *Service) GetLoopbackCaller() *Caller { return s.loopbackCaller }

// HasToken reports whether the caller presented a token.
func (c *Caller) HasToken() bool { return c.secret != "" }

// GetSecret returns the secret of the caller's token, or "". A handover passes it on with the caller's connection.
func (c *Caller) GetSecret() string { return c.secret }

// Name returns the name of the caller's token, or "" if it has none.
func (c *Caller) Name() string { return c.token.Name }

// CheckReader refuses a caller that can read no key.
func (c *Caller) CheckReader() error {
	if c.HasToken() || len(c.getGrants().read) > 0 {
		return nil
	}
	return ErrAnonymousRead
}

// CheckRosterReader refuses a caller that may not see the other nodes. Their
// records are under no prefix, so without a token that takes the right to read all.
func (c *Caller) CheckRosterReader() error {
	if c.HasToken() || c.getGrants().readsAll {
		return nil
	}
	return ErrAnonymousRead
}

// CheckWriter refuses a caller that can write nothing. Adapters call it before
// they read a large request. The leader authorizes each operation.
func (c *Caller) CheckWriter() error {
	switch {
	case !c.HasToken():
		return errTokenRequired
	case !c.token.Admin && !c.mayWriteOutsideScope() && len(c.getGrants().write) == 0:
		return errcode.New(errcode.Forbidden, "token %q is read-only", c.token.Name)
	}
	return nil
}

// CheckWriteKey refuses a caller that may not write key. An adapter needs it for a command
// that may turn out to change nothing, and so never reaches the leader as an operation. Outside the scope
// of a follower no command can do that, because it cannot read the key, so there the leader decides.
func (c *Caller) CheckWriteKey(key []byte) error {
	if c.getGrants().write.AllowsKey(key) {
		return nil
	} else if c.mayWriteOutsideScope() && !c.scopedGrants.store.GetScope().ContainsKey(key) {
		return nil
	}
	return errcode.New(errcode.Forbidden, "token %q may not write %q", c.token.Name, string(key))
}

func (c *Caller) mayWriteOutsideScope() bool {
	return c.scopedGrants != nil && !c.token.WritesOnlyInScope
}

// CheckAdmin refuses a caller that is not an administrator.
func (c *Caller) CheckAdmin() error {
	switch {
	case !c.HasToken():
		return errTokenRequired
	case !c.token.Admin:
		return errcode.New(errcode.Forbidden, "token %q is not an administrator's", c.token.Name)
	}
	return nil
}

// CheckOwner refuses a caller that may change the policy of no prefix.
func (c *Caller) CheckOwner() error {
	if c.HasToken() && len(c.getGrants().owned) == 0 {
		return errcode.New(errcode.Forbidden, "token %q is neither an administrator's nor an owner's", c.token.Name)
	}
	return c.CheckWriter()
}

// checkOwnedPrefix refuses a caller that may not change the guard, freeze and mark of prefix.
func (c *Caller) checkOwnedPrefix(prefix string) error {
	if err := c.CheckOwner(); err != nil || c.getGrants().owned.AllowsRange(kv.PrefixRange([]byte(prefix))) {
		return err
	}
	return errcode.New(errcode.Forbidden, "token %q does not own every key under prefix %.200q", c.token.Name, prefix)
}

// CheckBackup refuses a caller that may not take a backup.
func (c *Caller) CheckBackup() error {
	switch {
	case !c.HasToken():
		return errTokenRequired
	case !c.token.Admin && !c.token.Backup:
		return errcode.New(errcode.Forbidden,
			"token %q may not take a backup; create one with `epilog token create NAME --backup`", c.token.Name)
	}
	return nil
}

func (c *Caller) checkKey(key []byte) error {
	if granted := c.getGrants(); granted.readsAll || granted.read.AllowsKey(key) {
		return nil
	}
	if !c.HasToken() {
		return ErrAnonymousRead
	}
	return errcode.New(errcode.Forbidden, "token %q may not read key %q", c.token.Name, string(key))
}

func (c *Caller) checkRange(keys kv.Range) error {
	if granted := c.getGrants(); granted.readsAll || granted.read.AllowsRange(keys) {
		return nil
	}
	if !c.HasToken() {
		return ErrAnonymousRead
	}
	return errcode.New(errcode.Forbidden, "token %q may not read every key of the range that starts at %q",
		c.token.Name, string(keys.Start))
}

// checkPrefix is checkRange(kv.PrefixRange(prefix)) without the allocation. The
// granted ranges are prefixes, so one that holds prefix holds every key under it.
func (c *Caller) checkPrefix(prefix []byte) error { return c.checkKey(prefix) }

// checkValid fails if the token was revoked or has expired. It costs one lookup per index.
func (c *Caller) checkValid(view *store.View, index uint64, clock *logClock) error {
	if !c.HasToken() {
		return nil
	}
	if c.validIndex.Load() != index {
		if err := c.refreshRecord(view); err != nil {
			return cmp.Or(checkIntact(view), err)
		}
		c.validIndex.Store(index)
	}
	record := c.record.Load()
	if record.ExpiresAt.IsZero() {
		return nil
	}
	return record.CheckExpiry(clock.readExpiryTime(view))
}

func (c *Caller) refreshRecord(view *store.View) error {
	item, found := view.GetItem(kv.System, c.recordKey)
	if !found || item.CreateIndex != c.recordCreateIndex {
		return errcode.New(errcode.Unauthenticated, "token %q was revoked", c.token.Name)
	}
	history := view.Position().History
	for known := c.record.Load(); known.isOlderThan(history, item.ModIndex); known = c.record.Load() {
		token, err := system.Tokens.Decode(item)
		if err != nil {
			return err
		}
		c.record.CompareAndSwap(known, &tokenRecord{token, history, item.ModIndex})
	}
	return nil
}

// CheckCaller returns an Unauthenticated error once the token of caller is
// revoked or has expired. An adapter closes the caller's connection on that code.
func (s *Service) CheckCaller(caller *Caller) error {
	view := s.store.Acquire()
	defer view.Release()
	return caller.checkValid(view, view.Position().Index, &s.logClock)
}

// LimitToToken returns a context that ends within tokenCheckInterval of an Unauthenticated error
// from CheckCaller, which is then its cause.
func (s *Service) LimitToToken(ctx context.Context, caller *Caller) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(tokenCheckInterval, func() {
		for isRunning := true; isRunning; isRunning = syncutil.Sleep(ctx, tokenCheckInterval) {
			if err := s.CheckCaller(caller); errcode.Of(err) == errcode.Unauthenticated {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// Authenticate returns the client whose token has this secret. It refuses a join token, so that no
// route of any protocol has to.
func (s *Service) Authenticate(ctx context.Context, secret string) (*Caller, error) {
	caller, err := s.authenticateToken(ctx, secret)
	if err != nil {
		return nil, err
	} else if err := caller.token.CheckClient(); err != nil {
		return nil, err
	}
	return caller, nil
}

// AuthenticateLocally is Authenticate for a token that has been used at this node, and neither waits nor counts
// a failure. After an error, only Authenticate can tell whether the token is valid.
func (s *Service) AuthenticateLocally(secret string) (*Caller, error) {
	caller := s.findCachedCaller(sha256.Sum256([]byte(secret)))
	if caller == nil {
		return nil, errTokenRequired
	}
	return caller, caller.token.CheckClient()
}

// findCachedCaller returns nil unless the caller's token is still valid.
func (s *Service) findCachedCaller(hash secretHash) *Caller {
	s.callersMutex.RLock()
	cached := s.callers[hash]
	s.callersMutex.RUnlock()
	if cached == nil || s.CheckCaller(cached) != nil {
		return nil
	}
	return cached
}

func (s *Service) authenticateToken(ctx context.Context, secret string) (*Caller, error) {
	if secret == "" {
		return nil, errTokenRequired
	}
	hash := secretHash(sha256.Sum256([]byte(secret)))
	if cached := s.findCachedCaller(hash); cached != nil {
		return cached, nil
	}
	readyErr := s.node.CheckReady()
	caller, err := s.loadCaller(hash, secret)
	if errcode.Of(err) != errcode.Unauthenticated {
		return caller, err
	}
	if readyErr != nil {
		return nil, readyErr // A node that is catching up does not know every token.
	}
	// The token may have been created a moment ago through another node.
	mayAsk := s.tokenLookups.Allow() && s.syncWithLeader(ctx, tokenLookupTimeout) == nil
	if mayAsk {
		caller, err = s.loadCaller(hash, secret)
	}
	if errcode.Of(err) == errcode.Unauthenticated && s.mayLackToken(secret) {
		if !mayAsk {
			return nil, errTokenUnchecked
		} else if err := s.checkTokenAtUpstream(ctx, secret); err != nil {
			return nil, err
		}
	}
	if err != nil {
		s.authenticationFailures.Add(1)
	}
	return caller, err
}

// mayLackToken reports whether the node is a scoped follower without a record of secret. It receives no token that has
// no right in its scope, so only its upstream can call one unknown. That answer ends the failover of a client.
func (s *Service) mayLackToken(secret string) bool {
	view := s.store.Acquire()
	defer view.Release()
	_, found := view.GetItem(kv.System, system.Tokens.Key(system.HashSecret(secret)))
	return view.GetScope() != nil && !found
}

// checkTokenAtUpstream returns nil if the upstream refuses secret too, and otherwise a NotStored error.
func (s *Service) checkTokenAtUpstream(ctx context.Context, secret string) error {
	ctx, cancel := context.WithTimeout(ctx, tokenLookupTimeout)
	defer cancel()
	switch errcode.Of(s.fleet.CheckToken(ctx, secret)) {
	case errcode.Unauthenticated, errcode.Forbidden:
		return nil
	case "", errcode.NotStored: // The upstream may be scoped too.
		return ErrTokenNotStored
	default:
		return errTokenUnchecked
	}
}

func (s *Service) loadCaller(hash secretHash, secret string) (*Caller, error) {
	view := s.store.Acquire()
	defer view.Release()
	token, err := system.Authenticate(view, secret)
	if damage := checkIntact(view); damage != nil {
		return nil, damage
	} else if err != nil {
		return nil, err
	}
	caller := &Caller{secret: secret, token: token, grants: buildGrants(&token)}
	caller.recordKey = system.Tokens.Key(system.HashSecret(secret))
	if scope := view.GetScope(); scope != nil {
		caller.scopedGrants = newScopedGrants(s.store, scope, &token)
	}
	item, _ := view.GetItem(kv.System, caller.recordKey)
	caller.recordCreateIndex = item.CreateIndex
	caller.record.Store(&tokenRecord{token, view.Position().History, item.ModIndex})
	if err := caller.checkValid(view, view.Position().Index, &s.logClock); err != nil {
		return nil, err
	}

	s.callersMutex.Lock()
	defer s.callersMutex.Unlock()
	if len(s.callers) >= maxCachedCallers {
		clear(s.callers)
	}
	s.callers[hash] = caller
	return caller, nil
}
