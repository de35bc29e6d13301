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

// ListTokens returns the valid tokens by name, to an administrator.
func (r *Read) ListTokens() ([]apitypes.Token, error) {
	if err := r.caller.CheckAdmin(); err != nil {
		return nil, err
	}
	records, err := listRecords(r, system.Tokens)
	tokens := make([]apitypes.Token, len(records))
	for i, record := range records {
		tokens[i] = apitypes.Token{
			Name: record.Name, Admin: record.Admin, ReadPrefixes: record.ReadPrefixes,
			WritePrefixes: record.WritePrefixes,
			WriteRate:     record.WriteRate, CreatedAt: record.CreatedAt,
		}
	}
	slices.SortFunc(tokens, func(a, b apitypes.Token) int { return cmp.Compare(a.Name, b.Name) })
	return tokens, err
}

// CreateToken creates a token with a unique name.
func (s *Service) CreateToken(
	ctx context.Context, caller *Caller, request apitypes.TokenRequest,
) (created apitypes.CreatedToken, err error) {
	created.Name = request.Name
	if request.SecretHash == "" {
		created.Secret = system.GenerateSecret()
		request.SecretHash = system.HashSecret(created.Secret)
	}
	token := system.Token{
		Name: request.Name, SecretHash: request.SecretHash, Admin: request.Admin, WriteRate: request.WriteRate,
		ReadPrefixes: request.ReadPrefixes, WritePrefixes: request.WritePrefixes,
		CreatedAt: time.Now().UTC().Truncate(time.Second),
	}
	if err := validateToken(&token); err != nil {
		return created, err
	}
	created.Index, err = updateTable(ctx, s, caller, system.Tokens, "create token "+token.Name,
		func(state kv.Reader) ([]kv.Op, error) {
			tokens, err := system.Tokens.List(state)
			for _, existing := range tokens {
				if isSameToken(&existing, &token) {
					return nil, nil // An earlier attempt committed.
				} else if existing.Name == token.Name || existing.SecretHash == token.SecretHash {
					return nil, errcode.New(errcode.InvalidRequest, "token %s already exists", existing.Name)
				}
			}
			return []kv.Op{system.Tokens.Put(token.SecretHash, token)}, err
		})
	return created, err
}

func isSameToken(a, b *system.Token) bool {
	return a.Name == b.Name && a.SecretHash == b.SecretHash && a.Admin == b.Admin && a.WriteRate == b.WriteRate &&
		slices.Equal(a.ReadPrefixes, b.ReadPrefixes) && slices.Equal(a.WritePrefixes, b.WritePrefixes)
}

func validateToken(token *system.Token) error {
	switch {
	case !secretHashPattern.MatchString(token.SecretHash) || token.SecretHash == system.HashSecret(""):
		return errcode.New(errcode.InvalidRequest,
			"secret_hash must be the SHA-256 of a non-empty secret, in lowercase hexadecimal")
	case token.WriteRate < 0:
		return errcode.New(errcode.InvalidRequest, "write_rate is %d, expected 0 or more", token.WriteRate)
	case !token.Admin && len(token.ReadPrefixes)+len(token.WritePrefixes) == 0:
		return errcode.New(errcode.InvalidRequest, "a token needs admin, read_prefixes or write_prefixes")
	}
	return validateName(token.Name)
}

// RevokeToken deletes the token called name, unless no administrator would remain.
func (s *Service) RevokeToken(ctx context.Context, caller *Caller, name string) (uint64, error) {
	return updateTable(ctx, s, caller, system.Tokens, "revoke token "+name, func(state kv.Reader) ([]kv.Op, error) {
		tokens, err := system.Tokens.List(state)
		position := slices.IndexFunc(tokens, func(token system.Token) bool { return token.Name == name })
		switch {
		case err != nil:
			return nil, err
		case position < 0:
			return nil, errcode.New(errcode.NotFound, "token %.160q does not exist", name)
		case !slices.ContainsFunc(tokens, func(token system.Token) bool { return token.Admin && token.Name != name }):
			return nil, errcode.New(errcode.InvalidRequest,
				"token %s is the last administrator's token; create another first", name)
		}
		return []kv.Op{system.Tokens.Delete(tokens[position].SecretHash)}, nil
	})
}
