package etcd

import (
	"io"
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

func TestUnusedConnectionIsRoutedUntilTheIdleTimeout(t *testing.T) {
	for _, test := range []struct {
		name, earlyBytes string
		delay            time.Duration
		isRouted         bool
	}{
		{"late request", "", idleTimeout, true},
		{"no request", "", idleTimeout + 2*handshakeTimeout, false},
		{"incomplete request", "P", 2 * handshakeTimeout, false},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			accepted, client := net.Pipe()
			c, queue := newConnection(accepted, nil, ignoreState), newConnectionQueue(accepted.LocalAddr())
			defer c.Close()
			go (&Server{stopping: t.Context()}).routeConnection(c, nil, queue)
			if test.earlyBytes != "" {
				_, _ = io.WriteString(client, test.earlyBytes) // A failure would repeat below.
			}
			time.Sleep(test.delay)
			_, err := io.WriteString(client, "POST")
			if (err == nil) != test.isRouted {
				t.Errorf("%s: error = %v", test.name, err)
			}
			if err == nil {
				<-queue.connections
			}
		})
	}
}
