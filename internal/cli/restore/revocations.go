package restore

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/system"
)

// ErrNoAdministrator reports a plan that would leave no administrator's token.
var ErrNoAdministrator = errors.New("no administrator's token would remain")

// RevokesAll reports whether nothing showed what was revoked after the backup. The
// plan then revokes every certificate, empties the roster, and keeps only the
// tokens that the operator named.
func (p *Plan) RevokesAll() bool { return p.LaterState == nil && !p.TrustsBackup }

// chooseLaterStates selects the newest of candidates that follows saved, and the newest of each other
// history if a restore or a vouch has lost it. No such state holds the revocations of another.
func (p *Plan) chooseLaterStates(saved *AccessState, candidates []*AccessState) {
	newest := map[uint64]*AccessState{}
	for _, later := range candidates {
		if err := later.checkFollows(saved); err != nil {
			p.IgnoredStates = append(p.IgnoredStates, err.Error())
		} else if other := newest[later.History]; other == nil || later.Index > other.Index {
			newest[later.History] = later
		}
	}
	for _, history := range slices.Backward(slices.Sorted(maps.Keys(newest))) {
		if p.LaterState == nil {
			p.LaterState = newest[history]
		} else if isLost(p.LaterState.restores, newest[history].Index) {
			p.LostStates = append(p.LostStates, newest[history])
		}
	}
}

func isLost(restores map[uint64]system.Restore, index uint64) bool {
	return system.CheckIndex(slices.Collect(maps.Values(restores)), index) != nil
}

// hasLost reports whether a restore or a vouch before s has lost the last write of other. Neither state then has all
// the revocations of the other, although s has the higher index.
func (s *AccessState) hasLost(other *AccessState) bool { return isLost(s.restores, other.Index) }

// listDecidingStates returns the later states, and saved if one of them has lost it.
func (p *Plan) listDecidingStates(saved *AccessState) []*AccessState {
	states := p.listLaterStates()
	if slices.ContainsFunc(states, func(state *AccessState) bool { return state.hasLost(saved) }) {
		states = append(states, saved)
	}
	return states
}

// listLaterStates returns LaterState and LostStates.
func (p *Plan) listLaterStates() []*AccessState {
	if p.LaterState == nil {
		return nil
	}
	return append([]*AccessState{p.LaterState}, p.LostStates...)
}

// listLaterSecrets returns the secrets of token in the deciding states, without those that one of them has revoked.
// A state has revoked a secret that it lacks if it continues saved and saved has that secret, or if it has a newer one.
func (p *Plan) listLaterSecrets(token system.Token, saved *AccessState) (secrets []system.Token) {
	states := p.listDecidingStates(saved)
	for _, state := range states {
		held := state.listSecrets(token)
		if len(held) == 0 {
			return nil
		}
		secrets = append(secrets, held...)
	}
	// The record with the earliest end comes first, and counts.
	slices.SortStableFunc(secrets, func(a, b system.Token) int {
		never := p.CreatedAt.AddDate(1000, 0, 0)
		return cmp.Or(a.ExpiresAt, never).Compare(cmp.Or(b.ExpiresAt, never))
	})
	return slices.DeleteFunc(secrets, func(secret system.Token) bool {
		isSame := func(other system.Token) bool { return other.SecretHash == secret.SecretHash }
		isNewer := func(other system.Token) bool { return other.CreatedAt.After(secret.CreatedAt) }
		return slices.ContainsFunc(states, func(state *AccessState) bool {
			held := state.listSecrets(token)
			hasHadSecret := !state.hasLost(saved) && slices.ContainsFunc(saved.tokens, isSame)
			return !slices.ContainsFunc(held, isSame) && (hasHadSecret || slices.ContainsFunc(held, isNewer))
		})
	})
}

// chooseScopes sets FollowerSites and Scopes for each site of saved. It needs RetiredSites.
func (p *Plan) chooseScopes(saved *AccessState) {
	p.Scopes = map[string][]string{}
	for _, site := range saved.followerSites {
		isSame := func(other system.Site) bool { return other.Name == site.Name }
		prefixes := combineScopes(site.Name, p.listDecidingStates(saved))
		if prefixes != nil && !slices.Equal(site.Prefixes, *prefixes) && !slices.ContainsFunc(p.RetiredSites, isSame) {
			site.Prefixes = *prefixes
			p.FollowerSites = append(p.FollowerSites, site)
		}
		p.Scopes[site.Name] = site.Prefixes
	}
}

