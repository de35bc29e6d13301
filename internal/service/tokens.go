package service

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

var secretHashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// ListTokens returns the tokens by name, expired ones included, to an administrator.
func (r *Read) ListTokens() ([]apitypes.Token, error) {
	if err := r.caller.CheckAdmin(); err != nil {
		return nil, err
	}
	records, err := listRecords(r, system.Tokens)
	slices.SortFunc(records, compareSecrets)
	tokens, now := make([]apitypes.Token, 0, len(records)), r.view.GetTime().GetWallTime()
	for _, record := range records {
		last := len(tokens) - 1
		if last < 0 || tokens[last].Name != record.Name {
			tokens = append(tokens, apitypes.Token{
				Name: record.Name, Admin: record.Admin, WriteRate: record.WriteRate, Site: record.Site,
				ReadPrefixes: slices.Concat(record.ReadPrefixes, record.JoinPrefixes), Join: record.Join,
				WritePrefixes: record.WritePrefixes, OwnedPrefixes: record.OwnedPrefixes, Backup: record.Backup,
				CreatedAt: record.CreatedAt, ExpiresAt: record.ExpiresAt,
			})
		} else if record.CheckExpiry(now) == nil && record.ExpiresAt.After(tokens[last].PreviousExpiresAt) {
			tokens[last].PreviousExpiresAt = record.ExpiresAt
		}
	}
	return tokens, err
}

// compareSecrets orders records by name, and puts the current secret of a name first.
func compareSecrets(a, b system.Token) int {
	switch {
	case a.Name != b.Name || a.IsPrevious == b.IsPrevious:
		return cmp.Compare(a.Name, b.Name)
	case b.IsPrevious:
		return -1
	default:
		return 1
	}
}

// findSecrets returns the records of the token called name, its current secret first, and all others.
//
// The write of the plan that reads state then depends only on those secrets, all of which a rotation rewrites, and on
// one permanent administrator among the others. Unrelated tokens that are created meanwhile cannot prevent it.
func (s *Service) findSecrets(state kv.Reader, name string) (secrets, others []system.Token, err error) {
	view := s.store.Acquire() // It is no older than state.
	defer view.Release()
	records, err := system.Tokens.List(view)
	err = cmp.Or(checkIntact(view), err)
	slices.SortFunc(records, compareSecrets)
	for _, record := range records {
		if record.Name == name {
			secrets = append(secrets, record)
			dependOnRecords(state, system.Tokens.Key(record.SecretHash))
		} else {
			others = append(others, record)
		}
	}
	if index := slices.IndexFunc(others, system.Token.IsPermanentAdmin); index >= 0 {
		dependOnRecords(state, system.Tokens.Key(others[index].SecretHash))
	}
	if err == nil && len(secrets) == 0 {
		err = errcode.New(errcode.NotFound, "token %.160q does not exist", name)
	}
	return secrets, others, err
}

// chooseSecret generates a secret, unless the client has sent the hash of its own.
func chooseSecret(sentHash string) (secret, secretHash string) {
	if sentHash != "" {
		return "", sentHash
	}
	secret = system.GenerateSecret()
	return secret, system.HashSecret(secret)
}

// CreateToken creates a token with a unique name.
func (s *Service) CreateToken(
	ctx context.Context, caller *Caller, request apitypes.TokenRequest,
) (created apitypes.CreatedToken, err error) {
	created.Name = request.Name
	created.Secret, request.SecretHash = chooseSecret(request.SecretHash)
	ctx = WithArguments(ctx, request.SecretHash) // An attempt with another generated secret is another change.
	token := system.Token{
		Name: request.Name, SecretHash: request.SecretHash, Admin: request.Admin, WriteRate: request.WriteRate,
		ReadPrefixes: request.ReadPrefixes, WritePrefixes: request.WritePrefixes, Site: request.Site,
		OwnedPrefixes: request.OwnedPrefixes, Backup: request.Backup,
	}
	if request.Join != "" {
		token.Join, token.JoinPrefixes, token.ReadPrefixes = request.Join, request.ReadPrefixes, nil
	}
	lifetime, err := parseLifetime("expires_in", request.ExpiresIn, 0)
	if err != nil {
		return created, err
	}
	if !request.ExpiresAt.IsZero() {
		return created, errcode.New(errcode.InvalidRequest, "expires_at is set by the server; send expires_in")
	}
	if err := validateToken(&token); err != nil {
		return created, err
	}
	now, err := s.fetchClusterTime(ctx, caller) // It refuses anyone but an administrator.
	if err == nil && (token.Backup || len(token.OwnedPrefixes) > 0) {
		err = s.requireFormat3("a token with backup or owned_prefixes")
	}
	if err != nil {
		return created, err
	}
	token.SetLifetime(now, lifetime)
	created.Index, err = s.commitPlan(ctx, caller, system.TokenRecords, "create token "+token.Name,
		func(state kv.Reader) ([]kv.Op, error) { return s.planTokenCreation(state, &token) }, system.Sites.Range())
	return created, err
}

