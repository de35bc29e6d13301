package restore

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// planLifetime covers a slow recovery, and keeps a plan from being reused in the
// next one, where its history would no longer be the highest.
const planLifetime = 24 * time.Hour

// maxSampledSiteCount keeps a plan small, and is enough unless nearly every site is down.
const maxSampledSiteCount = 32

// Plan describes the start of a new history. It holds no secret.
type Plan struct {
	CreatedAt  time.Time      `json:"created_at"`
	Backup     backup.Summary `json:"backup"`
	History    uint64         `json:"history"`
	FirstIndex uint64         `json:"first_index"`
	Voters     []system.Site  `json:"voters"`
	// MinIssueTimes holds system.VoterCutoff for each of Voters that the newest state does not list. The sites
	// refuse such a voter if it was admitted earlier, and so would not follow the new history.
	MinIssueTimes map[string]time.Time `json:"min_issue_times,omitempty"`
	// FormerVoters holds the addresses of the last known voters, which must have stopped.
	FormerVoters []string `json:"former_voters,omitempty"`
	// SampledSites holds the addresses of some sites, which may know a later history.
	SampledSites []string `json:"sampled_sites,omitempty"`
	// LaterRestores holds, by history, the records of LaterState that the backup lacks.
	LaterRestores map[uint64]system.Restore `json:"later_restores,omitempty"`
	// DroppedVoters are the last known voters that Voters leaves out or moves.
	DroppedVoters []system.Site `json:"dropped_voters,omitempty"`
	// LaterState is the state whose revocations the plan keeps, or nil.
	LaterState *AccessState `json:"later_state,omitempty"`
	// LostStates are of earlier histories, and have writes that LaterState lacks. Their revocations count too.
	LostStates []*AccessState `json:"lost_states,omitempty"`
	// IgnoredStates says why each other state could not serve as LaterState.
	IgnoredStates []string `json:"ignored_states,omitempty"`
	// TrustsBackup keeps the access rights of the backup as they are.
	TrustsBackup bool `json:"trusts_backup,omitempty"`
	// Tokens replace those of the backup.
	Tokens []system.Token `json:"tokens"`
	// KeptTokens names the tokens for which the operator vouches, and RevokedTokens
	// those of the backup that are left out.
	KeptTokens    []string `json:"kept_tokens,omitempty"`
	RevokedTokens []string `json:"revoked_tokens,omitempty"`
	// RotatedTokens names those whose secrets are the later state's.
	RotatedTokens []string               `json:"rotated_tokens,omitempty"`
	RetiredSites  []system.Site          `json:"retired_sites,omitempty"`
	RevokedBefore system.RevocationTimes `json:"revoked_before,omitempty"`
	// FollowerSites are the sites of followers whose prefixes have changed since the backup. Without them a
	// restore would send a partner the keys that were taken from it.
	FollowerSites []system.Site `json:"follower_sites,omitempty"`
	// Scopes holds the prefixes of each site of followers after the restore. A site without one may store every key.
	Scopes map[string][]string `json:"scopes,omitempty"`
	// RemovedAddresses holds the former addresses of names in RevokedBefore, oldest first.
	RemovedAddresses map[string][]string `json:"removed_addresses,omitempty"`
	// LaterVoterKeys are the keys that only the later states name. The leader marks those that are revoked.
	LaterVoterKeys []system.VoterKey `json:"later_voter_keys,omitempty"`
	// LaterLeaseKeys holds, by the ID of a lease of the backup, a hash of each key that was put with it since.
	LaterLeaseKeys map[int64][]uint64 `json:"later_lease_keys,omitempty"`
	// CompressionTable is that of the backup, which has it only after the items that it compresses.
	CompressionTable []byte `json:"compression_table,omitempty"`
	// ID is a prefix of the hash of the other fields.
	ID string `json:"id"`
}

// Options are the operator's choices for CreatePlan. All are optional.
type Options struct {
	// Voters replace those of the newest state.
	Voters []system.Site
	// LaterStates show what was revoked after the backup. The newest of each history counts.
	LaterStates []*AccessState
	// TrustBackup replaces LaterStates: the backup's access rights are to return.
	TrustBackup bool
	// RevokedTokens and KeptTokens name tokens of the backup to leave out or keep in any case.
	RevokedTokens, KeptTokens []string
	// AdminSecret is the secret of an administrator's token to add.
	AdminSecret string
	// AfterIndex is an index that the new history must start beyond.
	AfterIndex uint64
}

