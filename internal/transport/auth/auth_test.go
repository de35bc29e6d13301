package auth

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func saveTemporary(t testing.TB, saver interface{ Save(string) error }) string {
	t.Helper()
	directory := t.TempDir()
	if err := saver.Save(directory); err != nil {
		t.Fatal(err)
	}
	return directory
}

// concatenateFiles writes to target/name the files of that name in sources.
func concatenateFiles(t *testing.T, name, target string, sources ...string) {
	t.Helper()
	var content []byte
	for _, source := range sources {
		content = append(content, must(readFiles(source, name))[0]...)
	}
	if err := os.WriteFile(filepath.Join(target, name), content, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestVerifyAcceptsOnlyVotersOfTheCluster(t *testing.T) {
	authority := must(NewAuthority())
	voter, replica := must(authority.Issue("v", peer.Voter)), must(authority.Issue("r", peer.Replica))
	foreignVoter := must(must(NewAuthority()).Issue("v", peer.Voter))
	hash := block.Hash{1}
	valid, byReplica := voter.Sign(hash), replica.Sign(hash)
	if err := replica.Verify(hash, valid); err != nil {
		t.Fatal(err)
	}
	for name, signature := range map[string][]byte{
		"replica":                            byReplica,
		"replica with a voter's endorsement": slices.Concat(byReplica[:32], valid[32:96], byReplica[32:]),
		"other cluster":                      foreignVoter.Sign(hash),
		"other hash":                         voter.Sign(block.Hash{2}),
		"empty":                              nil,
	} {
		if err := replica.Verify(hash, signature); !errors.Is(err, ErrUntrusted) {
			t.Errorf("%s: error = %v, expected ErrUntrusted", name, err)
		}
	}
	if err := replica.Verify(hash, foreignVoter.Sign(hash)); !errors.Is(err, block.ErrUntrustedSigner) {
		t.Errorf("another authority: error = %v, expected ErrUntrustedSigner", err)
	}
	if _, err := replica.VerifyPeer(foreignVoter.TLSCertificate().Leaf); !errors.Is(err, ErrUntrusted) {
		t.Errorf("certificate of another cluster: error = %v, expected ErrUntrusted", err)
	}
	if _, err := replica.VerifyPeer(authority.certificate); err == nil {
		t.Error("the authority's certificate passed as a node's")
	}
}

func TestIssueRejectsInvalidSubjects(t *testing.T) {
	authority := must(NewAuthority())
	for _, subject := range []Subject{{Role: peer.Voter}, {Name: "a", Role: "leader"}} {
		if _, err := authority.Issue(subject.Name, subject.Role); err == nil {
			t.Errorf("Issue(%q, %q) succeeded", subject.Name, subject.Role)
		}
	}
}

func TestReloadAdoptsOnlyConsistentFiles(t *testing.T) {
	authority := must(LoadAuthority(saveTemporary(t, must(NewAuthority()))))
	original, replacement := must(authority.Issue("a", peer.Replica)), must(authority.Issue("a", peer.Replica))
	directory, replacementDirectory := saveTemporary(t, original), saveTemporary(t, replacement)
	voterDirectory := saveTemporary(t, must(authority.Issue("a", peer.Voter)))
	credentials := must(LoadCredentials(directory))
	for _, step := range []struct {
		name, file, source string
		expectedFailure    bool
		expected           *Credentials
	}{
		{"unchanged", NodeFile, directory, false, original},
		{"new certificate, old key", NodeFile, replacementDirectory, true, original},
		{"both replaced", NodeKeyFile, replacementDirectory, false, replacement},
		{"old certificate, new key", NodeKeyFile, voterDirectory, true, replacement},
		{"other role", NodeFile, voterDirectory, true, replacement},
	} {
		concatenateFiles(t, step.file, directory, step.source)
		if err := credentials.Reload(); (err != nil) != step.expectedFailure {
			t.Errorf("%s: error = %v, expected failure = %t", step.name, err, step.expectedFailure)
		}
		if !credentials.TLSCertificate().Leaf.Equal(step.expected.TLSCertificate().Leaf) {
			t.Errorf("%s: unexpected certificate in use", step.name)
		}
	}
}

func TestReloadRefusesFilesOfAnotherCluster(t *testing.T) {
	original := must(must(NewAuthority()).Issue("a", peer.Replica))
	directory := saveTemporary(t, original)
	credentials := must(LoadCredentials(directory))
	if err := must(must(NewAuthority()).Issue("a", peer.Replica)).Save(directory); err != nil {
		t.Fatal(err)
	}
	if err := credentials.Reload(); err == nil || credentials.Fingerprint() != original.Fingerprint() {
		t.Errorf("error = %v, expected a refusal that keeps the previous credentials", err)
	}
}

func TestReloadRotatesAuthority(t *testing.T) {
	authority := must(NewAuthority())
	oldNode := must(authority.Issue("a", peer.Voter))
	newNode := must(must(authority.NewSuccessor()).Issue("a", peer.Voter))
	directory := saveTemporary(t, oldNode)
	credentials := must(LoadCredentials(directory))
	oldPeer := must(credentials.VerifyPeer(oldNode.TLSCertificate().Leaf))
	checkTrust := func(expectedOld, expectedNew bool) {
		t.Helper()
		if err := credentials.Reload(); err != nil {
			t.Fatal(err)
		}
		var hash block.Hash
		actual := []bool{
			credentials.IsTrusted(oldPeer, time.Now()),
			credentials.Verify(hash, oldNode.Sign(hash)) == nil, credentials.Verify(hash, newNode.Sign(hash)) == nil,
		}
		if expected := []bool{expectedOld, expectedOld, expectedNew}; !slices.Equal(actual, expected) {
			t.Errorf("trust in (old peer, old block, new block) = %v, expected %v", actual, expected)
		}
	}
	checkTrust(true, false)
	if credentials.IsTrusted(oldPeer, oldNode.ExpiresAt().Add(time.Second)) {
		t.Error("an expired certificate is trusted")
	}
	concatenateFiles(t, AuthorityFile, directory, directory, saveTemporary(t, newNode))
	checkTrust(true, true)
	if err := newNode.Save(directory); err != nil {
		t.Fatal(err)
	}
	checkTrust(false, true)
}

func FuzzVerify(f *testing.F) {
	voter := must(must(NewAuthority()).Issue("v", peer.Voter))
	f.Add(voter.Sign(block.Hash{1}))
	f.Fuzz(func(t *testing.T, signature []byte) {
		if voter.Verify(block.Hash{2}, signature) == nil {
			t.Errorf("accepted signature %x of a hash that was never signed", signature)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	voter := must(must(NewAuthority()).Issue("v", peer.Voter))
	signature := voter.Sign(block.Hash{})
	for b.Loop() {
		if err := voter.Verify(block.Hash{}, signature); err != nil {
			b.Fatal(err)
		}
	}
}
