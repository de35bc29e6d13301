package versions

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestPreviousSkipsEveryRenewalAroundAnUpgrade(t *testing.T) {
	const goodIndex = 2
	for name, isAfterExpiry := range map[string]bool{"before the upgrade": false, "after the expiry": true} {
		t.Run(name, func(t *testing.T) {
			f, old := &fixture{t: t, index: 1}, Version{Time: time.Unix(0, 1)}
			f.commitVersion(old, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "good", time.Hour))
			f.commitVersion(old, BuildMarkOp(testPrefix), buildDeadlinePut("r/a", "bad", time.Hour))
			if isAfterExpiry {
				renewal := Version{Time: old.Time.Add(2 * time.Hour)}
				renewal.SetTTLDigest([]kv.Op{{Key: []byte("r/a"), Value: []byte("bad"), TTL: time.Hour}})
				f.commitVersion(renewal, BuildMarkOp(testPrefix), ownerIndexes.Put(string(testPrefix), nil),
					buildDeadlinePut("r/a", "bad", 3*time.Hour))
			} else {
				f.commitVersion(Version{Time: old.Time.Add(time.Minute)}, BuildMarkOp(testPrefix),
					buildDeadlinePut("r/a", "bad", time.Minute+time.Hour))
			}
			kept, err := List(f.state, testPrefix)
			testutil.RequireNoError(t, err)
			index, _, err := FindTarget(testPrefix, kept, txn.PreviousVersion)
			testutil.RequireNoError(t, err)
			testutil.ExpectFailure(t, "A rollback can stop at a feed from before the upgrade", func() error {
				if index != goodIndex {
					return fmt.Errorf("previous = %d, expected %d", index, goodIndex)
				}
				return nil
			})
		})
	}
}
