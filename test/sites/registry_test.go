package sites_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestWaitCoversAFollowerAcrossRestartsOfItsUpstream(t *testing.T) {
	f := startFixture(t, 3, 1)
	replica := f.Nodes[3]
	token := f.createJoinToken("replica-1")
	middle := f.startServer("middle", token, replica)
	leaf := f.startServer("leaf", token, middle)
	f.waitForOutput("current 3/3", "status")
	f.requireWaitPasses("all 4 nodes and 2 followers")
	f.RequireExit(0, "all 4 nodes and 2 followers are equal", "verify")

	leaf.Signal(syscall.SIGSTOP)
	f.requireWaitFails("replica-1/leaf")
	for _, upstream := range []*devcluster.Node{middle, replica} {
		for _, losesDisk := range []bool{false, true} {
			if upstream.Kill(); losesDisk {
				testutil.RequireNoError(t, os.RemoveAll(upstream.DataDirectory))
			}
			testcluster.StartNodes(t, upstream)
			f.waitForOutput("behind 2/3", "status")
			f.requireWaitFails("replica-1/leaf")
		}
	}
	f.RequireExit(exitCheckFailed, "replica-1/leaf", "status", "--stale")
	f.RequireExit(exitCheckFailed, "replica-1/leaf", "verify")
	leaf.Signal(syscall.SIGCONT)
	f.requireWaitPasses("all 4 nodes and 2 followers")
	leaf.Stop()
	f.waitForOutput("current 2/2", "status")
	f.requireWaitPasses("all 4 nodes and 1 follower")
}

func TestWaitFindsASiteOfFollowersAtAnyUpstream(t *testing.T) {
	f := startFixture(t, 3, 2)
	first, second := f.Nodes[3], f.Nodes[4]
	f.RequireCommit("site", "add", "shop", "--follower")
	f.requireWaitFails("no follower is registered")

	token := f.createJoinToken("shop")
	f.startServer("mobile", token, first, second)
	fixed := f.startServer("fixed", token, first)
	f.requireWaitPasses("all 6 nodes and 2 followers")
	f.waitForOutput("shop/fixed follower - current", "status", "--site", "shop")

	// Only the voters still know the follower whose one upstream is gone.
	first.Kill()
	f.RequireCommit("site", "maintenance", first.Name, "on")
	f.requireWaitFails("shop/fixed")
	f.requireWaitFails("shop/fixed", "--site", "shop")
	f.RequireCommit("site", "retire", first.Name)
	f.Nodes[0].Kill()
	testcluster.StartNodes(t, f.Nodes[0])
	f.requireWaitFails("shop/fixed", "--site", "shop")

	// Its name returns at another node.
	fixed.Kill()
	fixed.Command = testcluster.ReplaceFlags(fixed.Command, "--upstream", f.Nodes[1].HTTP)
	testcluster.StartNodes(t, fixed)
	f.requireWaitPasses("1 of 1 checked node and 2 followers", "--site", "shop")
	f.RequireExit(0, "and 2 followers are equal", "verify", "--site", "shop")
}

func TestWaitCoversAFollowerWhoseJoinTokenWasRevoked(t *testing.T) {
	f := startFixture(t, 1, 2)
	f.startServer("server", f.createJoinToken("replica-1"), f.Nodes[2])
	f.waitForOutput("replica-1/server", "status", "--site", "replica-1")
	f.RequireSuccess("token", "revoke", "replica-1-servers")
	// The upstream is selected too, so this wait finds the follower.
	f.requireWaitFails("replica-1/server")
	f.requireWaitFails("replica-1/server", "--site", "replica-1")
	f.RequireExit(exitCheckFailed, "replica-1/server", "verify", "--site", "replica-1")

	f.Nodes[2].Kill()
	f.RequireCommit("site", "maintenance", "replica-2", "on")
	f.requireWaitFails("replica-1/server")
}

func TestFollowerThatVanishesExpires(t *testing.T) {
	f := startFixture(t, 1, 1)
	server := f.newServer("server", f.createJoinToken("replica-1"), f.Nodes[1])
	server.Command = append(server.Command, "--ephemeral", "3s")
	testcluster.StartNodes(t, server)
	server.Kill()
	f.requireWaitPasses("all 2 nodes\n")
	f.RequireExit(0, "expired: server", "status")
	f.RequireSuccess("status", "--stale")
}