// CreatePlan verifies the backup in input and plans its restore at the time now.
// With ErrNoAdministrator it also returns the incomplete plan.
func CreatePlan(input io.Reader, options Options, now time.Time) (plan *Plan, err error) {
	saved, summary, err := ReadBackupAccess(input, "the backup")
	if err != nil {
		return nil, err
	}
	plan = &Plan{
		CreatedAt: now.UTC(), Backup: summary, CompressionTable: saved.compressionTable,
		LaterRestores: map[uint64]system.Restore{},
	}
	plan.chooseLaterStates(saved, options.LaterStates)
	newest := cmp.Or(plan.LaterState, saved)
	source := system.HistorySource{History: newest.History, Index: newest.Index, Time: newest.Time}
	if plan.History, err = system.ChooseHistory(source, options.AfterIndex,
		plan.CreatedAt); err != nil {
		return nil, err
	}
	plan.FirstIndex = plan.History * system.IndexesPerHistory
	plan.FormerVoters = listAddresses(newest.voters)
	for sites := range slices.Chunk(newest.sites, len(newest.sites)/maxSampledSiteCount+1) {
		plan.SampledSites = append(plan.SampledSites, sites[0].Address)
	}
	for history, restore := range newest.restores {
		if history > saved.History {
			// The backup may hold writes that it had lost, and its indexes are valid again.
			restore.BackupIndex = max(restore.BackupIndex, saved.Index)
			plan.LaterRestores[history] = restore
		}
	}
	if err := plan.chooseAccess(saved, options); err != nil {
		return plan, err
	}
	plan.LaterLeaseKeys = listLaterLeaseKeys(saved, plan.listLaterStates())
	plan.MinIssueTimes = map[string]time.Time{}
	for _, voter := range plan.Voters {
		if cutoff := newest.voterCutoff.IssuedBefore; !cutoff.IsZero() &&
			!(system.VoterSet{Voters: newest.voters}).Contains(voter.Name) {
			plan.MinIssueTimes[voter.Name] = cutoff
		}
	}
	plan.ID = plan.computeID()
	return plan, nil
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
	if age := now.Sub(plan.CreatedAt); age > planLifetime || age < -system.MaxClockSkew {
		return nil, fmt.Errorf(
			"%s is valid for %v from %s, and this host's clock reads %s; create a new plan for all voters, or "+
				"correct the clock",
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
	restore := system.Restore{
		BackupIndex: p.Backup.Index, FirstIndex: p.FirstIndex, Voters: p.Voters, DroppedVoters: p.DroppedVoters,
		KeptTokens: p.KeptTokens, TrustsBackup: p.TrustsBackup,
	}
	if p.LaterState != nil {
		restore.DiscardedHistory, restore.DiscardedIndex = p.LaterState.History, p.LaterState.Index
	}
	ops := []kv.Op{
		// Without a leader's name, no node is ready before the new cluster has formed.
		system.VoterSets.Put("", system.VoterSet{Voters: p.Voters}),
		system.PutRestore(p.History, restore),
	}
	for history, later := range p.LaterRestores {
		ops = append(ops, system.PutRestore(history, later))
	}
	for _, token := range p.Tokens {
		ops = append(ops, system.Tokens.Put(token.SecretHash, token))
	}
	for _, key := range p.LaterVoterKeys {
		ops = append(ops, system.VoterKeys.Put(key.PublicKey, key))
	}
	for _, site := range slices.Concat(p.RetiredSites, p.FollowerSites) {
		ops = append(ops, system.Sites.Put(site.Name, site))
	}
	for name, issuedBefore := range p.RevokedBefore {
		revocation := system.Revocation{Name: name, IssuedBefore: issuedBefore}
		ops = append(ops, system.Revocations.Put(name, revocation.AddAddresses(p.RemovedAddresses[name]...)))
	}
	items := make([]kv.Item, len(ops))
	for i, op := range ops {
		items[i] = kv.Item{Key: op.Key, Value: op.Value, ModIndex: p.FirstIndex, CreateIndex: p.FirstIndex, Version: 1}
	}
	slices.SortFunc(items, func(a, b kv.Item) int { return slices.Compare(a.Key, b.Key) })
	return items
}
