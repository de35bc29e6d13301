package http

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// Each response is paused before the next checkpoint, and so keeps another state in memory.
func TestSlowReadersKeepABoundedNumberOfStates(t *testing.T) {
	checkPausedResponses(t, time.Second, pausedResponseCount-6)
}

func TestReadersThatWaitLessThanASecondAreNotDisconnected(t *testing.T) {
	checkPausedResponses(t, time.Second/(2*pausedResponseCount), 0)
}

const pausedResponseCount = 8

// checkPausedResponses starts a response every interval of virtual time, and then reads them all.
func checkPausedResponses(t *testing.T, interval time.Duration, excessCount int) {
	for target, abortedCount := range map[string]int{
		"/v1/scan?prefix=large": excessCount,
		"/v1/kv/large":          excessCount,
		"/v1/watch?from_index=": excessCount,
		"/v1/backup":            0,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f, listener := newFixture(t), newPipeListener()
			server := &http.Server{Handler: f.handler}
			go func() { _ = server.Serve(listener) }() // It fails only when it is closed.
			defer server.Close()
			isWatch := strings.HasPrefix(target, "/v1/watch")
			var bodies []*bufio.Reader
			for number := range pausedResponseCount {
				f.CommitCompressed(blocktest.Put("sample", strings.Repeat(fmt.Sprint("origin=", number), 20)))
				index := f.CommitOps(blocktest.Put("large", strings.Repeat(fmt.Sprint(number), 5*writeSize)))
				path := target
				if isWatch {
					path += fmt.Sprint(index)
				}
				connection := listener.dialConnection()
				defer connection.Close()
				_, err := fmt.Fprintf(connection,
					"GET %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n", path, admin)
				testutil.RequireNoError(t, err)
				//nolint:bodyclose // The connection is closed.
				response, err := http.ReadResponse(bufio.NewReader(connection), nil)
				testutil.RequireNoError(t, err)
				body := bufio.NewReader(response.Body)
				_, err = body.Peek(1)
				testutil.RequireNoError(t, err)
				bodies = append(bodies, body)
				time.Sleep(interval)
			}
			for number, body := range bodies {
				var err error
				if isWatch {
					_, err = body.ReadString('\n')
				} else {
					_, err = io.Copy(io.Discard, body)
				}
				if (err != nil) != (number < abortedCount) {
					t.Errorf("%s: response %d ended with error %v, expected one for only the first %d", target, number,
						err, abortedCount)
				}
			}
		})
	}
}
