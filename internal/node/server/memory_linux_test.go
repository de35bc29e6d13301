package server

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/budget"
)

func TestSheddingSparesTheConnectionsThatWereServedMost(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer socket.Close()
	// The floor is two connections.
	governor := &memoryGovernor{limit: budget.New(32 << 20).Limit, addresses: []net.Addr{socket.Addr()}}
	var accepted []net.Conn
	responseCounts := []int{0, 5, 1, 9, 0, 2}
	for _, responseCount := range responseCounts {
		client, err := net.Dial("tcp", socket.Addr().String())
		testutil.RequireNoError(t, err)
		defer client.Close()
		served, err := socket.Accept()
		testutil.RequireNoError(t, err)
		defer served.Close()
		accepted = append(accepted, served)
		for range responseCount {
			_, err = served.Write([]byte{1})
			testutil.RequireNoError(t, err)
			_, err = io.ReadFull(client, []byte{0})
			testutil.RequireNoError(t, err)
		}
	}
	for deadline := time.Now().Add(time.Minute); governor.shedConnections() > 0 && time.Now().Before(deadline); {
		time.Sleep(sheddingDelay)
	}
	for i, served := range accepted {
		if _, err := served.Write([]byte{1}); (err == nil) != (responseCounts[i] >= 5) {
			t.Errorf("a connection with %d responses has the error %v, expected only the first two to stay",
				responseCounts[i], err)
		}
	}
	if _, err := net.Dial("tcp", socket.Addr().String()); err != nil {
		t.Errorf("the listener has ended: %v", err)
	}
}
