package sequencer

import (
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
)

// RecordVoterKeys logs the keys that the log lacks, and marks those that its revocations or its cutoff cover. It never
// marks own, with which this leader signs the following blocks; the next leader does.
func (c *Core) RecordVoterKeys(own system.VoterKey, others []system.VoterKey) {
	recorded, keyErr := system.VoterKeys.List(&c.state)
	revocations, revocationErr := system.Revocations.List(&c.state)
	voters, _, voterErr := system.VoterSets.Get(&c.state, "")
	if c.hasSteppedDown || keyErr != nil || revocationErr != nil || voterErr != nil {
		return
	}
	revokedBefore, isFormerVoter := system.RevocationTimes{}, map[string]bool{}
	for _, revocation := range revocations {
		revokedBefore.AddRevocation(revocation.Name, revocation.IssuedBefore)
		isFormerVoter[revocation.Name] = !voters.Contains(revocation.Name)
	}
	updated := map[string]system.VoterKey{}
	for _, key := range slices.Concat(others, []system.VoterKey{own}, recorded) {
		isNoMember := isFormerVoter[key.Name] || voters.ExcludesCertificate(key.Name, key.IssuedAt, key.AdmittedAt)
		key.IsRevoked = key.PublicKey != own.PublicKey &&
			(isNoMember || revokedBefore.IsRevoked(key.Name, key.IssuedAt))
		updated[key.PublicKey] = key
	}
	for _, key := range recorded {
		if updated[key.PublicKey].IsRevoked == key.IsRevoked {
			delete(updated, key.PublicKey)
		}
	}
	var transaction block.Transaction
	for _, publicKey := range slices.Sorted(maps.Keys(updated)) {
		transaction.Ops = append(transaction.Ops, system.VoterKeys.Put(publicKey, updated[publicKey]))
	}
	if len(transaction.Ops) > 0 {
		c.appendTransaction(transaction, nil, writeset.New(transaction.Ops))
	}
}
