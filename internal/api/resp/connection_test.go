package resp

import (
	"bufio"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func TestBusyConnectionThatReadsNoKeyEndsWithItsToken(t *testing.T) {
	f := startFixture(t, Config{})
	c := f.connect()
	c.runScript("AUTH " + f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{""}}) + " => +OK")
	c.enterEventLoop()
	_, err := f.Service.RevokeToken(t.Context(), f.Admin, "reader")
	testutil.RequireNoError(t, err)
	reply := "+PONG"
	for reply == "+PONG" {
		reply = c.call("PING")
	}
	if !strings.HasPrefix(reply, "-NOAUTH") && reply != "closed" { // An unread PING resets the connection.
		t.Errorf("reply = %q, expected NOAUTH", reply)
	}
}

// The client always has one batch unanswered, and reads nothing while it writes the next.
func TestExecutedRequestsDoNotCountTowardThePipelineLimit(t *testing.T) {
	t.Parallel()
	const limit, batchCount, commandCount = 1 << 20, 20, 100
	f := startFixture(t, Config{IsLoopback: true}, func(f *fixture) {
		f.Service.Budget.Reads = budget.NewShare(budget.Tier{MaxSize: limit, Capacity: limit})
	})
	clientSocket, serverSocket := net.Pipe() // It has no buffer, so every write of replies blocks.
	var server sync.WaitGroup
	server.Go(func() { f.server.serveSocket(serverSocket) })
	defer server.Wait()
	defer clientSocket.Close()
	testutil.RequireNoError(t, clientSocket.SetDeadline(time.Now().Add(time.Minute)))
	c := &testClient{clientSocket, t, bufio.NewReader(clientSocket)}
	formatMessage := func(batch, command int) string { return fmt.Sprintf("%500d%500d", batch, command) }
	sendBatch := func(batch int) {
		var requests strings.Builder
		for command := range commandCount {
			requests.WriteString(encodeRequest("ECHO", formatMessage(batch, command)))
		}
		c.sendText(requests.String())
	}
	sendBatch(0)
	for batch := range batchCount {
		sendBatch(batch + 1)
		for command := range commandCount {
			if reply := c.readReply(); reply != formatMessage(batch, command) {
				t.Fatalf("reply %d of batch %d = %q, expected the message", command, batch, reply)
			}
		}
	}
}

// The deadline of an earlier large request, or of the handshake, has passed.
func TestReadAheadIgnoresTheDeadlineOfAnEarlierRequest(t *testing.T) {
	s := startAdminSession(t, servicetest.Start(t, servicetest.Options{}))
	clientSocket, serverSocket := net.Pipe() // It has no buffer, so every write of replies blocks.
	c := &connection{session: s, socket: serverSocket, input: s.server.newBuffer(), readDeadline: time.Now()}
	testutil.RequireNoError(t, serverSocket.SetReadDeadline(c.readDeadline))
	c.reply.writeOK()
	var server sync.WaitGroup
	server.Go(func() { c.sendReplies() })
	defer server.Wait()
	defer clientSocket.Close()
	testutil.RequireNoError(t, clientSocket.SetDeadline(time.Now().Add(transferTimeout)))
	client := &testClient{clientSocket, t, bufio.NewReader(clientSocket)}
	client.runScript("PING => +OK")
}