func TestTwoServersOfOneNameAreBothAwaited(t *testing.T) {
	f := startFixture(t, 1, 1)
	token := f.createJoinToken("replica-1")
	first, second := f.startServer("localhost", token, f.Nodes[1]), f.startServer("localhost", token, f.Nodes[1])
	testcluster.WaitUntil(t, "both have run for longer than a restart takes", func() bool {
		status, err := f.NewClient(second).GetStatus(t.Context())
		return err == nil && time.Since(status.StartedAt) > 2*time.Second
	})
	f.requireWaitPasses("and 2 followers")
	first.Signal(syscall.SIGSTOP)
	f.requireWaitFails("replica-1/localhost")
}

func TestRendererOfAFollowerIsAwaitedAfterThatLosesItsDisk(t *testing.T) {
	f := startFixture(t, 1, 1)
	server := f.startServer("server", f.createJoinToken("replica-1"), f.Nodes[1])
	f.RequireCommit("put", "routes/a", "1")
	arguments := []string{
		"render", "--prefix", "routes/", "--format", "haproxy-map",
		"--output", filepath.Join(f.WorkingDirectory, "routes.map"), "--endpoints", server.HTTP,
	}
	renderer := f.StartCommand("", arguments...)
	f.waitForOutput("routes.map", "status", "--site", "replica-1", "--json")
	f.requireWaitPasses("and 1 follower", "--prefix", "routes/")

	renderer.Terminate() // SIGTERM keeps the registration, because the proxy still serves the file.
	server.Kill()
	testutil.RequireNoError(t, os.RemoveAll(server.DataDirectory))
	testcluster.StartNodes(t, server)
	f.requireWaitPasses("and 1 follower")
	f.requireWaitFails("not rendered to", "--prefix", "routes/")
	f.StartCommand("", arguments...)
	f.requireWaitPasses("and 1 follower", "--prefix", "routes/")
}

func TestSiteGainsAndLosesFortyServersWithoutACommit(t *testing.T) {
	const serverCount, fileCount = 40, 4
	f := startFixture(t, 1, 2)
	f.RequireCommit("site", "label", "replica-2", "site=replica-1")
	f.RequireExit(3, "is a replica of site replica-1", "token", "create", "wrong", "--join", "replica-2")
	token, index := f.createJoinToken("replica-1"), f.RequireCommit("put", "routes/a", "1")
	// The servers share one block of ports, and need only HTTP.
	var servers []*devcluster.Node
	for i, port := 0, testcluster.ReservePorts(t); i < serverCount; i++ {
		server := &devcluster.Node{Name: fmt.Sprint("server-", i), HTTP: testcluster.FormatAddress(port + i)}
		server.LogPath = filepath.Join(f.WorkingDirectory, server.Name+".log")
		server.Command = []string{
			testcluster.GetExecutable(), "follower", "--name", server.Name, "--http", server.HTTP,
			"--upstream", f.Nodes[1+i%2].HTTP + "," + f.Nodes[2-i%2].HTTP, "--token-file", f.WriteFile("token", token),
			"--data-dir", filepath.Join(f.WorkingDirectory, server.Name),
		}
		t.Cleanup(server.Kill)
		servers = append(servers, server)
	}
	testcluster.StartNodes(t, servers...)
	f.waitForOutput("current 42/42", "status")

	// These reports stand for 160 processes of `epilog render`. A silent one would fail the wait after 10 s.
	reportFiles := func(getIndex func(server *devcluster.Node, file int) uint64) {
		for _, server := range servers {
			connection := f.NewClient(server)
			for file := range fileCount {
				testutil.RequireNoError(t, connection.ReportRenderer(t.Context(), client.RendererReport{
					Output: fmt.Sprint("host:/file-", file), Prefix: []byte("routes/"), Index: getIndex(server, file),
					Ephemeral: time.Hour, // A permanent file would keep its follower registered after the stop.
				}))
			}
		}
	}
	number, err := strconv.ParseUint(index, 10, 64)
	testutil.RequireNoError(t, err)
	reportFiles(func(server *devcluster.Node, file int) uint64 {
		if server == servers[serverCount-1] && file == fileCount-1 {
			return number - 1
		}
		return number
	})
	f.waitForOutput(`"output":"host:/file-3","index":`+fmt.Sprint(number-1), "status", "--site", "replica-1", "--json")
	f.RequireExit(exitCheckFailed, "replica-1/server-39", "wait", index, "--prefix", "routes/", "--timeout", "1s")
	testcluster.WaitUntil(t, "every file is confirmed", func() bool {
		reportFiles(func(*devcluster.Node, int) uint64 { return number })
		result := f.RunCommand("wait", index, "--prefix", "routes/", "--timeout", "1s")
		return strings.Contains(result.Stdout, "all 3 nodes and 40 followers")
	})
	f.RequireExit(0, "and 40 followers are equal", "verify")

	for _, server := range servers {
		server.Stop()
	}
	f.waitForOutput("current 2/2 "+index, "status")
}

