package ownership

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestUnchangedRollbackOfUnmarkedPrefixCommitsNothing(t *testing.T) {
	cluster := testcluster.Start(t, 1, 0)
	d := newDriver(t, cluster, testcluster.GetExecutable())
	const script = `mark /; put /x/1=a@2s; delete-prefix /; put /n/1=a@2s; wait; rollback /x/ age=1`
	testutil.RequireNoError(t, d.runScript(t.Context(), script, scriptRootPrefix, 0))
	rollback := d.executions[len(d.executions)-1]
	if rollback.exitCode != 0 {
		t.Fatalf("%s exited with %d: %s", rollback.command, rollback.exitCode, rollback.output)
	}
	testutil.ExpectFailure(t, "A rollback of an unmarked prefix can commit an empty edit", func() error {
		if rollback.isCommitted {
			return fmt.Errorf("%s changes nothing, but committed index %d", rollback.command, rollback.PrintedIndex)
		}
		return nil
	})
}

// isKnownEmptyEdit reports whether the commit at index is the bug above, and right in every other respect. Random
// commands meet it now and then. Delete this function once that test passes.
func (c *rootChecker) isKnownEmptyEdit(executed *execution, index uint64) bool {
	isEdit := executed.Kind == kindRollback && !c.state.isMarked(executed.Prefix)
	hasShortLivedRemoval := slices.ContainsFunc(listKeys(executed.Prefix, c.state.removals), func(key string) bool {
		return c.state.removals[key].value.isShortLived()
	})
	if !isEdit || !hasShortLivedRemoval || c.compareKeys(c.state, index) != nil {
		return false
	}
	_, err := c.findPrediction(c.createOracle(executed, index-1), executed.command, func(predicted prediction) error {
		if predicted.after != nil {
			return errors.New("expected a commit")
		}
		return compareResponse(executed, predicted)
	})
	return err == nil
}
