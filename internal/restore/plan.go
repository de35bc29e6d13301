// Package restore starts a new history from a backup. CreatePlan makes every
// choice once; Apply then gives each voter the same state from that plan.
package restore

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/backup"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/system"
)

// planLifetime covers a slow recovery, and keeps a plan from being reused in the
// next one, where its history would no longer be the highest.
const planLifetime = 24 * time.Hour

// Plan describes the start of a new history. It holds no secret.
type Plan struct {
	CreatedAt  time.Time      `json:"created_at"`
	Backup     backup.Summary `json:"backup"`
	History    uint64         `json:"history"`
	FirstIndex uint64         `json:"first_index"`
	Voters     []system.Site  `json:"voters"`
	// Tokens replace those of the backup.
	Tokens []system.Token `json:"tokens"`
	// RevokedBefore holds, by node, the time before which the backup revokes certificates.
	RevokedBefore map[string]time.Time `json:"revoked_before,omitempty"`
	// ID is a prefix of the hash of the other fields.
	ID string `json:"id"`
}

// Options are the operator's choices for CreatePlan. All are optional.
type Options struct {
	// Voters replace those of the backup.
	Voters []system.Site
	// RevokedTokens names tokens of the backup to leave out.
	RevokedTokens []string
	// AdminSecret is the secret of an administrator's token to add.
	AdminSecret string
	// AfterIndex is an index that the new history must start beyond.
	AfterIndex uint64
}

// CreatePlan verifies the backup in input and plans its restore at the time now.
func CreatePlan(input io.Reader, options Options, now time.Time) (plan *Plan, err error) {
	plan = &Plan{CreatedAt: now.UTC(), RevokedBefore: map[string]time.Time{}}
	if plan.Backup, err = backup.Read(input, plan.collectRecord); err != nil {
		return nil, err
	}
	if plan.History, err = chooseHistory(plan.Backup.Header, options.AfterIndex, plan.CreatedAt); err != nil {
		return nil, err
	}
	plan.FirstIndex = plan.History * indexesPerHistory
	if len(options.Voters) > 0 {
		plan.Voters = options.Voters
	}
	if err := plan.changeTokens(options); err != nil {
		return nil, err
	}
	plan.ID = plan.computeID()
	return plan, nil
}

func (p *Plan) collectRecord(space kv.Space, item kv.Item) error {
	switch {
	case space != kv.System:
	case system.Tokens.Contains(item.Key):
		token, err := system.Tokens.Decode(item)
		p.Tokens = append(p.Tokens, token)
		return err
	case system.VoterSets.Contains(item.Key):
		voterSet, err := system.VoterSets.Decode(item)
		p.Voters = voterSet.Voters
		return err
	case system.Sites.Contains(item.Key):
		site, err := system.Sites.Decode(item)
		p.addRevocation(site.Name, site.RevokedBefore)
		return err
	case system.Revocations.Contains(item.Key):
		revocation, err := system.Revocations.Decode(item)
		p.addRevocation(revocation.Name, revocation.IssuedBefore)
		return err
	}
	return nil
}

func (p *Plan) addRevocation(name string, issuedBefore time.Time) {
	if issuedBefore.After(p.RevokedBefore[name]) {
		p.RevokedBefore[name] = issuedBefore
	}
}

func (p *Plan) changeTokens(options Options) error {
	for _, name := range options.RevokedTokens {
		if !slices.ContainsFunc(p.Tokens, func(token system.Token) bool { return token.Name == name }) {
			return fmt.Errorf("the backup has no token %q", name)
		}
	}
	secretHash := system.HashSecret(options.AdminSecret)
	isSecretKnown := slices.ContainsFunc(p.Tokens, func(token system.Token) bool { return token.SecretHash == secretHash })
	p.Tokens = slices.DeleteFunc(p.Tokens, func(token system.Token) bool { return slices.Contains(options.RevokedTokens, token.Name) })
	if options.AdminSecret != "" && !isSecretKnown {
		p.Tokens = append(p.Tokens, system.Token{Name: fmt.Sprint("restore-", p.History), SecretHash: secretHash, Admin: true, CreatedAt: p.CreatedAt})
	}
	if !slices.ContainsFunc(p.Tokens, func(token system.Token) bool { return token.Admin }) {
		return errors.New("no administrator's token would remain; pass --admin-token-file with a new secret")
	}
	slices.SortFunc(p.Tokens, func(a, b system.Token) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

// Encode returns the content of the plan's file.
func (p *Plan) Encode() []byte {
	encoded, _ := json.MarshalIndent(p, "", "  ") // Only a year beyond 9999 fails, and no valid ID results.
	return append(encoded, '\n')
}

// LoadPlan reads a plan, and checks that it is unmodified and valid at now.
func LoadPlan(path string, now time.Time) (*Plan, error) {
	plan := &Plan{}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := json.NewDecoder(file).Decode(plan); err != nil || plan.ID != plan.computeID() {
		return nil, fmt.Errorf("%s is not an unmodified file from `epilog restore plan` of this release", path)
	}
	if age := now.Sub(plan.CreatedAt); age > planLifetime || age < -maxClockSkew {
		return nil, fmt.Errorf("%s is valid for %v from %s, and this host's clock reads %s; create a new plan for all voters, or correct the clock",
			path, planLifetime, plan.CreatedAt.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return plan, nil
}

// computePosition returns the position at which the history starts. Its hash
// covers the whole plan, so voters with different plans never form a cluster.
func (p *Plan) computePosition() block.Position {
	content := *p
	content.ID = ""
	return block.Position{History: p.History, Sequence: 1, Index: p.FirstIndex, Hash: sha256.Sum256(content.Encode())}
}

func (p *Plan) computeID() string { return fmt.Sprintf("%.12s", p.computePosition().Hash) }

// buildRecords returns the system records that the plan sets, ordered by key.
func (p *Plan) buildRecords() []kv.Item {
	ops := []kv.Op{
		// Without a leader's name, no node is ready before the new cluster has formed.
		system.VoterSets.Put("", system.VoterSet{Voters: p.Voters}),
		system.Restores.Put(strconv.FormatUint(p.History, 10), system.Restore{BackupIndex: p.Backup.Index, FirstIndex: p.FirstIndex, Voters: p.Voters}),
	}
	for _, token := range p.Tokens {
		ops = append(ops, system.Tokens.Put(token.SecretHash, token))
	}
	items := make([]kv.Item, len(ops))
	for i, op := range ops {
		items[i] = kv.Item{Key: op.Key, Value: op.Value, ModIndex: p.FirstIndex, CreateIndex: p.FirstIndex, Version: 1}
	}
	slices.SortFunc(items, func(a, b kv.Item) int { return slices.Compare(a.Key, b.Key) })
	return items
}
