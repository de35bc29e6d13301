package system

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// RevocationReceipts holds the newest maxReceiptCount records, by index.
const RevocationReceipts Table[RevocationReceipt] = "revocation-receipt/"

const (
	maxReceiptCount = 1024
	// MaxReceiptCredentialCount keeps a receipt far below the size of a block.
	MaxReceiptCredentialCount = 2000
)

// NoKeyPrefix is the prefix of a site of followers that may store none of its former keys. An entry without a prefix
// would mean every key.
const NoKeyPrefix = "(none: a lost change was repeated)"

// RevocationReceipt is a leader's signed statement of what one transaction has revoked. If a vouch or a
// restore loses that transaction, any node that holds the receipt can have the new leader repeat it.
type RevocationReceipt struct {
	Index       uint64              `json:"index"`
	Credentials []RevokedCredential `json:"credentials"`
	// Signature signs ComputeHash.
	Signature []byte `json:"signature,omitempty"`
	// Certificate is that of the signer. A node adds it when it saves r, since the next state may not name that key.
	Certificate []byte `json:"certificate,omitempty"`
}

// RevokedCredential is one secret of a token if SecretHash is set, the keys that a site of followers may no longer
// store if Prefixes is set, and otherwise certificates of a node.
type RevokedCredential struct {
	Name string `json:"name"`
	// CreatedAt tells the revoked token from a later one with the same secret.
	SecretHash string    `json:"secret_hash,omitempty"`
	CreatedAt  time.Time `json:"created_at,omitzero"`
	// ExpiresAt is the end of a rotation's grace period, or zero if the secret was deleted.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
	// IssuedBefore is as in Revocation. IsRetired is set for a retired site.
	IssuedBefore time.Time `json:"issued_before,omitzero"`
	IsRetired    bool      `json:"retired,omitempty"`
	// FormerAddress is as in Revocation. It is set only for a voter whose addition was lost.
	FormerAddress string `json:"former_address,omitempty"`
	// Prefixes is what the site may still store, and ReplacedIndex the ModIndex of its previous entry. Unlike a secret,
	// a prefix can be granted again, so an entry whose prefixes were stated after that one stays as it is.
	Prefixes      []string `json:"prefixes,omitempty"`
	ReplacedIndex uint64   `json:"replaced_index,omitempty"`
}

// ComputeHash returns the digest of Index and Credentials. No block has the same prefix.
func (r RevocationReceipt) ComputeHash() [sha256.Size]byte {
	r.Signature, r.Certificate = nil, nil
	content, _ := json.Marshal(r) // Its times come from JSON records.
	return sha256.Sum256(append([]byte("epilog revocation receipt\n"), content...))
}

// BuildOps returns the operations that add r to state, and delete the record that it displaces.
func (r RevocationReceipt) BuildOps(state kv.Reader) []kv.Op {
	return RevocationReceipts.putBounded(state, fmt.Sprintf("%020d", r.Index), r, maxReceiptCount)
}

// ListLost returns the credentials of r that state accepts, except those that a later restore has kept on purpose.
func (r RevocationReceipt) ListLost(state kv.Reader) (lost []RevokedCredential, err error) {
	restores, err := Restores.List(state)
	for _, revoked := range r.Credentials {
		isKept := slices.ContainsFunc(restores, func(restore Restore) bool {
			isTokenKept := revoked.SecretHash != "" && slices.Contains(restore.KeptTokens, revoked.Name)
			// The plan has taken the prefixes from a later state, under the index of the backup's entry.
			isScopeKept := len(revoked.Prefixes) > 0 && restore.DiscardedIndex >= r.Index
			return restore.FirstIndex > r.Index && (restore.TrustsBackup || isTokenKept || isScopeKept)
		})
		_, isNeeded, opErr := revoked.BuildOp(state)
		if err = cmp.Or(err, opErr); isNeeded && !isKept {
			lost = append(lost, revoked)
		}
	}
	return lost, err
}

