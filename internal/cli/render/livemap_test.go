package render

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestRetryDelayEndsWhenHAProxyRestarts(t *testing.T) {
	const pollsBeforeRestart = 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	var pollCount atomic.Int32
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			processID := 7
			if pollCount.Add(1) > pollsBeforeRestart {
				processID++
			}
			answers := map[string]string{
				"show info": fmt.Sprintf("Pid: %d\n", processID),
				"show map":  "# id\n1 (m) pattern loaded from file 'm'. curr_ver=0 next_ver=4 entry_cnt=9\n",
			}
			for commands := bufio.NewScanner(connection); commands.Scan(); {
				fmt.Fprint(connection, answers[commands.Text()], "\n> ")
			}
			connection.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	live := &LiveMap{Address: listener.Addr().String(), Name: "m", attemptedVersion: "7 curr_ver=0"}
	live.waitForRetry(ctx, time.Hour)
	if count := pollCount.Load(); count != pollsBeforeRestart+1 {
		t.Errorf("the delay ended after %d polls, expected %d", count, pollsBeforeRestart+1)
	}
}
