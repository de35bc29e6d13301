package revocation

import (
	"context"
	"errors"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// newFixtureWithCutoff returns a fixture whose state names the keys of recorded, and has a cutoff.
func newFixtureWithCutoff(t *testing.T) (f *fixture, recorded *auth.Credentials) {
	f = newFixture(t)
	recorded = f.network.Credentials("recorded", peer.Voter)
	certificate := recorded.GetCertificate()
	key := system.VoterKey{PublicKey: certificate.PublicKey.String(), Certificate: certificate.Encoded}
	testutil.RequireNoError(t, errors.Join(f.config.Store.Apply(f.chain.SealOps(
		system.VoterKeys.Put(key.PublicKey, key),
		system.VoterSets.Put("", system.VoterSet{Cutoff: system.VoterCutoff{History: 1}}),
	)), f.LoadRevokedKeys(t.Context())))
	return f, recorded
}

// offerCertificate starts a replica that answers every request with the certificate of offered.
func (f *fixture) offerCertificate(offered *auth.Credentials) {
	endpoint := f.network.Listen("other-site", peer.Replica)
	serve := func(context.Context, transport.Identity, []byte) ([]byte, error) {
		return offered.GetCertificate().Encoded, nil
	}
	endpoint.HandleCalls(transport.ChannelCertificate, serve)
	f.addresses = append(f.addresses[:0], endpoint.LocalAddress())
}

func TestKeyWithoutARecordNeedsAnAcceptedCertificate(t *testing.T) {
	f, recorded := newFixtureWithCutoff(t)
	renewed, removed := f.network.Credentials("leader", peer.Voter), f.network.Credentials("removed", peer.Voter)
	f.expectValidity("a recorded key", f.sealNext(2, recorded), true)
	for _, test := range []struct {
		description     string
		signer, offered *auth.Credentials
		expected        bool
	}{
		{"the certificate of another key", removed, renewed, false},
		{"the certificate of a refused voter", removed, removed, false},
		{"the certificate of a member", renewed, renewed, true},
	} {
		signed := f.sealNext(2, test.signer)
		f.expectValidity("before "+test.description, signed, false)
		f.offerCertificate(test.offered)
		blockErr := WaitingVerifier{f.Verifier}.VerifyBlock(signed)
		proofErr := f.VerifyProof(nil, test.signer.SignProof(nil))
		if (blockErr == nil) != test.expected || (proofErr == nil) != test.expected {
			t.Errorf("%s: errors = %v and %v, expected validity to be %t", test.description, blockErr, proofErr,
				test.expected)
		}
	}
}

func TestVerifierFetchesAndServesCertificates(t *testing.T) {
	f, recorded := newFixtureWithCutoff(t)
	renewed := f.network.Credentials("leader", peer.Voter)
	f.offerCertificate(renewed)
	stopped := make(chan error)
	go func() { stopped <- f.Run(t.Context()) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-stopped) })
	testutil.WaitUntil(t, "the key is accepted", func() bool { return f.VerifyBlock(f.sealNext(2, renewed)) == nil })
	child := f.network.Listen("child", peer.Replica)
	for _, voter := range []*auth.Credentials{renewed, recorded} {
		expected := voter.GetCertificate()
		encoded, err := child.Call(t.Context(), f.config.Endpoint.LocalAddress(), transport.ChannelCertificate,
			expected.PublicKey[:])
		if err != nil || string(encoded) != string(expected.Encoded) {
			t.Errorf("%s: response of %d bytes (error %v), expected its certificate", voter.Name(), len(encoded), err)
		}
	}
}

func TestOnlyAValidVotersReceiptIsAccepted(t *testing.T) {
	f, recorded := newFixtureWithCutoff(t)
	buildReceipt := func(signer *auth.Credentials) system.RevocationReceipt {
		receipt := system.RevocationReceipt{Credentials: []system.RevokedCredential{{Name: "s", IsRetired: true}}}
		receipt.Signature, receipt.Certificate = signer.Sign(receipt.ComputeHash()), signer.GetCertificate().Encoded
		return receipt
	}
	testutil.RequireNoError(t, f.VerifyReceipt(buildReceipt(recorded)))
	testutil.RequireNoError(t, f.VerifyReceipt(buildReceipt(f.network.Credentials("renewed", peer.Voter))))
	edited, unnamed := buildReceipt(recorded), buildReceipt(f.network.Credentials("lost", peer.Voter))
	edited.Credentials[0].Name, unnamed.Certificate = "other", nil
	for name, receipt := range map[string]system.RevocationReceipt{
		"edited": edited, "unsigned": {}, "of an unknown key": unnamed,
		"of a revoked key":   buildReceipt(f.revokedVoter),
		"of a refused voter": buildReceipt(f.network.Credentials("removed", peer.Voter)),
		"of a replica":       buildReceipt(f.network.Credentials("site", peer.Replica)),
		"of another cluster": buildReceipt(transporttest.NewNetwork(t).Credentials("leader", peer.Voter)),
	} {
		if f.VerifyReceipt(receipt) == nil {
			t.Errorf("receipt %s is accepted, expected an error", name)
		}
	}
}

func TestUnlistedVotersReceiptIsAcceptedOnlyForALostIndex(t *testing.T) {
	f, _ := newFixtureWithCutoff(t)
	restore := system.Restore{BackupIndex: 10, FirstIndex: 20}
	testutil.RequireNoError(t, f.config.Store.Apply(f.chain.SealOps(system.PutRestore(2, restore))))
	for _, test := range []struct {
		signerName string
		index      uint64
		expected   bool
	}{{"unlisted", 11, true}, {"unlisted", 10, false}, {"unlisted", 20, false}, {"removed", 11, false}} {
		signer := f.network.Credentials(test.signerName, peer.Voter)
		receipt := system.RevocationReceipt{Index: test.index, Certificate: signer.GetCertificate().Encoded}
		receipt.Signature = signer.Sign(receipt.ComputeHash())
		if err := f.VerifyReceipt(receipt); (err == nil) != test.expected {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}
