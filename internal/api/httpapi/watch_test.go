package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/hulvane/epilog/internal/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/testutil"
)

// watchLine holds the members of a watch's line that the tests check.
type watchLine struct {
	Index    uint64
	Progress bool
	Ops      []struct{ Key string }
}

// openWatch returns a function that reads the next line of a watch.
func (f *fixture) openWatch(query string) (readLine func() watchLine) {
	server := httptest.NewServer(f.handler)
	f.t.Cleanup(server.Close)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, server.URL+"/v1/watch?"+query, nil)
	testutil.RequireNoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+servicetest.AdminToken)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The cleanup closes it.
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { response.Body.Close() })
	lines := bufio.NewReader(response.Body)
	return func() (line watchLine) {
		text, err := lines.ReadBytes('\n')
		testutil.RequireNoError(f.t, err)
		testutil.RequireNoError(f.t, json.Unmarshal(text, &line))
		return line
	}
}

func TestWatchAtALaggingNodeNeverMovesTheClientBack(t *testing.T) {
	t.Parallel()
	for _, isProgressOnly := range []bool{false, true} {
		f := newFixture(t)
		fromIndex := f.CommitOps(blocktest.Put("a", "")) + 4
		readLine := f.openWatch(fmt.Sprintf("from_index=%d&progress_only=%t", fromIndex, isProgressOnly))
		line := readLine()
		for f.Store.Head().Index < fromIndex {
			f.CommitOps(blocktest.Put("a", ""))
		}
		for line.Index == fromIndex-1 && line.Progress {
			line = readLine()
		}
		if line.Index != fromIndex || line.Progress != isProgressOnly {
			t.Errorf("line with progress_only=%t is %+v, expected index %d", isProgressOnly, line, fromIndex)
		}
	}
}
