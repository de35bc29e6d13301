package revocation

import (
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// VerifyReceipt refuses the key of a revoked voter, since its thief could sign any receipt.
//
// It accepts that of a voter whose addition was lost, for the indexes that were lost with it. Nobody has withdrawn
// trust from that voter, and it may have led when an operator revoked a leaked token. A refusal would leave that
// token valid, whereas a receipt can only take rights away.
func (v *Verifier) VerifyReceipt(receipt system.RevocationReceipt) error {
	if err := v.config.Credentials.Verify(receipt.ComputeHash(), receipt.Signature); err != nil {
		return err
	}
	key := auth.PublicKey(receipt.Signature)
	record, isRecorded := v.findRecord(key)
	if !isRecorded && v.addCertificate(key, receipt.Certificate) == nil {
		certificate, _ := v.findCertificate(key)
		record = system.VoterKey{
			Name: certificate.Name, IssuedAt: certificate.IssuedAt, AdmittedAt: certificate.AdmittedAt,
		}
	}
	signer := transport.Identity{
		Name: record.Name, Role: peer.Voter, IssuedAt: record.IssuedAt, AdmittedAt: record.AdmittedAt,
	}
	switch {
	case signer.Name != "" && v.config.IsUnlisted(signer) && v.hasLostIndex(receipt.Index):
		return nil
	case record.IsRevoked: // A revocation cannot wait for LoadRevokedKeys.
		return fmt.Errorf("the key of %s is revoked", record.Name)
	default:
		return v.checkKey(key)
	}
}

// hasLostIndex reports whether a restore or a vouch has replaced the history of index.
func (v *Verifier) hasLostIndex(index uint64) bool {
	view := v.config.Store.Acquire()
	defer view.Release()
	var restores []system.Restore
	err := view.Guard(func() (err error) { restores, err = system.Restores.List(view); return err })
	hasLost := func(restore system.Restore) bool { return restore.HasLost(index) }
	return err == nil && slices.ContainsFunc(restores, hasLost)
}
