//go:build linux

package handover_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

const probeKey, probeValue = "probe", "a value"

// rawConnection never reconnects or retries, so it notices whatever a client library would hide.
type rawConnection struct {
	net.Conn
	reader *bufio.Reader
}

func dialRaw(network, address string, tlsConfig *tls.Config) (*rawConnection, error) {
	socket, err := net.Dial(network, address)
	if err != nil {
		return nil, err
	} else if tlsConfig != nil {
		socket = tls.Client(socket, tlsConfig)
	}
	return &rawConnection{socket, bufio.NewReader(socket)}, nil
}

func connectRaw(t testing.TB, network, address string) *rawConnection {
	connection, err := dialRaw(network, address, nil)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func (c *rawConnection) sendText(text string) error {
	_ = c.SetDeadline(time.Now().Add(testcluster.Timeout)) // If that fails, so does the write.
	_, err := io.WriteString(c, text)
	return err
}

// exchangeHTTP sends text, and expects responseCount responses with the status 200 and a body that contains expected.
func (c *rawConnection) exchangeHTTP(text string, responseCount int, expected string) error {
	err := c.sendText(text)
	for ; err == nil && responseCount > 0; responseCount-- {
		response, err := http.ReadResponse(c.reader, nil)
		if err != nil {
			return err
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != http.StatusOK || !strings.Contains(string(body), expected) {
			return fmt.Errorf("response is %s %q, expected %q: %w", response.Status, body, expected, err)
		}
	}
	return err
}

// exchangeRESP sends text, and expects exactly the bytes of expected.
func (c *rawConnection) exchangeRESP(text, expected string) error {
	if err := c.sendText(text); err != nil {
		return err
	}
	for rest := expected; rest != ""; {
		line, err := c.reader.ReadString('\n')
		if err != nil {
			return err
		} else if !strings.HasPrefix(rest, line) {
			return fmt.Errorf("reply to %q is %q, expected %q", text, line, rest)
		}
		rest = rest[len(line):]
	}
	return nil
}

var (
	httpRequest = "GET /v1/kv/" + probeKey + " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	respRequest = "GET " + probeKey + "\r\n"
	respReply   = fmt.Sprintf("$%d\r\n%s\r\n", len(probeValue), probeValue)
)

func readOverHTTP(c *rawConnection) error { return c.exchangeHTTP(httpRequest, 1, probeValue) }
func readOverRESP(c *rawConnection) error { return c.exchangeRESP(respRequest, respReply) }

func formatPost(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func newEtcdClient(t testing.TB, node *devcluster.Node, tlsConfig *tls.Config) *clientv3.Client {
	etcd, err := clientv3.New(clientv3.Config{
		Endpoints: []string{node.Etcd}, TLS: tlsConfig, Logger: zap.NewNop(), MaxUnaryRetries: 1, // One attempt.
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

func readOverGRPC(etcd *clientv3.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
	defer cancel()
	response, err := etcd.Get(ctx, probeKey, clientv3.WithSerializable())
	if err == nil && (len(response.Kvs) != 1 || string(response.Kvs[0].Value) != probeValue) {
		err = fmt.Errorf("response is %v, expected %q", response.Kvs, probeValue)
	}
	return err
}

// listReaders returns a function for each way to read probeKey at node.
func listReaders(t testing.TB, node *devcluster.Node) map[string]func() error {
	single, pipelined, posting := connectRaw(t, "tcp", node.HTTP), connectRaw(t, "tcp", node.HTTP),
		connectRaw(t, "tcp", node.HTTP)
	redis, pipelinedRedis := connectRaw(t, "tcp", node.RESP), connectRaw(t, "tcp", node.RESP)
	gateway, etcd := connectRaw(t, "tcp", node.Etcd), newEtcdClient(t, node, nil)
	gatewayRequest := formatPost("/v3/kv/range", `{"serializable":true,"key":"`+encodeBase64(probeKey)+`"}`)
	useNewConnection := func(address string, use func(*rawConnection) error) func() error {
		return func() error {
			connection, err := dialRaw("tcp", address, nil)
			if err != nil {
				return err
			}
			defer connection.Close()
			_ = connection.Conn.(*net.TCPConn).SetLinger(0) // Otherwise a long run uses up the ports.
			return use(connection)
		}
	}
	readOverGateway := func(c *rawConnection) error {
		return c.exchangeHTTP(gatewayRequest, 1, encodeBase64(probeValue))
	}
	post := formatPost("/v1/read", `{"keys":["`+probeKey+`"]}`)
	pipeline := httpRequest + post + httpRequest
	return map[string]func() error{
		"HTTP":                  func() error { return readOverHTTP(single) },
		"HTTP, pipelined":       func() error { return pipelined.exchangeHTTP(pipeline, 3, probeValue) },
		"HTTP, POST":            func() error { return posting.exchangeHTTP(post, 1, probeValue) },
		"HTTP, new connections": useNewConnection(node.HTTP, readOverHTTP),
		"Redis":                 func() error { return readOverRESP(redis) },
		"Redis, pipelined with PING": func() error {
			return pipelinedRedis.exchangeRESP(respRequest+"PING\r\n"+respRequest, respReply+"+PONG\r\n"+respReply)
		},
		"Redis, new connections":        useNewConnection(node.RESP, readOverRESP),
		"etcd gateway":                  func() error { return readOverGateway(gateway) },
		"etcd gateway, new connections": useNewConnection(node.Etcd, readOverGateway),
		"etcd gRPC":                     func() error { return readOverGRPC(etcd) },
	}
}

// load calls some functions again and again. Each stops at its first error, which fails the test.
type load struct {
	t      testing.TB
	counts []*atomic.Int64
	// longestWait is the duration of the slowest call.
	longestWait atomic.Int64
	// stop returns once all calls have.
	stop func()
}

func startLoad(t testing.TB, pause time.Duration, calls map[string]func() error) *load {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	l := &load{t: t, stop: func() { cancel(); group.Wait() }}
	t.Cleanup(l.stop)
	for name, call := range calls {
		count := new(atomic.Int64)
		l.counts = append(l.counts, count)
		group.Go(func() {
			for ; syncutil.Sleep(ctx, pause); count.Add(1) {
				startedAt := time.Now()
				if err := call(); err != nil {
					t.Errorf("%s fails after %d calls: %v", name, count.Load(), err)
					return
				}
				for wait := int64(time.Since(startedAt)); ; {
					if longest := l.longestWait.Load(); wait <= longest || l.longestWait.CompareAndSwap(longest, wait) {
						break
					}
				}
			}
		})
	}
	l.waitForProgress()
	return l
}

// waitForProgress returns once each function has been called often enough to make its connection a busy one.
func (l *load) waitForProgress() {
	l.t.Helper()
	const callCount = 50
	var targets []int64
	for _, count := range l.counts {
		targets = append(targets, count.Load()+callCount)
	}
	for i, count := range l.counts {
		testcluster.WaitUntil(l.t, "every client makes progress", func() bool {
			return count.Load() >= targets[i] || l.t.Failed()
		})
	}
	if l.t.Failed() {
		l.t.FailNow()
	}
}
