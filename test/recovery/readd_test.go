package recovery_test

import (
	"os"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/test/testcluster"
)

// A revocation in the future is what a removal leaves under a leader whose clock is ahead.
func TestAddedVoterGetsACertificateFromAfterItsRevocation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 2, 0)
	kept, former := cluster.Nodes[0], cluster.Nodes[1]
	deployment, connection := devcluster.BuildDeploymentPath(cluster.Directory), cluster.NewClient(kept)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+deployment, "EPILOG_ENDPOINTS="+kept.HTTP)
	for _, name := range []string{"bundle kept", "bundle deleted"} {
		cluster.RequireSuccess("member", "remove", former.Name)
		former.Kill()
		revokedBefore := time.Now().Add(3 * time.Second)
		_, err := connection.RevokeCertificates(t.Context(), former.Name, revokedBefore)
		testutil.RequireNoError(t, err)
		if name == "bundle deleted" {
			testutil.RequireNoError(t, os.RemoveAll(bundle.BuildPath(deployment, former.Name)))
		}
		cluster.RequireSuccess("member", "add", former.Name, "--address", former.Peer)
		credentials, err := auth.LoadCredentials(bundle.BuildPath(deployment, former.Name))
		testutil.RequireNoError(t, err)
		revocations, err := connection.ListRevocations(t.Context())
		testutil.RequireNoError(t, err)
		// Equality shows that the new certificate is valid, and that every earlier one is revoked.
		if len(revocations) != 1 || !revocations[0].IssuedBefore.Equal(credentials.IssuedAt()) {
			t.Errorf("%s: revocations = %v, expected one at %v", name, revocations, credentials.IssuedAt())
		}
	}
	_, err := connection.RevokeCertificates(t.Context(), "other", time.Now().Add(4*time.Minute))
	testutil.RequireNoError(t, err)
	cluster.RequireExit(2, "refuses certificates of other", "member", "add", "other", "--address", "127.0.0.1:1")
}
