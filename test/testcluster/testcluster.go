// Package testcluster runs the epilog binary for black-box tests: clusters of
// real processes on loopback, and commands against them.
//
// A test package calls Main from its TestMain, and Start in each test.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
)

const (
	// Timeout bounds each wait. It only turns a hang into a failure, so it is far
	// above any duration on a loaded machine.
	Timeout      = 90 * time.Second
	pollInterval = 25 * time.Millisecond

	// Ports are reserved in blocks, below the range of ephemeral ports. On 32 cores the packages together run
	// about 150 tests at once, most of which hold one block.
	firstPort, lastPort = 10_000, 32_000
	portBlockSize       = 100
)

// executable is the path of the binary that Main built.
var executable string

// GetExecutable returns the path of the binary that Main built.
func GetExecutable() string { return executable }

// Main builds the epilog binary, runs the tests and returns their exit code.
func Main(m *testing.M) int {
	directory, err := os.MkdirTemp("", "epilog-test")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "epilog")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "github.com/hulvane/epilog/cmd/epilog")
	if output, err := build.CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "build epilog: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

// Cluster is a running cluster. Its nodes can be killed, paused, isolated and
// restarted, and its commands use every node and the administrator's token.
type Cluster struct {
	*devcluster.Cluster
	*Shell
	// followerPort is the first port of the last result of NewFollower. Followers take the cluster's block
	// of ports from its end, and the other nodes from its start.
	followerPort int
}

// Start starts a cluster that stops when the test ends. If the test has failed,
// it then prints the end of each node's log.
func Start(t testing.TB, voterCount, replicaCount int, adjustments ...func(*devcluster.Options)) *Cluster {
	t.Helper()
	options := devcluster.Options{
		Directory: t.TempDir(), Executable: executable, VoterCount: &voterCount, ReplicaCount: &replicaCount,
		BasePort: ReservePorts(t),
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	started, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		for _, node := range started.Nodes {
			node.Kill()
			if t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, node.ReadLogTail())
			}
		}
		started.Stop()
	})
	shell := NewShell(t)
	shell.Environment = append(shell.Environment, "EPILOG_ENDPOINTS="+strings.Join(started.ListEndpoints(), ","),
		"EPILOG_TOKEN="+started.AdminToken)
	return &Cluster{Cluster: started, Shell: shell, followerPort: options.BasePort + portBlockSize - 1}
}

// NewClient returns an administrator's client of nodes, or of every node.
func (c *Cluster) NewClient(nodes ...*devcluster.Node) *client.Client {
	c.t.Helper()
	selected := c.Description
	if len(nodes) > 0 {
		selected.Nodes = nodes
	}
	connection, err := client.New(client.Config{Endpoints: selected.ListEndpoints(), Token: c.AdminToken})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(connection.Close)
	return connection
}

// ReservePorts returns the first of 99 consecutive free ports, enough for 33
// nodes. No other test, in any process, gets them until this one ends. If every
// block is reserved, it waits for another test to end.
func ReservePorts(t testing.TB) (port int) {
	t.Helper()
	WaitUntil(t, fmt.Sprintf("a block of ports between %d and %d is free", firstPort, lastPort), func() bool {
		port = tryReservePorts(t)
		return port != 0
	})
	return port
}

// tryReservePorts returns 0 if no block is free.
func tryReservePorts(t testing.TB) int {
	for _, blockIndex := range rand.Perm((lastPort - firstPort) / portBlockSize) {
		// A listener on the first port of a block is the reservation.
		port := firstPort + blockIndex*portBlockSize
		reservation, err := net.Listen("tcp", FormatAddress(port))
		if err != nil {
			continue
		}
		if arePortsFree(port+1, port+portBlockSize) {
			t.Cleanup(func() { reservation.Close() })
			return port + 1
		}
		reservation.Close()
	}
	return 0
}

func arePortsFree(start, end int) bool {
	// A child that another test forks meanwhile would hold the sockets until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for port := start; port < end; port++ {
		for _, socketType := range []int{syscall.SOCK_STREAM, syscall.SOCK_DGRAM} {
			socket, err := syscall.Socket(syscall.AF_INET, socketType, 0)
			if err == nil && socketType == syscall.SOCK_STREAM {
				// Servers set this option too. Without it, the closed connections of a finished test would
				// occupy its block for a minute, and a fast machine runs more tests than there are blocks.
				err = syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
			}
			if err == nil {
				err = errors.Join(syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}),
					syscall.Close(socket))
			}
			if err != nil {
				return false
			}
		}
	}
	return true
}

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// WaitUntil polls condition, and fails the test if it is still false at Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting until %s", Timeout, description)
		}
	}
}

// StartNodes starts stopped nodes, and returns once all of them serve reads.
func StartNodes(t testing.TB, nodes ...*devcluster.Node) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	for _, node := range nodes {
		testutil.RequireNoError(t, node.Start())
	}
	for _, node := range nodes {
		testutil.RequireNoError(t, node.WaitReady(ctx))
	}
}
