package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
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

// The outdated nodes have applied the removal, and only the voter that was added again can tell them of its return.
func TestOutdatedNodesAcceptAReaddedVoter(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"crash", "partition"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 4, 1)
			outdated, readded, site := cluster.Nodes[0], cluster.Nodes[3], cluster.Nodes[4]
			failed, removed := cluster.Nodes[1], cluster.Nodes[2]
			cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+failed.HTTP,
				"EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
			changeMembers := func(arguments ...string) {
				testcluster.WaitUntil(t, "the members change", func() bool {
					return cluster.RunCommand(arguments...).ExitCode == 0
				})
			}
			changeMembers("member", "remove", readded.Name)
			readded.Kill()
			testutil.RequireNoError(t, os.RemoveAll(readded.DataDirectory))
			cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "before"))
			site.Stop()
			if fault == "crash" {
				outdated.Kill()
			} else {
				testutil.RequireNoError(t, cluster.SetIsolated(outdated.Name, true))
			}
			changeMembers("member", "add", readded.Name, "--address", readded.Peer)
			cluster.RequireSuccess("cert", "renew", readded.Name)
			testcluster.StartNodes(t, readded)
			waitForVoters(t, cluster)
			changeMembers("member", "remove", removed.Name)
			removed.Kill()
			index := cluster.RequireCommit("put", "key", "added")
			cluster.RequireSuccess("get", "key", "--endpoints", readded.HTTP, "--min-index", index)
			failed.Kill()

			// There is no leader. Without its record, the site needs the readded voter's blocks and confirmation.
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(site.DataDirectory, "caught-up")))
			site.Command = append(site.Command, "--serve-stale-on-start")
			testutil.RequireNoError(t, site.Start())
			cluster.RequireSuccess("get", "key", "--endpoints", site.HTTP, "--min-index", index,
				"--retry-timeout", "1m")
			site.Kill()
			if fault == "crash" {
				testutil.RequireNoError(t, outdated.Start())
			} else {
				testutil.RequireNoError(t, cluster.SetIsolated(outdated.Name, false))
			}
			cluster.RequireCommit("put", "key", "after", "--endpoints", readded.HTTP, "--retry-timeout", "1m")
		})
	}
}

func TestRefusedAdditionLeavesAVoterRemoved(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	leader, former := cluster.Nodes[0], cluster.Nodes[2]
	deployment := devcluster.BuildDeploymentPath(cluster.Directory)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+deployment, "EPILOG_ENDPOINTS="+leader.HTTP)
	cluster.RequireSuccess("member", "remove", former.Name)
	former.Kill()
	// The addition is refused, or commits without a response, and is then repeated.
	for _, isCommitted := range []bool{false, true} {
		proxy := startRefusingProxy(leader.HTTP, isCommitted)
		result := cluster.RunCommand("member", "add", former.Name, "--address", former.Peer, "--endpoints", proxy.URL,
			"--retry-timeout", "5s")
		proxy.Close()
		if actual := readSubject(t, deployment, former.Name).ReadmittedAfter; result.ExitCode == 0 || !actual.IsZero() {
			t.Fatalf("exit code = %d, ReadmittedAfter = %v, expected a failure and none", result.ExitCode, actual)
		}
	}
	expected := readSubject(t, deployment, former.Name)
	expected.ReadmittedAfter, expected.AdmittedAt = expected.IssuedAt, time.Time{}
	cluster.RequireSuccess("member", "add", former.Name, "--address", former.Peer)
	page, err := cluster.NewClient(leader).Read(t.Context(), []string{"key"}, client.WithLinearizable())
	testutil.RequireNoError(t, err)
	expected.ReadmissionIndex = page.Index
	if actual := readSubject(t, deployment, former.Name); actual != expected {
		t.Errorf("subject = %+v after the repetition, expected %+v", actual, expected)
	}
}

