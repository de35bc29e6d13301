package fleet

import (
	"errors"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestVoterOfUnknownReleaseDoesNotPassAsUpgraded(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 2, 1)
	f.nodes[0].config.Endpoint.SetIsolated(true)
	testutil.ExpectFailure(t, "an unreachable voter of the second release goes unnoticed", func() error {
		if names, err := f.nodes[1].ListSecondReleaseVoters(t.Context()); err == nil && len(names) == 0 {
			return errors.New("the voter counts as upgraded, although the asked node has never had a session with it")
		}
		return nil
	})
}