// combineScopes returns the prefixes of the site called name, or nil if none of states has it. The entry that was
// written last decides. An entry that its state has lost may have taken prefixes away, and so narrows it.
func combineScopes(name string, states []*AccessState) (prefixes *[]string) {
	var newest *AccessState
	for _, state := range slices.SortedStableFunc(slices.Values(states), func(a, b *AccessState) int {
		return cmp.Compare(b.siteIndexes[name], a.siteIndexes[name])
	}) {
		index := slices.IndexFunc(state.followerSites, func(site system.Site) bool { return site.Name == name })
		switch {
		case index < 0:
		case newest == nil:
			newest, prefixes = state, new(state.followerSites[index].Prefixes)
		case isLost(newest.restores, state.siteIndexes[name]):
			limits := state.followerSites[index].Prefixes
			common := system.NewPrefixSet(*prefixes).Intersect(system.NewPrefixSet(limits))
			if len(limits) > 0 && len(common.Prefixes) > 0 { // An empty list would mean every key.
				*prefixes = common.Prefixes
			}
		}
	}
	return prefixes
}

// widensScope reports whether p lets the followers of site store a key outside its prefixes.
func (p *Plan) widensScope(site system.Site) bool {
	planned, isRestored := p.Scopes[site.Name]
	isRetired := slices.ContainsFunc(p.RetiredSites, func(other system.Site) bool { return other.Name == site.Name })
	if !isRestored || isRetired || len(site.Prefixes) == 0 {
		return false
	}
	return len(planned) == 0 || !system.NewScope(site.Name, site.Prefixes).Covers(system.NewScope(site.Name, planned))
}

// chooseAccess sets the voters, revocations and tokens from the state of the backup and LaterState.
func (p *Plan) chooseAccess(saved *AccessState, options Options) error {
	p.Voters, p.RevokedBefore, p.TrustsBackup = saved.voters, saved.revokedBefore, options.TrustBackup
	for _, later := range p.listLaterStates() {
		for _, site := range later.retiredSites {
			if !slices.ContainsFunc(p.RetiredSites, func(other system.Site) bool { return other.Name == site.Name }) {
				p.RetiredSites = append(p.RetiredSites, site)
			}
		}
		for _, key := range later.voterKeys {
			isSame := func(other system.VoterKey) bool { return other.PublicKey == key.PublicKey }
			if !slices.ContainsFunc(saved.voterKeys, isSame) && !slices.ContainsFunc(p.LaterVoterKeys, isSame) {
				key.IsRevoked = false
				p.LaterVoterKeys = append(p.LaterVoterKeys, key)
			}
		}
		for name, issuedBefore := range later.revokedBefore {
			p.RevokedBefore.AddRevocation(name, issuedBefore)
		}
	}
	p.chooseScopes(saved)
	p.RemovedAddresses = map[string][]string{}
	for _, state := range slices.Backward(append(p.listLaterStates(), saved)) { // The newest state comes last.
		for name, addresses := range state.formerAddresses {
			p.RemovedAddresses[name] = append(p.RemovedAddresses[name], addresses...)
		}
	}
	if p.LaterState != nil {
		p.Voters = p.LaterState.voters
	} else if p.RevokesAll() {
		p.RevokedBefore.AddRevocation(system.AllNodes, p.CreatedAt)
	}
	newest := cmp.Or(p.LaterState, saved)
	if len(options.Voters) == 0 && len(newest.addedLearners) > 0 {
		// Each voter of a plan counts toward its majority, and the host of an added learner may never have run.
		p.dropVoters(slices.DeleteFunc(slices.Clone(p.Voters), func(voter system.Site) bool {
			return slices.Contains(newest.addedLearners, voter.Name)
		}))
	} else if len(options.Voters) > 0 {
		p.dropVoters(options.Voters)
		if !slices.ContainsFunc(p.Voters, newest.acceptsVoter) {
			return fmt.Errorf("every voter of --voters was removed from the cluster, so the sites would refuse them; "+
				"include a voter that %s lists, at any address", newest.Source)
		}
	}
	return p.chooseTokens(saved, options)
}

// dropVoters replaces the voters by kept, and revokes the others as `epilog member remove` does.
func (p *Plan) dropVoters(kept []system.Site) {
	for _, voter := range p.Voters {
		isKept := system.VoterSet{Voters: kept}.Contains(voter.Name)
		if !isKept || !slices.Contains(listAddresses(kept), voter.Address) {
			p.DroppedVoters = append(p.DroppedVoters, voter)
		}
		if !isKept {
			p.RevokedBefore[voter.Name] = system.ComputeRemovalTime(p.RevokedBefore[voter.Name], p.CreatedAt)
		}
	}
	p.Voters = kept
}

