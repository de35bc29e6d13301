package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// Before a node replaces its state, it saves the receipts of the revocations that the next state lacks. It then
// sends them to the leader until its state has them again. A receipt is signed, so a site cannot invent one.

const (
	lostRevocationsFileName = "lost-revocations.json"
	receiptInterval         = time.Second
	receiptTimeout          = 10 * time.Second
	// receiptReserveSize holds the 1,024 receipts of a state with their certificates. A node with a full disk must
	// save them before it discards its state to make room.
	receiptReserveSize = 2 << 20
)

func (s *localState) getLostRevocationsPath() string {
	return filepath.Join(s.config.DataDirectory, lostRevocationsFileName)
}

func (s *localState) readSavedReceipts() (receipts []system.RevocationReceipt, err error) {
	content, err := fsutil.ReadOptionalFile(s.getLostRevocationsPath())
	if err == nil && len(content) > 0 {
		err = json.Unmarshal(content, &receipts)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", s.getLostRevocationsPath(), err)
	}
	return receipts, nil
}

// saveLostRevocations is saveLostReceipts, with the receipt of signLostMembership.
func (n *Node) saveLostRevocations(replaced, next *store.View) error {
	if receipt, isLost := n.signLostMembership(replaced, next); isLost {
		return n.saveLostReceipts(replaced, next, receipt)
	}
	return n.saveLostReceipts(replaced, next)
}

// saveLostReceipts adds added, and the receipts of replaced that next lacks, to the file. If next is nil, it adds all.
func (s *localState) saveLostReceipts(replaced, next *store.View, added ...system.RevocationReceipt) error {
	for _, receipt := range system.OmitSuperseded(listReceipts(replaced)) {
		if next != nil {
			if lost, err := listLostCredentials(receipt, next); err != nil {
				return err
			} else if len(lost) == 0 {
				continue
			}
		}
		added = append(added, receipt)
	}
	_, _ = s.updateReceipts(added) // submitReceipts repeats a failed write, and reports it.
	return nil
}

// listReceipts returns those of state, each with the certificate of its signer. A damaged state has none.
func listReceipts(state *store.View) (receipts []system.RevocationReceipt) {
	err := state.Guard(func() (err error) {
		receipts, err = system.RevocationReceipts.List(state)
		for i, receipt := range receipts {
			if len(receipt.Signature) == auth.SignatureSize {
				key, _, _ := system.VoterKeys.Get(state, auth.PublicKey(receipt.Signature).String())
				receipts[i].Certificate = key.Certificate
			}
		}
		return err
	})
	if err != nil {
		return nil
	}
	return receipts
}

// signRemoval returns a receipt that revokes the name of voter, and its certificate from issuedAt, in the state at
// position. It has no effect while that state lists voter.
func (n *Node) signRemoval(voter system.Site, issuedAt time.Time, position block.Position) system.RevocationReceipt {
	return n.signReceipt(system.RevocationReceipt{Index: position.Index, Credentials: []system.RevokedCredential{{
		Name: voter.Name, IssuedBefore: issuedAt.Add(time.Nanosecond).UTC(), FormerAddress: voter.Address,
	}}})
}

func (n *Node) signReceipt(receipt system.RevocationReceipt) system.RevocationReceipt {
	receipt.Signature = n.credentials.Sign(receipt.ComputeHash())
	receipt.Certificate = n.credentials.GetCertificate().Encoded
	return receipt
}

// signLostMembership returns a receipt that revokes this voter's certificate, if replaced lists it as a member and the
// later history of next does not. That covers a certificate that a wrong clock has dated after system.VoterCutoff.
func (n *Node) signLostMembership(replaced, next *store.View) (receipt system.RevocationReceipt, isLost bool) {
	if n.voter == nil || next == nil || next.Position().History <= replaced.Position().History {
		return receipt, false
	}
	var voterSet system.VoterSet
	err := replaced.Guard(func() (err error) { voterSet, _, err = system.VoterSets.Get(replaced, ""); return err })
	index := slices.IndexFunc(voterSet.Voters, func(voter system.Site) bool { return voter.Name == n.self.Name })
	if err != nil || index < 0 {
		return receipt, false
	}
	receipt = n.signRemoval(voterSet.Voters[index], n.credentials.IssuedAt(), next.Position())
	lost, _ := listLostCredentials(receipt, next) // A damaged state has an alarm of its own.
	return receipt, len(lost) > 0
}

// updateReceipts adds receipts to the file, and returns all. If even the file's reserve does not suffice, they
// stay in memory until a later call succeeds, because a node with a full disk must replace its state to make room.
func (s *localState) updateReceipts(added []system.RevocationReceipt) (receipts []system.RevocationReceipt, err error) {
	s.receiptsMutex.Lock()
	defer s.receiptsMutex.Unlock()
	file := fsutil.ReservedFile{Path: s.getLostRevocationsPath(), ReserveSize: receiptReserveSize}
	defer func() { _ = file.AllocateReserve() }() // The next call tries again, and a full disk has its own alarm.
	receipts, err = s.readSavedReceipts()
	savedCount := len(receipts)
	for _, receipt := range slices.Concat(s.unsavedReceipts, added) {
		isSame := func(other system.RevocationReceipt) bool { return slices.Equal(other.Signature, receipt.Signature) }
		if !slices.ContainsFunc(receipts, isSame) {
			receipts = append(receipts, receipt)
		}
	}
	if s.unsavedReceipts = receipts[savedCount:]; len(s.unsavedReceipts) == 0 {
		return receipts, err
	}
	content, err := json.Marshal(receipts)
	if err == nil {
		err = file.Replace(content)
	}
	if err == nil {
		s.unsavedReceipts = nil
	}
	return receipts, err
}