// planTokenCreation conflicts only with the creation of a token with the same secret or system.TokenNames record,
// and with a change of the site that the token names.
// If it depended on the whole table, a distant node would lose every attempt while nearer ones create tokens.
func (s *Service) planTokenCreation(state kv.Reader, token *system.Token) ([]kv.Op, error) {
	view := s.store.Acquire() // It is no older than state, and its reads are no conditions of the write.
	defer view.Release()
	tokens, err := system.Tokens.List(view)
	for _, existing := range tokens {
		if isSameToken(&existing, token) {
			return nil, nil // An earlier attempt committed.
		} else if existing.Name == token.Name || existing.SecretHash == token.SecretHash {
			return nil, errcode.New(errcode.InvalidRequest, "token %s already exists", existing.Name)
		}
	}
	err = cmp.Or(checkIntact(view), err)
	ops := []kv.Op{system.Tokens.Put(token.SecretHash, *token), system.BuildTokenNameOp(token.Name)}
	if err == nil && token.Join != "" {
		ops, err = append(ops, system.JoinedSites.Put(token.Join, token.Join)), s.checkJoinToken(state, token)
	}
	if err == nil && token.Site != "" {
		ops, err = append(ops, system.TokenSites.Put(token.Site, true)), s.checkTokenSite(state, token)
	}
	return ops, err
}

// fetchClusterTime returns the time from which a lifetime counts: the one by which the voters end it. Only they
// need a correct clock, so the local one does not count.
func (s *Service) fetchClusterTime(ctx context.Context, caller *Caller) (time.Time, error) {
	if err := cmp.Or(caller.CheckAdmin(), s.node.CheckReady()); err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultReadTimeout)
	defer cancel()
	now, err := s.leader.FetchTime(ctx)
	return now.UTC(), err
}

func isSameToken(a, b *system.Token) bool {
	return a.Name == b.Name && a.SecretHash == b.SecretHash && a.Admin == b.Admin && a.WriteRate == b.WriteRate &&
		a.GetLifetime() == b.GetLifetime() && a.Join == b.Join && slices.Equal(a.JoinPrefixes, b.JoinPrefixes) &&
		a.Site == b.Site && slices.Equal(a.ReadPrefixes, b.ReadPrefixes) &&
		slices.Equal(a.WritePrefixes, b.WritePrefixes) && slices.Equal(a.OwnedPrefixes, b.OwnedPrefixes) &&
		a.Backup == b.Backup
}

func validateToken(token *system.Token) error {
	switch {
	case !secretHashPattern.MatchString(token.SecretHash) || token.SecretHash == system.HashSecret(""):
		return errcode.New(errcode.InvalidRequest,
			"secret_hash must be the SHA-256 of a non-empty secret, in lowercase hexadecimal")
	case token.WriteRate < 0:
		return errcode.New(errcode.InvalidRequest, "write_rate is %d, expected 0 or more", token.WriteRate)
	case token.Join != "" && (len(token.WriteGrant()) > 0 || token.Backup || token.WriteRate > 0):
		return errcode.New(errcode.InvalidRequest,
			"a join token cannot have admin, backup, write_prefixes, owned_prefixes or write_rate")
	case token.Join == "" && !token.Backup && len(token.ReadGrant()) == 0:
		return errcode.New(errcode.InvalidRequest,
			"a token needs admin, backup, join, read_prefixes, write_prefixes or owned_prefixes")
	}
	return validateName(token.Name)
}

// checkAdministrator refuses a change of the token called name after which only remaining exist,
// if nobody could manage the cluster once they have expired.
func checkAdministrator(name string, remaining []system.Token) error {
	if slices.ContainsFunc(remaining, system.Token.IsPermanentAdmin) {
		return nil
	}
	return errcode.New(errcode.InvalidRequest,
		"token %s is the last administrator's token that does not expire; create another first", name)
}

// RevokeToken deletes every secret of the token called name, unless no administrator would remain.
func (s *Service) RevokeToken(ctx context.Context, caller *Caller, name string) (uint64, error) {
	return updateTable(ctx, s, caller, system.Tokens, "revoke token "+name, func(state kv.Reader) ([]kv.Op, error) {
		secrets, others, err := s.findSecrets(state, name)
		return buildGraceOps(secrets, time.Time{}, 0), cmp.Or(err, checkAdministrator(name, others))
	})
}

// FindNextTokenExpiry returns when the next token expires, if one will. A secret that a rotation has
// replaced counts only while a renderer of this node uses it.
func (s *Service) FindNextTokenExpiry() (next time.Time, found bool) {
	view := s.store.Acquire()
	defer view.Release()
	tokens, _ := system.Tokens.List(view) // A damaged state has an alarm of its own.
	expiries := s.renderers.listSecretExpiries()
	for _, token := range tokens {
		if !token.IsPrevious {
			expiries = append(expiries, token.ExpiresAt)
		}
	}
	if expiries = slices.DeleteFunc(expiries, time.Now().After); len(expiries) == 0 {
		return time.Time{}, false
	}
	return slices.MinFunc(expiries, time.Time.Compare), true
}
