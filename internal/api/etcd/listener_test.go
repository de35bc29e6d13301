package etcd

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestConnectionIsIdleOnlyWhileOpenAndWithoutRecentCalls(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var states []http.ConnState
		socket, _ := net.Pipe()
		c := newConnection(socket, nil, func(_ net.Conn, state http.ConnState) { states = append(states, state) })
		c.updateCounts(1, 0)
		c.updateCounts(-1, 0)
		time.Sleep(idleDelay / 2)
		c.updateCounts(1, 1)
		time.Sleep(2 * handshakeTimeout)
		c.updateCounts(-1, -1)
		time.Sleep(2 * idleDelay)
		c.updateCounts(1, 0)
		c.Close()
		c.updateCounts(-1, 0)
		time.Sleep(2 * idleDelay)
		expected := []http.ConnState{
			http.StateActive, http.StateHijacked, http.StateActive, http.StateIdle, http.StateActive, http.StateClosed,
		}
		if !slices.Equal(states, expected) {
			t.Errorf("states = %v, expected %v", states, expected)
		}
	})
}
