package forward

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
)

func TestFollowerWaitsForALeaderOnlyOnce(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		call := func(context.Context, string, []byte) ([]byte, error) {
			time.Sleep(leaderTimeout)
			return nil, errNoLeader
		}
		router := NewFollowerRouter(func() string { return "upstream" }, call)
		start := time.Now()
		_, err := router.Write(t.Context(), &txn.Request{})
		if elapsed := time.Since(start); errcode.Of(err) != errcode.NoQuorum || elapsed > leaderTimeout {
			t.Errorf("error = %v after %v, expected the upstream's refusal after %v", err, elapsed, leaderTimeout)
		}
		time.Sleep(time.Minute) // The search for a path ends.
	})
}

func TestFollowersWriteWithALostResponseIsNeverReportedAsRefused(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var mutex sync.Mutex
		var requestIDs []string
		call := func(_ context.Context, _ string, request []byte) ([]byte, error) {
			mutex.Lock()
			defer mutex.Unlock()
			reader := wire.NewReader(request)
			if _, method := readHeader(reader); method != methodWrite {
				return nil, nil
			}
			if requestIDs = append(requestIDs, txn.ReadRequest(reader).ID); len(requestIDs) == 1 {
				return nil, io.ErrUnexpectedEOF
			}
			return nil, errNoLeader
		}
		_, err := NewFollowerRouter(func() string { return "upstream" }, call).Write(t.Context(), &txn.Request{})
		time.Sleep(time.Minute) // The search for a path ends.
		if errcode.Of(err) != errcode.OutcomeUnknown {
			t.Errorf("error = %v, expected outcome_unknown", err)
		}
		if len(requestIDs) < 2 || requestIDs[0] == "" || len(slices.Compact(requestIDs)) != 1 {
			t.Errorf("request IDs = %.200q, expected several attempts with one ID", requestIDs)
		}
	})
}
