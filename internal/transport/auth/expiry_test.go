package auth

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/peer"
)

// expireCertificate replaces the certificate in directory, that of credentials, with one that has ended.
func expireCertificate(t *testing.T, authority *Authority, credentials *Credentials, directory string) {
	t.Helper()
	template := *credentials.TLSCertificate().Leaf
	template.NotBefore, template.NotAfter = time.Now().Add(-2*time.Hour), time.Now().Add(-time.Hour)
	publicKey := credentials.current.Load().key[32:]
	expired := must(createCertificate(&template, authority.certificate, []byte(publicKey), authority.key))
	testutil.RequireNoError(t, writeCertificates(directory, NodeFile, expired))
}

func TestNodeLoadsAnExpiredCertificateThatPeersRefuse(t *testing.T) {
	authority := must(NewAuthority())
	issued := must(authority.Issue("a", peer.Replica))
	directory := saveTemporary(t, issued)
	running := must(LoadCredentials(directory))
	expireCertificate(t, authority, issued, directory)

	if _, err := LoadCredentials(directory); err == nil || !strings.Contains(err.Error(), "expired at") {
		t.Errorf("LoadCredentials returned %v, expected the expiry", err)
	}
	if err := running.Reload(); err == nil || running.CheckExpiry() != nil {
		t.Errorf("Reload returned %v, expected it to keep the valid certificate", err)
	}
	restarted := must(LoadCredentialsIgnoringExpiry(directory))
	if restarted.CheckExpiry() == nil {
		t.Error("CheckExpiry accepts an expired certificate")
	}
	if _, err := running.VerifyPeer(restarted.TLSCertificate().Leaf); err == nil {
		t.Error("a peer accepts the expired certificate")
	}

	testutil.RequireNoError(t, must(authority.Issue("a", peer.Replica)).Save(directory))
	testutil.RequireNoError(t, restarted.Reload())
	testutil.RequireNoError(t, restarted.CheckExpiry())
}

func TestCertificatesOfOneDeploymentExpireOnDifferentDays(t *testing.T) {
	authority, days := must(NewAuthority()), map[string]bool{}
	const voterCount = 5
	for number := 1; number <= voterCount; number++ {
		expiry := must(authority.Issue(fmt.Sprintf("voter-%d", number), peer.Voter)).ExpiresAt()
		days[expiry.Format(time.DateOnly)] = true
		if expiry.Before(time.Now().AddDate(nodeLifetimeYears, 0, -1)) {
			t.Errorf("voter-%d expires at %v, expected %d years or more", number, expiry, nodeLifetimeYears)
		}
	}
	if len(days) != voterCount {
		t.Errorf("the certificates expire on %v, expected %d days", days, voterCount)
	}
}
