package system

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// Tokens holds one record for each secret, by SecretHash. Revoking a token deletes its records.
// An expired one stays, so that it is listed and can be rotated. A record's rights never change.
const Tokens Table[Token] = "token/"

// TokenNames makes two concurrent creations of one name conflict, although their secrets have different records:
// each puts the record of that name's hash. Only the ModIndex of a record matters, so none is ever deleted.
const TokenNames Table[bool] = "token-name/"

// TokenRecords covers TokenNames and Tokens, which are adjacent.
var TokenRecords = kv.Range{Start: TokenNames.Range().Start, End: Tokens.Range().End}

// BuildTokenNameOp returns the put of the TokenNames record for name. The hash has 16 bits, which bounds that table.
func BuildTokenNameOp(name string) kv.Op { return TokenNames.Put(HashSecret(name)[:4], true) }

// Token is a client's rights. Only the hash of its secret is replicated.
type Token struct {
	// Name is recorded as the author of the token's transactions.
	Name       string `json:"name"`
	SecretHash string `json:"secret_hash"`
	// Admin allows everything, including changes to kv.System and overrides.
	Admin         bool     `json:"admin,omitempty"`
	ReadPrefixes  []string `json:"read_prefixes,omitempty"`
	WritePrefixes []string `json:"write_prefixes,omitempty"`
	// OwnedPrefixes are written like WritePrefixes. The holder also manages the guards, freezes and marks at or
	// below them, but cannot override any.
	OwnedPrefixes []string `json:"owned_prefixes,omitempty"`
	// WritesOnlyInScope is set only in a scoped follower's copy, if that has every prefix that the token may write.
	// Otherwise, as in a copy from 40c47cac, the follower lets the leader decide on a write outside its scope.
	WritesOnlyInScope bool `json:"writes_only_in_scope,omitempty"`
	// Backup allows a backup, which holds every key and record. It adds nothing to a Grant.
	Backup bool `json:"backup,omitempty"`
	// Join names the site as a server of which the holder may follow. Such a token has no other right, so the
	// prefixes that narrow its scope are in JoinPrefixes, from which no Grant derives.
	Join         string   `json:"join,omitempty"`
	JoinPrefixes []string `json:"join_prefixes,omitempty"`
	// Site, if set, selects the state that the holder's reads see unless they name another. It restricts nothing.
	Site string `json:"site,omitempty"`
	// WriteRate limits changed keys per second. 0 selects the default share.
	WriteRate int       `json:"write_rate,omitempty"`
	CreatedAt time.Time `json:"created_at,omitzero"`
	// ExpiresAt, unless zero, is when the secret stops being valid.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// Lifetime is nil unless the grace period of a lost rotation has changed ExpiresAt. It is then what
	// SetLifetime was given, which the next rotation keeps.
	Lifetime *time.Duration `json:"lifetime_ns,omitempty"`
	// IsPrevious is set once a rotation has given Name a newer secret.
	IsPrevious bool `json:"previous,omitempty"`
}

// SetLifetime makes t a secret that is created at now. With a lifetime of 0 it does not expire.
func (t *Token) SetLifetime(now time.Time, lifetime time.Duration) {
	t.CreatedAt, t.ExpiresAt, t.Lifetime = now.UTC().Truncate(time.Millisecond), time.Time{}, nil
	if lifetime != 0 {
		t.ExpiresAt = t.CreatedAt.Add(lifetime)
	}
}

// GetLifetime returns what SetLifetime was given.
func (t *Token) GetLifetime() time.Duration {
	if t.Lifetime != nil {
		return *t.Lifetime
	} else if t.ExpiresAt.IsZero() {
		return 0
	}
	return t.ExpiresAt.Sub(t.CreatedAt)
}

// CheckExpiry returns an Unauthenticated error if the secret has expired at now.
func (t *Token) CheckExpiry(now time.Time) error {
	if t.ExpiresAt.IsZero() || now.Before(t.ExpiresAt) {
		return nil
	}
	return errcode.New(errcode.Unauthenticated, "this secret of token %q expired at %s", t.Name,
		t.ExpiresAt.Format(time.RFC3339))
}

// CheckClient refuses a join token, which is no client's.
func (t *Token) CheckClient() error {
	if t.Join == "" {
		return nil
	}
	return errcode.New(errcode.Forbidden, "token %q is a join token, which only `epilog follower` can use", t.Name)
}

// IsPermanentAdmin reports whether t keeps the cluster manageable. One token always must.
func (t Token) IsPermanentAdmin() bool { return t.Admin && t.ExpiresAt.IsZero() }

// GenerateSecret returns a new token secret with 128 random bits, too many to
// recover from its hash.
func GenerateSecret() string { return "epilog_" + rand.Text() }

// HashSecret returns the SecretHash of secret.
func HashSecret(secret string) string {
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// Authenticate returns the token of secret, or an Unauthenticated error. The caller checks its expiry.
func Authenticate(state kv.Reader, secret string) (Token, error) {
	token, found, err := Tokens.Get(state, HashSecret(secret))
	if err == nil && !found {
		err = errcode.New(errcode.Unauthenticated, "token is missing, unknown or revoked")
	}
	return token, err
}

// Grant is the user keys that a token may access in one way. Its ranges are disjoint prefixes, in order.
type Grant []kv.Range

// ReadGrant returns the keys that t may read, which include those it may write.
func (t *Token) ReadGrant() Grant {
	return t.buildGrant(slices.Concat(t.ReadPrefixes, t.WritePrefixes, t.OwnedPrefixes))
}

// WriteGrant returns the keys that t may write.
func (t *Token) WriteGrant() Grant {
	return t.buildGrant(slices.Concat(t.WritePrefixes, t.OwnedPrefixes))
}

// OwnerGrant returns the keys whose guards, freezes and marks t may change.
func (t *Token) OwnerGrant() Grant { return t.buildGrant(t.OwnedPrefixes) }

func (t *Token) buildGrant(prefixes []string) Grant {
	if t.Admin {
		return Grant{{}}
	}
	var grant Grant
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		if !grant.AllowsKey([]byte(prefix)) {
			grant = append(grant, kv.PrefixRange([]byte(prefix)))
		}
	}
	return grant
}

// findRange returns the first range of g that ends after key, or nil.
func (g Grant) findRange(key []byte) *kv.Range {
	if index := sort.Search(len(g), func(i int) bool { return g[i].EndsAfter(key) }); index < len(g) {
		return &g[index]
	}
	return nil
}

// AllowsKey reports whether g includes key.
func (g Grant) AllowsKey(key []byte) bool {
	granted := g.findRange(key)
	return granted != nil && granted.Contains(key)
}

// AllowsRange reports whether one prefix of g includes all of keys.
func (g Grant) AllowsRange(keys kv.Range) bool {
	granted := g.findRange(keys.Start)
	return granted != nil && granted.Covers(keys)
}
