package sequencer

import (
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// listRevokedCredentials returns what writes revokes in state. It ignores read errors: the
// leader proposes no block that has read a damaged state.
func listRevokedCredentials(state kv.Reader, writes *writeset.Set) (revoked []system.RevokedCredential) {
	if !writes.Overlaps(kv.System, kv.Range{}) {
		return nil
	}
	addIfNeeded := func(credential system.RevokedCredential) {
		if _, isNeeded, _ := credential.BuildOp(state); isNeeded {
			revoked = append(revoked, credential)
		}
	}
	for op := range writes.ScanPoints(kv.System, system.Tokens.Range()) {
		previous, found, _ := system.Tokens.Get(state, string(op.Key[len(system.Tokens):]))
		next, _ := system.Tokens.Decode(kv.Item{Value: op.Value})
		if found && (op.Kind == kv.Delete || !next.ExpiresAt.IsZero()) {
			addIfNeeded(system.RevokedCredential{
				Name: previous.Name, SecretHash: previous.SecretHash, CreatedAt: previous.CreatedAt,
				ExpiresAt: next.ExpiresAt,
			})
		}
	}
	for op := range writes.ScanPuts(kv.System, system.Sites.Range()) {
		site, _ := system.Sites.Decode(kv.Item{Value: op.Value})
		addIfNeeded(system.RevokedCredential{
			Name: site.Name, IssuedBefore: site.RevokedBefore, IsRetired: site.Retired,
		})
		// A change that only widens needs a receipt too, because it supersedes that of an earlier narrowing.
		replaced, _ := state.GetItem(kv.System, op.Key)
		previous, _ := system.Sites.Decode(replaced)
		if previous.IsFollower && !previous.Retired && !slices.Equal(previous.Prefixes, site.Prefixes) {
			revoked = append(revoked, system.RevokedCredential{
				Name: site.Name, Prefixes: system.NewPrefixSet(site.Prefixes).Prefixes,
				ReplacedIndex: replaced.ModIndex,
			})
		}
	}
	for op := range writes.ScanPuts(kv.System, system.Revocations.Range()) {
		revocation, _ := system.Revocations.Decode(kv.Item{Value: op.Value})
		addIfNeeded(system.RevokedCredential{Name: revocation.Name, IssuedBefore: revocation.IssuedBefore})
	}
	return revoked
}

// appendReceipt logs that the last transaction has revoked credentials, in the same block.
func (c *Core) appendReceipt(credentials []system.RevokedCredential) {
	receipt := system.RevocationReceipt{
		Index: c.getLastIndex(), Credentials: credentials[:min(len(credentials), system.MaxReceiptCredentialCount)],
	}
	receipt.Signature = c.settings.Signer.Sign(receipt.ComputeHash())
	c.appendMaintenance(receipt.BuildOps(&c.state)...)
}

// RepeatRevocation revokes credential again, because the transaction at lostIndex was lost.
// The caller has verified its receipt.
func (c *Core) RepeatRevocation(credential system.RevokedCredential, lostIndex uint64) {
	op, isNeeded, err := credential.BuildOp(&c.state)
	if c.hasSteppedDown || err != nil || !isNeeded || credential.CheckAdministrator(&c.state) != nil {
		return
	}
	transaction := block.Transaction{
		Modifies: true, Author: audit.ClusterAuthor,
		Ops:     append([]kv.Op{op}, credential.BuildPrefixIndexOps(&c.state, lostIndex)...),
		Message: fmt.Sprintf("repeat the revocation of %v at lost index %d", credential, lostIndex),
	}
	request := &txn.Request{Message: transaction.Message}
	draft := audit.DescribeCommit(&c.state, request, transaction.Author, transaction.Ops)
	transaction.Ops = append(transaction.Ops, draft.BuildOps(&c.state, c.getLastIndex()+1, c.time.Wall)...)
	c.appendTransaction(transaction, nil, writeset.New(transaction.Ops))
	c.sealIfFull()
}

// RepeatRevocation calls Core.RepeatRevocation if this voter leads.
func (r *Runner) RepeatRevocation(credential system.RevokedCredential, lostIndex uint64) {
	r.runOnCore(func(core *Core) { core.RepeatRevocation(credential, lostIndex) })
}
