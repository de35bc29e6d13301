package resp

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/budget"
)

func TestInvalidInputClosesTheConnection(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	for input, expected := range map[string]string{
		"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nPING\r\n": "closed",
		"GET /a HTTP/1.0\r\n\r\n":                            "closed",
		"*1\r\n$99999999\r\n":                                "-ERR too_large",
		"*9999999999\r\n":                                    "-ERR too_large",
		"*99999999999999999999\r\n":                          "-ERR invalid_request",
		"*-1\r\n":                                            "-ERR invalid_request",
		"*1\r\n:1\r\n":                                       "-ERR invalid_request",
		"*1\r\n$1\r\nab\r\n":                                 "-ERR invalid_request",
		strings.Repeat("x", maxInlineSize):                   "-ERR invalid_request",
	} {
		for _, isBusy := range []bool{false, true} {
			c := f.connect()
			if isBusy {
				c.enterEventLoop()
			}
			c.sendText("PING\r\n" + input)
			replies := c.readReply() + c.readReply()
			if !strings.HasPrefix(replies, "+PONG"+expected) || c.readReply() != "closed" {
				t.Errorf("replies to %.40q = %q, expected PONG, %q and a closed connection", input, replies, expected)
			}
		}
	}
}

func TestTLSListenerLimitsRequestsBeforeAuthentication(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	f := startFixture(t, Config{TLS: &tls.Config{Certificates: certificates.TLS.Certificates}})
	connect := func() *testClient {
		roots := certificates.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		socket := tls.Client(f.connect().Conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		return &testClient{socket, t, bufio.NewReader(socket)}
	}
	c := connect()
	c.runScript(authenticate + "SET k " + strings.Repeat("v", 1<<20) + " => +OK")
	c.enterEventLoop()
	c.runScript("STRLEN k => :1048576")

	c = connect()
	c.sendText("*1\r\n$1000000\r\n" + strings.Repeat("x", maxHandshakeSize))
	if reply := c.readReply(); !strings.HasPrefix(reply, "-NOAUTH") || c.readReply() != "closed" {
		t.Errorf("reply = %q, expected NOAUTH and a closed connection", reply)
	}
}

// Random fragments, large replies and scans move connections in and out of the event loops.
func TestPipelinesKeepTheirOrder(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	large := strings.Repeat("v", 300<<10)
	f.putPairs("a", "1", "b", "2", "large", large, "s/x", "")
	rare := [][2]string{
		{"GET large", large}, {"SMEMBERS s", "*[x]"}, {"ECHO " + large, large},
		{"UNKNOWN", "-ERR unknown command 'UNKNOWN'"},
	}
	common := [][2]string{{"GET a", "1"}, {"GET b", "2"}, {"GET c", "$-1"}, {"MGET b a", "*[2 1]"}}
	var clients sync.WaitGroup
	for seed := range uint64(8) {
		c, random := f.connect(), rand.New(rand.NewPCG(seed, 0))
		var requests strings.Builder
		var expected []string
		for range 3000 {
			exchange := common[random.IntN(len(common))]
			if random.IntN(100) == 0 {
				exchange = rare[random.IntN(len(rare))]
			}
			requests.WriteString(encodeRequest(strings.Split(exchange[0], " ")...))
			expected = append(expected, exchange[1])
		}
		clients.Go(func() {
			for rest := requests.String(); rest != ""; {
				size := min(len(rest), 1+random.IntN(1<<random.IntN(15)))
				_, _ = io.WriteString(c, rest[:size]) // The reader reports a failure.
				rest = rest[size:]
			}
			_ = c.Conn.(*net.TCPConn).CloseWrite()
		})
		clients.Go(func() {
			defer c.Close()
			for i, reply := range append(expected, "closed") {
				if actual := c.readReply(); actual != reply {
					t.Errorf("seed %d: reply %d = %.40q, expected %.40q", seed, i, actual, reply)
					return
				}
			}
		})
	}
	clients.Wait()
}

func TestStalledClientsHoldBoundedMemoryAndDelayNobody(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	index := f.putPairs("large", strings.Repeat("v", kv.MaxValueSize))
	active := f.connect()
	active.runScript("MGET large large large large large => -ERR too_large...")
	var stalled []*testClient
	for range 2 * budget.MaxSize / kv.MaxValueSize {
		for _, requests := range []string{
			strings.Repeat("GET large\r\n", 100), fmt.Sprintf("EPILOG.MININDEX %d 60000\r\nGET k\r\n", index+100),
		} {
			c := f.connect()
			c.enterEventLoop()
			c.sendText(requests)
			stalled = append(stalled, c)
		}
	}
	f.WaitUntil("the budget refuses replies", func() bool { return f.server.Stats().Overloads > 100 })
	active.enterEventLoop()
	f.putPairs("k", "1")
	active.runScript("GET k => 1\n" + authenticate + "SET k 2 => +OK\nGET k => 2")
	if used := f.Service.Stats().ReservedBytes; used > budget.MaxSize {
		t.Errorf("large buffers hold %d bytes, expected at most %d", used, budget.MaxSize)
	}
	for _, c := range stalled {
		c.Close()
	}
	f.WaitUntil("the budget is free", func() bool { return f.Service.Stats().ReservedBytes == 0 })
}

func TestStalledClientIsDisconnectedWhenAnotherWaitsForItsMemory(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	f.putPairs("large", strings.Repeat("v", kv.MaxValueSize))
	stalled := f.connect()
	stalled.sendText("GET large\r\n")
	_, _ = stalled.replies.Peek(1)
	waiter := budget.Reservation{Share: f.Service.Budget.Reads}
	defer waiter.Release()
	if err := waiter.Resize(t.Context(), budget.MaxSize); err != nil {
		t.Errorf("reserve the memory of the stalled reply: %v", err)
	}
}

func TestManyArgumentsAreChargedToTheBudget(t *testing.T) {
	share, input := budget.New(0).Reads, []byte(encodeRequest(make([]string, unmeteredArgumentCount+1)...))
	p, used := parser{argumentCharge: budget.Reservation{Share: share}}, &share.ReservedBytes
	if size, err := p.parseRequest(input); size != len(input) || used.Load() == 0 {
		t.Errorf("size = %d, %v with %d bytes charged, expected %d and a charge", size, err, used.Load(), len(input))
	}
	p.dropArguments()
	if used.Load() != 0 {
		t.Error("dropArguments kept the charge")
	}
	p.argumentCharge.Share = budget.NewShare(budget.Tier{MaxSize: budget.MaxSize})
	if _, err := p.parseRequest(input); errcode.Of(err) != errcode.Overloaded {
		t.Errorf("error with a full budget = %v, expected overloaded", err)
	}
}

func TestShutdownAnswersOpenRequests(t *testing.T) {
	runInBothModes(t, func(t *testing.T, f *fixture, idle *testClient) {
		large := strings.Repeat("v", kv.MaxValueSize)
		f.putPairs("large", large)
		busy, result := f.connect(), make(chan error)
		busy.sendText("GET large\r\n")
		_, _ = busy.replies.Peek(1)
		go func() { result <- f.server.Shutdown(t.Context()) }()
		if idle.readReply() != "closed" || busy.readReply() != large || busy.readReply() != "closed" {
			t.Error("expected the whole reply, and then both connections closed")
		}
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

func TestLookupsDoNotAllocate(t *testing.T) {
	f := startFixture(t, Config{IsLoopback: true})
	f.putPairs("s/a", "1")
	s := f.server.newSession()
	input := []byte(strings.Repeat(encodeRequest("GET", "s/a"), 17) + encodeRequest("mget", "s/a", "b") +
		encodeRequest("SISMEMBER", "s", "a") + encodeRequest("GET", "s/absent"))
	if count := testing.AllocsPerRun(1000, func() { s.executeRequests(input); s.reply.discardAll() }); count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}

// FuzzSession checks that no input panics, and that the replies do not depend on
// how the input is fragmented.
func FuzzSession(f *testing.F) {
	node := startFixture(f, Config{IsLoopback: true})
	node.putPairs("a", "1", "s/a", "2", "s/10.0.0.0/8", "3")
	f.Add([]byte(strings.Repeat(encodeRequest("GET", "a"), 3)+encodeRequest("MGET", "a", "")+"*0\r\n\r\nPING\n"),
		uint8(1))
	f.Add([]byte("HELLO 3\nMULTI\nHGETALL s\nSCAN 0 MATCH s*[^b-c]\nEPILOG.MATCHCIDR s/ 10.0.0.1\nEXEC\n*1\r\n$-1\r\n"),
		uint8(7))
	f.Fuzz(func(t *testing.T, input []byte, fragmentSize uint8) {
		upper := strings.ToUpper(string(input))
		if strings.Contains(upper, "INFO") || strings.Contains(upper, "MININDEX") {
			t.Skip("the reply varies, or takes until a timeout")
		}
		answer := func(fragmentSize int) (replies []byte) {
			c := &connection{session: node.server.newSession(), input: node.server.newBuffer()}
			defer c.releaseBuffers()
			c.id = 0
			for fragment := range slices.Chunk(input, fragmentSize) {
				c.input.data = append(c.input.data, fragment...)
				c.answerInput(func() bool {
					replies = append(replies, c.reply.data...)
					c.reply.discardAll()
					return true
				})
			}
			return replies
		}
		if whole, fragmented := answer(len(input)+1), answer(int(fragmentSize)+1); !slices.Equal(whole, fragmented) {
			t.Errorf("replies to fragments = %q, expected %q", fragmented, whole)
		}
	})
}
