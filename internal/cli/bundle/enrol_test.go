package bundle

import (
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// A follower of 40c47cac reports no fingerprint, with or without a cluster-ca.
func TestFollowerWithoutAFingerprintIsNotConfirmed(t *testing.T) {
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	directory := t.TempDir()
	testutil.RequireNoError(t, authority.Save(directory))
	for fingerprint, expected := range map[string]bool{"": false, "other": false, apitypes.NoCredentials: true} {
		report := &apitypes.Status{CredentialsFingerprint: fingerprint}
		site := &client.SiteStatus{Followers: []client.SiteStatus{{Name: "edge", Report: report}}}
		if cause := ExplainOutdatedAuthorities(site, directory); (cause == "") != expected {
			t.Errorf("cause for fingerprint %q = %q, expected a pass: %t", fingerprint, cause, expected)
		}
	}
}
