package resp

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

type fixture struct {
	*servicetest.Node
	t       testing.TB
	server  *Server
	address string
}

// startFixture calls preparations before any other goroutine uses the server.
func startFixture(t testing.TB, config Config, preparations ...func(*fixture)) *fixture {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{Node: servicetest.Start(t, servicetest.Options{}), t: t, address: listener.Addr().String()}
	config.Service = f.Service
	f.server = New(config)
	for _, prepare := range preparations {
		prepare(f)
	}
	go func() { _ = f.server.Serve(listener) }()
	t.Cleanup(func() {
		f.server.Close()
		if count, size := f.server.Stats().OpenConnections, f.Service.Stats().ReservedBytes; count != 0 || size != 0 {
			t.Errorf("%d connections and %d reserved bytes after Close, expected none", count, size)
		}
	})
	return f
}

// putPairs commits keys and values in one transaction.
func (f *fixture) putPairs(pairs ...string) uint64 {
	var ops []kv.Op
	for i := 0; i < len(pairs); i += 2 {
		ops = append(ops, kv.Op{Key: []byte(pairs[i]), Value: []byte(pairs[i+1])})
	}
	return f.CommitOps(ops...)
}

type testClient struct {
	net.Conn
	t       testing.TB
	replies *bufio.Reader
}

func (f *fixture) connect() *testClient {
	socket, err := net.Dial("tcp", f.address)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	return &testClient{socket, f.t, bufio.NewReader(socket)}
}

func encodeRequest(arguments ...string) string {
	encoded := fmt.Appendf(nil, "*%d\r\n", len(arguments))
	for _, argument := range arguments {
		encoded = fmt.Appendf(encoded, "$%d\r\n%s\r\n", len(argument), argument)
	}
	return string(encoded)
}

func (c *testClient) sendText(text string) {
	c.t.Helper()
	if _, err := io.WriteString(c, text); err != nil {
		c.t.Fatal(err)
	}
}

// readReply returns a bulk string as its content, an aggregate as its type and its
// elements in brackets, anything else as its line, and "closed" at the end.
func (c *testClient) readReply() string {
	c.t.Helper()
	line, err := c.replies.ReadString('\n')
	if os.IsTimeout(err) {
		c.t.Fatal(err)
	} else if err != nil {
		return "closed"
	}
	line = strings.TrimSuffix(line, "\r\n")
	count, _ := strconv.Atoi(line[1:])
	switch {
	case count >= 0 && strings.ContainsAny(line[:1], "$="):
		content := make([]byte, count+2)
		if _, err := io.ReadFull(c.replies, content); err != nil {
			c.t.Fatal(err)
		}
		return string(content[:count])
	case strings.ContainsAny(line[:1], "*~%"):
		if line[0] == '%' {
			count *= 2
		}
		elements := make([]string, count)
		for i := range elements {
			elements[i] = c.readReply()
		}
		return fmt.Sprint(line[:1], elements)
	}
	return line
}

func (c *testClient) call(command string) string {
	c.t.Helper()
	c.sendText(encodeRequest(strings.Fields(command)...))
	return c.readReply()
}

// runScript runs lines of the form "command => reply". A reply may end in "..." to match a prefix.
func (c *testClient) runScript(script string) {
	c.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, _, _ := strings.Cut(line, " =>")
		c.checkReply(line, c.call(command))
	}
}

func (c *testClient) checkReply(line, actual string) {
	c.t.Helper()
	command, expected, _ := strings.Cut(strings.TrimSpace(line), " =>")
	expected, isPrefix := strings.CutSuffix(strings.TrimSpace(expected), "...")
	if actual != expected && (!isPrefix || !strings.HasPrefix(actual, expected)) {
		c.t.Errorf("%.100s = %.200q, expected %q", command, actual, expected)
	}
}

// enterEventLoop makes the connection busy enough to move to an event loop.
func (c *testClient) enterEventLoop() {
	c.t.Helper()
	for range eventloop.JoinThreshold + 1 {
		c.runScript("ECHO busy => busy")
	}
}

// runInBothModes runs test on a new connection, and on one that an event loop serves.
func runInBothModes(t *testing.T, test func(*testing.T, *fixture, *testClient)) {
	for _, mode := range []string{"goroutine", "event loop"} {
		t.Run(mode, func(t *testing.T) {
			f := startFixture(t, Config{IsLoopback: true})
			client := f.connect()
			if mode == "event loop" {
				client.enterEventLoop()
			}
			test(t, f, client)
		})
	}
}

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), eventloop.SpareProcessorCount+2))
	os.Exit(m.Run())
}
