package fleet

import (
	"errors"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

func TestDigestsDifferForAnotherLease(t *testing.T) {
	t.Parallel()
	var digests []string
	for _, leaseID := range []int64{1, 2} {
		leased := blocktest.Put("c", "1")
		leased.LeaseID = leaseID
		s := startDigestedStore(t, "1")
		s.applyOps(leased)
		digests = append(digests, s.computeDigest(s.getPoint()))
	}
	testutil.ExpectFailure(t, "The digest of verify omits lease IDs", func() error {
		if digests[0] == digests[1] {
			return errors.New("a key has the same digest with LeaseID 1 and 2")
		}
		return nil
	})
}