// OmitSuperseded returns receipts without those whose only effect is to state prefixes that a later one states again.
// Repeating a mistake without its correction could leave a site without any key.
func OmitSuperseded(receipts []RevocationReceipt) []RevocationReceipt {
	lastIndexes := map[string]uint64{}
	for _, receipt := range receipts {
		for _, revoked := range receipt.Credentials {
			if len(revoked.Prefixes) > 0 {
				lastIndexes[revoked.Name] = max(lastIndexes[revoked.Name], receipt.Index)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(receipts), func(receipt RevocationReceipt) bool {
		return !slices.ContainsFunc(receipt.Credentials, func(revoked RevokedCredential) bool {
			return len(revoked.Prefixes) == 0 || lastIndexes[revoked.Name] == receipt.Index
		})
	})
}

// BuildOp returns the operation that revokes c in state, unless state already refuses it.
func (c RevokedCredential) BuildOp(state kv.Reader) (op kv.Op, isNeeded bool, err error) {
	if c.SecretHash != "" {
		token, found, err := Tokens.Get(state, c.SecretHash)
		isNeeded = found && token.CreatedAt.Equal(c.CreatedAt)
		if c.ExpiresAt.IsZero() {
			return Tokens.Delete(c.SecretHash), isNeeded, err
		}
		isNeeded = isNeeded && (token.ExpiresAt.IsZero() || token.ExpiresAt.After(c.ExpiresAt))
		token.Lifetime = new(token.GetLifetime())
		token.ExpiresAt = c.ExpiresAt
		return Tokens.Put(c.SecretHash, token), isNeeded, err
	}
	if len(c.Prefixes) > 0 {
		return c.buildScopeOp(state)
	}
	if c.FormerAddress != "" {
		if voterSet, _, err := VoterSets.Get(state, ""); err != nil || voterSet.Contains(c.Name) {
			return op, false, err // It was added again.
		}
	}
	site, isSite, siteErr := Sites.Get(state, c.Name)
	revocation, _, revocationErr := Revocations.Get(state, c.Name)
	all, _, allErr := Revocations.Get(state, AllNodes)
	revokedBefore := slices.MaxFunc(
		[]time.Time{site.RevokedBefore, revocation.IssuedBefore, all.IssuedBefore}, time.Time.Compare)
	isNeeded = !site.Retired && (c.IsRetired || c.IssuedBefore.After(revokedBefore))
	switch {
	case c.IsRetired:
		site.Name, site.Retired = c.Name, true
		op = Sites.Put(c.Name, site)
	case isSite:
		site.RevokedBefore = c.IssuedBefore
		op = Sites.Put(c.Name, site)
	default:
		op = revocation.Extend(Site{Name: c.Name, Address: c.FormerAddress}, c.IssuedBefore)
	}
	return op, isNeeded, errors.Join(siteErr, revocationErr, allErr)
}

func (c RevokedCredential) buildScopeOp(state kv.Reader) (op kv.Op, isNeeded bool, err error) {
	item, found := state.GetItem(kv.System, Sites.Key(c.Name))
	if !found || getPrefixIndex(state, c.Name, item) > c.ReplacedIndex {
		return op, false, nil
	}
	site, err := Sites.Decode(item)
	// A receipt only takes rights away: its prefixes may be a mistake whose correction is lost too.
	present := NewPrefixSet(site.Prefixes)
	site.Prefixes = present.Intersect(NewPrefixSet(c.Prefixes)).Prefixes
	if len(site.Prefixes) == 0 {
		site.Prefixes = []string{NoKeyPrefix}
	}
	isWider := !slices.Equal(site.Prefixes, present.Prefixes)
	return Sites.Put(c.Name, site), site.IsFollower && !site.Retired && isWider, err
}

// CheckAdministrator fails if revoking c would leave state without a permanent administrator's token.
func (c RevokedCredential) CheckAdministrator(state kv.Reader) error {
	if token, _, err := Tokens.Get(state, c.SecretHash); err != nil || !token.IsPermanentAdmin() {
		return err
	}
	tokens, err := Tokens.List(state)
	if err == nil && !slices.ContainsFunc(tokens, func(other Token) bool {
		return other.IsPermanentAdmin() && other.SecretHash != c.SecretHash
	}) {
		err = fmt.Errorf("%v is the last administrator's token that does not expire; create another", c)
	}
	return err
}

// String names c for an operator.
func (c RevokedCredential) String() string {
	switch {
	case c.SecretHash != "":
		return "token " + c.Name
	case len(c.Prefixes) > 0:
		return "prefixes of site " + c.Name
	case c.IsRetired:
		return "site " + c.Name
	default:
		return "the certificates of " + c.Name
	}
}