func TestDevAddsFollowersToEachReplica(t *testing.T) {
	f := startFixture(t, 1, 2, func(options *devcluster.Options) { options.FollowerCount = new(1) })
	described, err := devcluster.ReadDescription(f.Directory)
	testutil.RequireNoError(t, err)
	index := slices.IndexFunc(described.Nodes, func(node *devcluster.Node) bool { return node.Role == "follower" })
	if index != 3 || len(described.Nodes) != 5 {
		t.Fatalf("the first follower is node %d of %d, expected 3 of 5", index, len(described.Nodes))
	}
	f.requireWaitPasses("all 3 nodes and 2 followers")
	f.RequireSuccess("dev", "isolate", "replica-2-follower-1", "--data-dir", f.Directory)
	f.requireWaitFails("replica-2/replica-2-follower-1")
	f.RequireSuccess("dev", "heal", "replica-2-follower-1", "--data-dir", f.Directory)
	f.requireWaitPasses("all 3 nodes and 2 followers")
}

func TestChecksCoverScopedFollowers(t *testing.T) {
	f := startFixture(t, 1, 0)
	f.RequireCommit("site", "add", "shop", "--follower", "--prefix", "routes/", "--prefix", "block/")
	f.RequireCommit("put", "routes/a", "1")
	f.RequireCommit("put", "block/a", "1", "--ttl", "1h")
	middle := f.startServer("middle", f.createJoinToken("shop"), f.Nodes[0])
	narrowToken := f.RequireSuccess("token", "create", "narrow", "--join", "shop", "--read", "block/")
	leaf := f.startServer("leaf", narrowToken, middle)
	f.waitForOutput("current 2/2", "status")
	f.RequireCommit("put", "routes/a", "2")
	f.requireWaitPasses("all 2 nodes and 2 followers") // The change is outside their scope.
	f.RequireExit(0, "all 2 nodes and 2 followers are equal", "verify")
	leaf.Signal(syscall.SIGSTOP)
	f.requireWaitFails("shop/leaf")
}

// The upstream answers after such a timeout, when it has confirmed the result.
func TestWaitAtAFollowerCompletesWithAShortTimeout(t *testing.T) {
	f := startFixture(t, 1, 1)
	connection := f.NewClient(f.StartFollower("edge", f.Nodes[1]))
	index, err := connection.Put(t.Context(), "key", []byte("value"))
	testutil.RequireNoError(t, err)
	testcluster.WaitUntil(t, "a wait completes", func() bool {
		result, err := connection.WaitFleet(t.Context(), index, time.Millisecond)
		testutil.RequireNoError(t, err)
		return result.Complete
	})
}

func TestStatusOfASiteWithTwoReplicasHasTheDetailsOfTheNamedOne(t *testing.T) {
	f := startFixture(t, 1, 2)
	f.RequireCommit("site", "label", "replica-2", "site=replica-1")
	f.startServer("server", f.createJoinToken("replica-1"), f.Nodes[1])
	for _, expected := range []string{
		"replica-2 replica", "replica-1/server follower", "Name: replica-1 (replica", "Started:",
	} {
		f.waitForOutput(expected, "status", "--site", "replica-1")
	}
	f.waitForOutput("Name: replica-2 (replica", "status", "--site", "replica-2")
}
