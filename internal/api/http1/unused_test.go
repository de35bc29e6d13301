package http1

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// A client's pool keeps a connection that it has opened for a request which another connection has served meanwhile.
func TestUnusedConnectionIsIdleAfterTheHeaderTimeout(t *testing.T) {
	t.Parallel()
	const headerTimeout, request = 500 * time.Millisecond, "POST /first HTTP/1.1\r\nHost: localhost\r\n\r\n"
	source := httptest.NewTLSServer(nil)
	t.Cleanup(source.Close)
	for _, usesTLS := range []bool{false, true} {
		connect := func(t *testing.T, idleTimeout time.Duration) (net.Conn, <-chan http.ConnState) {
			t.Parallel()
			client, accepted := connectPair(t)
			if usesTLS {
				client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
				accepted = tls.Server(accepted, source.TLS)
			}
			states := make(chan http.ConnState, 10)
			startServerWith(t, &http.Server{
				Handler: http.HandlerFunc(echoRequest), ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
				ConnState: func(_ net.Conn, state http.ConnState) { states <- state },
			}, accepted)
			if usesTLS {
				testutil.RequireNoError(t, client.(*tls.Conn).Handshake())
			}
			<-states // It is StateNew.
			return client, states
		}
		waitForIdle := func(t *testing.T, states <-chan http.ConnState) {
			if state := <-states; state != http.StateIdle {
				t.Fatalf("state after the header timeout = %v, expected idle", state)
			}
		}
		waitForClose := func(t *testing.T, client net.Conn) {
			_, err := io.Copy(io.Discard, client) // It fails at the client's own deadline.
			testutil.RequireNoError(t, err)
		}
		t.Run(fmt.Sprint("late request, TLS ", usesTLS), func(t *testing.T) {
			client, states := connect(t, time.Hour)
			waitForIdle(t, states)
			time.Sleep(2 * headerTimeout)
			fmt.Fprint(client, request)
			if actual, err := readBody(bufio.NewReader(client)); actual != "/first 0 " {
				t.Errorf("response = %q, error = %v", actual, err)
			}
		})
		t.Run(fmt.Sprint("no request, TLS ", usesTLS), func(t *testing.T) {
			client, states := connect(t, headerTimeout)
			waitForIdle(t, states)
			waitForClose(t, client)
		})
		t.Run(fmt.Sprint("incomplete head, TLS ", usesTLS), func(t *testing.T) {
			client, _ := connect(t, time.Hour)
			fmt.Fprint(client, request[:10])
			waitForClose(t, client)
		})
		t.Run(fmt.Sprint("late incomplete head, TLS ", usesTLS), func(t *testing.T) {
			client, states := connect(t, time.Hour)
			waitForIdle(t, states)
			fmt.Fprint(client, request[:10])
			waitForClose(t, client)
		})
	}
}

func TestConnectionWithoutATLSHandshakeEndsAtTheHeaderTimeout(t *testing.T) {
	t.Parallel()
	client, accepted := connectPair(t)
	startServerWith(t, &http.Server{ReadHeaderTimeout: 100 * time.Millisecond, IdleTimeout: time.Hour},
		tls.Server(accepted, &tls.Config{}))
	_, err := io.Copy(io.Discard, client)
	testutil.RequireNoError(t, err)
}
