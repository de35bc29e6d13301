package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

const descriptorLimit = 128

// runInChildProcess repeats the test in a process of its own, because descriptorLimit applies to a whole process.
func runInChildProcess(t *testing.T) (isParent bool) {
	const childVariable = "EPILOG_TEST_DESCRIPTOR_LIMIT"
	if os.Getenv(childVariable) != "" {
		limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
		testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
		return false
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return true
}

func TestClientConnectionsLeaveDescriptorsForTheNode(t *testing.T) {
	if runInChildProcess(t) {
		return
	}
	listeners, err := openListeners(t.Context(), &Config{HTTP: "127.0.0.1:0"}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	go func() {
		defer listeners[0].Close()
		for connection, err := listeners[0].Accept(); err == nil; connection, err = listeners[0].Accept() {
			_, _ = connection.Write([]byte{0})
			go func() { _, _ = io.ReadAll(connection) }()
		}
	}()
	acceptedCount := 0
	for range descriptorLimit {
		client, err := net.Dial("tcp", listeners[0].Addr().String())
		testutil.RequireNoError(t, err)
		if _, err := client.Read([]byte{0}); err != nil {
			client.Close()
			continue
		}
		acceptedCount++
		t.Cleanup(func() { client.Close() })
	}
	if acceptedCount < descriptorLimit/4 {
		t.Errorf("accepted %d connections, expected at least %d", acceptedCount, descriptorLimit/4)
	}
	requireFreeDescriptors(t)
}

func TestNewConnectionReplacesAnIdleOneAtTheDescriptorLimit(t *testing.T) {
	if runInChildProcess(t) {
		return
	}
	logger := slog.New(slog.DiscardHandler)
	listeners, err := openListeners(t.Context(), &Config{HTTP: "127.0.0.1:0", Metrics: "127.0.0.1:0"}, logger)
	testutil.RequireNoError(t, err)
	// Ignoring EOF lets the clients close their sockets, so that only the server's connections hold descriptors.
	for _, opened := range listeners {
		defer opened.Close()
		limiter := newConnectionLimiter(opened.Listener, maxConnections)
		shareIdleConnections(opened.Listener, limiter)
		go func() {
			for connection, err := limiter.Accept(); err == nil; connection, err = limiter.Accept() {
				limiter.recordState(connection, http.StateIdle)
				_, _ = connection.Write([]byte{0})
			}
		}()
		for range 2 * descriptorLimit {
			client, err := net.Dial("tcp", opened.Addr().String())
			testutil.RequireNoError(t, err)
			_, err = client.Read([]byte{0})
			testutil.RequireNoError(t, err)
			client.Close()
		}
	}
	requireFreeDescriptors(t)
}

func requireFreeDescriptors(t *testing.T) {
	for range descriptorLimit / 5 {
		file, err := os.Open(os.DevNull)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { file.Close() })
	}
}
