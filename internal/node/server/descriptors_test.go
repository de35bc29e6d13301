package server

import (
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestClientConnectionsLeaveDescriptorsForTheNode(t *testing.T) {
	const descriptorLimit, childVariable = 128, "EPILOG_TEST_DESCRIPTOR_LIMIT"
	if os.Getenv(childVariable) == "" { // The limit applies to a whole process.
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	listeners, err := openListeners(t.Context(), &Config{HTTP: "127.0.0.1:0"}, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	limit := unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}
	testutil.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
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
	for range descriptorLimit / 5 {
		file, err := os.Open(os.DevNull)
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { file.Close() })
	}
}