func (p *Plan) chooseTokens(savedState *AccessState, options Options) error {
	saved := savedState.tokens
	for _, name := range slices.Concat(options.RevokedTokens, options.KeptTokens) {
		if !slices.ContainsFunc(saved, func(token system.Token) bool { return token.Name == name }) {
			return fmt.Errorf("the backup has no token %q", name)
		}
	}
	secretHash, isSecretKnown := system.HashSecret(options.AdminSecret), false
	hasSecret := func(token system.Token) bool { return token.SecretHash == secretHash }
	for _, token := range saved {
		isSecretKnown = isSecretKnown || hasSecret(token)
		var secrets []system.Token
		switch {
		case slices.Contains(options.RevokedTokens, token.Name):
		case slices.Contains(options.KeptTokens, token.Name):
			secrets, p.KeptTokens = []system.Token{token}, append(p.KeptTokens, token.Name)
		case p.LaterState != nil:
			secrets = p.listLaterSecrets(token, savedState)
		case p.TrustsBackup || hasSecret(token):
			secrets = []system.Token{token}
		}
		if len(secrets) == 0 {
			p.RevokedTokens = append(p.RevokedTokens, token.Name)
		}
		for _, secret := range secrets {
			isSame := func(other system.Token) bool { return other.SecretHash == secret.SecretHash }
			if slices.ContainsFunc(p.Tokens, isSame) {
				continue
			}
			p.Tokens, isSecretKnown = append(p.Tokens, secret), isSecretKnown || hasSecret(secret)
			if !slices.ContainsFunc(saved, isSame) && !slices.Contains(p.RotatedTokens, token.Name) {
				p.RotatedTokens = append(p.RotatedTokens, token.Name)
			}
		}
	}
	if options.AdminSecret != "" && !isSecretKnown {
		name := fmt.Sprint("restore-", p.History)
		p.Tokens = append(p.Tokens, system.Token{
			Name: name, SecretHash: secretHash, Admin: true, CreatedAt: p.CreatedAt,
		})
		p.KeptTokens = append(p.KeptTokens, name)
	}
	slices.SortFunc(p.Tokens, func(a, b system.Token) int { return cmp.Compare(a.Name, b.Name) })
	slices.Sort(p.RevokedTokens)
	slices.Sort(p.RotatedTokens)
	if !slices.ContainsFunc(p.Tokens, system.Token.IsPermanentAdmin) {
		return ErrNoAdministrator
	}
	return nil
}

// checkRevocations fails if the state that a voter is about to lose has revoked
// something that p accepts. That state may be newer than the one that p is based on.
func (p *Plan) checkRevocations(existing *AccessState) error {
	planned := &AccessState{Header: p.Backup.Header, tokens: p.Tokens, voters: p.Voters}
	// A lost state has a lower index than LaterState, and lacks the secrets of later rotations.
	isLostState := isLost(p.LaterRestores, existing.Index)
	if p.LaterState != nil && !isLostState {
		planned.Index = p.LaterState.Index + 1
	}
	if isLater := existing.checkFollows(planned) == nil; p.TrustsBackup || !isLater {
		return nil
	}
	// A state that has lost the backup lacks the secrets of the rotations before it.
	hasLostBackup := existing.hasLost(&AccessState{Header: p.Backup.Header})
	var revoked []string
	for _, token := range p.Tokens {
		held := existing.listSecrets(token)
		isOlder := len(held) > 0 && !slices.ContainsFunc(held, func(other system.Token) bool {
			return other.CreatedAt.After(token.CreatedAt)
		})
		isAccepted := existing.acceptsToken(token) || isLostState && len(held) > 0 || hasLostBackup && isOlder
		if !isAccepted && !slices.Contains(p.KeptTokens, token.Name) {
			revoked = append(revoked, "token "+token.Name)
		}
	}
	for _, site := range existing.retiredSites {
		isRetired := slices.ContainsFunc(p.RetiredSites, func(other system.Site) bool {
			return other.Name == site.Name
		})
		if !isRetired && !p.RevokesAll() {
			revoked = append(revoked, "site "+site.Name)
		}
	}
	for _, site := range existing.followerSites {
		// The prefixes of a lost state may precede those of LaterState, and chooseScopes would not take them.
		// Those that were written before the backup are no later decision either.
		isOutdated := isLostState || hasLostBackup && existing.siteIndexes[site.Name] <= p.Backup.Index
		if !isOutdated && !p.RevokesAll() && p.widensScope(site) {
			revoked = append(revoked, "prefixes of site "+site.Name)
		}
	}
	for name, issuedBefore := range existing.revokedBefore {
		if !p.RevokedBefore.IsRevoked(name, issuedBefore.Add(-1)) {
			revoked = append(revoked, "certificates of "+name)
		}
	}
	if len(revoked) == 0 {
		return nil
	}
	slices.Sort(revoked)
	return fmt.Errorf("%s has revoked what the plan accepts (%s); create a new plan for all voters with "+
		"--later-state %[1]s",
		existing.Source, strings.Join(revoked, ", "))
}