// startRefusingProxy returns a proxy of endpoint that refuses each change of the members, after
// passing it on if isCommitted.
func startRefusingProxy(endpoint string, isCommitted bool) *httptest.Server {
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: endpoint})
	forwarder.Transport = testutil.HTTPClient.Transport
	return httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet || !strings.HasPrefix(request.URL.Path, "/v1/members") {
			forwarder.ServeHTTP(writer, request)
			return
		} else if isCommitted {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
		}
		http.Error(writer, "refused", http.StatusBadRequest)
	}))
}

func TestRefusedAdditionLeavesACertificateThatNodesRefuse(t *testing.T) {
	t.Parallel()
	const name = "refused"
	cluster := testcluster.Start(t, 1, 0)
	leader, deployment := cluster.Nodes[0], devcluster.BuildDeploymentPath(cluster.Directory)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+deployment)
	proxy := startRefusingProxy(leader.HTTP, false)
	defer proxy.Close()
	address := testcluster.FormatAddress(testcluster.ReservePorts(t))
	if cluster.RunCommand("member", "add", name, "--address", address, "--endpoints", proxy.URL).ExitCode == 0 {
		t.Fatal("member add exited with 0, expected a refusal")
	}
	cluster.RequireSuccess("cert", "renew", name)
	configPath := filepath.Join(bundle.BuildPath(deployment, name), filepath.Base(getConfigPath(leader)))
	cluster.StartCommand("", "voter", "--config", configPath, "--data-dir", t.TempDir(), "--http", address)
	testcluster.WaitUntil(t, "the leader has rejected the handshake", func() bool {
		return strings.Contains(leader.ReadLogTail(), `certificate of \"`+name+`\" is revoked`)
	})
}

func readSubject(t *testing.T, deployment, name string) auth.Subject {
	t.Helper()
	credentials, err := auth.LoadCredentials(bundle.BuildPath(deployment, name))
	testutil.RequireNoError(t, err)
	return credentials.GetSubject()
}

// The new history continues from a state that has the removal of a voter and lacks its return.
func TestLostAdditionLeavesAVoterRemoved(t *testing.T) {
	t.Parallel()
	for _, recovery := range []string{"restore", "vouch"} {
		t.Run(recovery, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 2, 0)
			kept, former := cluster.Nodes[0], cluster.Nodes[1]
			cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+kept.HTTP,
				"EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
			cluster.RequireSuccess("member", "remove", former.Name)
			former.Kill()
			testutil.RequireNoError(t, os.RemoveAll(former.DataDirectory))
			index := cluster.RequireCommit("put", "key", "before")
			cluster.RequireSuccess("backup", "--output", "state.backup", "--min-index", index)
			kept.Stop()
			restoreImage := takeImage(t, kept.DataDirectory)
			testcluster.StartNodes(t, kept)
			cluster.RequireSuccess("member", "add", former.Name, "--address", former.Peer)
			kept.Kill()
			if recovery == "vouch" {
				restoreImage()
				vouchFor(cluster, kept)
			} else {
				cluster.RequireSuccess("restore", "plan", "state.backup", "--output", "plan.json", "--trust-backup")
				cluster.RequireSuccess("restore", "state.backup", "--plan", "plan.json", "--overwrite", "--yes",
					"--config", getConfigPath(kept), "--data-dir", kept.DataDirectory)
			}
			testcluster.StartNodes(t, kept)
			cluster.RequireCommit("put", "key", "after")
			testutil.RequireNoError(t, former.Start())
			testcluster.WaitUntil(t, former.Name+" is refused", func() bool {
				result := cluster.RunCommand("get", "key", "--endpoints", former.HTTP, "--retry-timeout", "1s")
				if result.ExitCode == 0 {
					t.Fatalf("the removed %s read %q", former.Name, result.Stdout)
				}
				log, _ := os.ReadFile(kept.LogPath)
				return strings.Contains(string(log), former.Name+`\" is revoked`)
			})
		})
	}
}