func listLostCredentials(
	receipt system.RevocationReceipt, view *store.View,
) (lost []system.RevokedCredential, err error) {
	err = view.Guard(func() (err error) { lost, err = receipt.ListLost(view); return err })
	return lost, err
}

func (n *Node) submitLostRevocations(ctx context.Context) error {
	return n.submitReceipts(ctx, n.self.Name, n.SendReceipt)
}

// submitReceipts sends the saved receipts that the current state lacks. The file stays, for a later restore.
// ownName is that of the node's certificate, if it has one.
func (s *localState) submitReceipts(
	ctx context.Context, ownName string, sendReceipt func(context.Context, system.RevocationReceipt) error,
) error {
	receipts, failure := s.updateReceipts(nil)
	var ownReceipt *system.RevocationReceipt
	isSettled := failure == nil
	for _, receipt := range slices.Backward(receipts) { // Only the first repeated change of a site's prefixes applies.
		view := s.store.Acquire()
		lost, err := listLostCredentials(receipt, view)
		view.Release()
		if err != nil || len(lost) == 0 { // A damaged state has an alarm of its own.
			continue
		}
		if lost[0].FormerAddress != "" && lost[0].Name == ownName {
			ownReceipt = &receipt
			continue
		}
		isSettled = false
		if err := sendReceipt(ctx, receipt); err != nil && failure == nil {
			failure = fmt.Errorf("the cluster has lost the revocation of %v at index %d, and has not repeated "+
				"it (%s); revoke it again, or delete %s", lost[0], receipt.Index, errcode.From(err).Message,
				s.getLostRevocationsPath())
		}
	}
	s.lostRevocationsFailure.Store(&failure)
	if ownReceipt != nil && isSettled { // No peer answers this voter afterwards.
		_ = sendReceipt(ctx, *ownReceipt) // The next turn repeats it, and an alarm says that this voter is no member.
	}
	return failure
}

// SendReceipt implements service.ReceiptRelay.
func (n *Node) SendReceipt(ctx context.Context, receipt system.RevocationReceipt) error {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	if n.voter != nil && n.voter.IsLeading() {
		return n.repeatRevocations(receipt)
	}
	address := n.peerRegistry.GetConsensusAddress(n.peerRegistry.GetLeader().Address)
	if !address.IsValid() {
		return errors.New("no leader is known")
	}
	request, err := json.Marshal(receipt)
	if err == nil {
		_, err = n.endpoint.Call(ctx, address, transport.ChannelReceipt, request)
	}
	return err
}

func (n *Node) serveReceipts() {
	n.voter.endpoint.HandleCalls(transport.ChannelReceipt,
		func(_ context.Context, from transport.Identity, request []byte) ([]byte, error) {
			if encoded, isHandover := bytes.CutPrefix(request, []byte{handoverMarker}); isHandover {
				return n.serveHandover(from, encoded)
			}
			var receipt system.RevocationReceipt
			if err := json.Unmarshal(request, &receipt); err != nil {
				return nil, errcode.New(errcode.InvalidRequest, "decode receipt: %v", err)
			}
			return nil, n.repeatRevocations(receipt)
		})
}

// repeatRevocations has this leader revoke what receipt names. Its error says what it has left out.
func (n *Node) repeatRevocations(receipt system.RevocationReceipt) error {
	if !n.voter.IsLeading() {
		return errcode.New(errcode.NoQuorum, "voter %s does not lead", n.self.Name)
	}
	if err := n.verifier.VerifyReceipt(receipt); err != nil {
		return errcode.New(errcode.InvalidRequest, "verify its receipt: %v", err)
	}
	var lost []system.RevokedCredential
	var refusal error
	view := n.store.Acquire()
	err := view.Guard(func() (err error) {
		lost, err = receipt.ListLost(view)
		for _, credential := range lost {
			refusal = cmp.Or(refusal, credential.CheckAdministrator(view))
		}
		return err
	})
	view.Release()
	if err != nil {
		return errcode.New(errcode.InvalidRequest, "%v", err)
	}
	for _, credential := range lost {
		if n.wouldStopVoter(credential) {
			refusal = fmt.Errorf("voter %s uses such a certificate; renew it, or remove the voter", credential.Name)
		} else {
			n.voter.sequencer.RepeatRevocation(credential, receipt.Index)
		}
	}
	if refusal != nil {
		return errcode.New(errcode.InvalidRequest, "%v", refusal)
	}
	return nil
}

// wouldStopVoter reports whether credential covers the certificate of a member that has had a session with this
// process. The operator has recovered the cluster with that voter, so the majority may need it, even if it is
// down now. Any other member has no part in this leader's majority.
func (n *Node) wouldStopVoter(credential system.RevokedCredential) bool {
	if credential.SecretHash != "" || !n.voter.getVoterSet().Contains(credential.Name) {
		return false
	}
	subjects := append(n.voter.endpoint.ListVoterCertificates(), n.credentials.GetCertificate())
	return credential.IsRetired || slices.ContainsFunc(subjects, func(subject auth.VerifiedPeer) bool {
		return subject.Name == credential.Name && subject.IssuedAt.Before(credential.IssuedBefore)
	})
}
