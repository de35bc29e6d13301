package resp

import (
	"net"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestScansEndOnlyAfterAHangupDuringALongRead(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer accepted.Close()
	served := f.server.newSession()
	defer served.closeRead()
	detector := hangupDetector{session: served, socket: accepted}
	check := func(description string, isEndExpected bool) {
		t.Helper()
		testutil.RequireNoError(t, served.openRead())
		if detector.endAbandonedScans(); (served.scanContext.Err() != nil) != isEndExpected {
			t.Fatalf("%s: error = %v, expected one = %t", description, served.scanContext.Err(), isEndExpected)
		}
	}
	check("new read", false)
	check("long read of a waiting client", false)

	_, err = client.Write([]byte("PING\r\n"))
	testutil.RequireNoError(t, err)
	client.Close()
	testutil.WaitUntil(t, "the hangup arrives", func() bool { return hasPeerClosed(accepted) })
	served.closeRead()
	check("new read after the hangup", false)
	check("long read after the hangup", true)
}
