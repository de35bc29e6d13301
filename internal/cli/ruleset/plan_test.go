package ruleset

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
)

func TestApplyLeavesTheExpiryOfANestedEntryToTheLeader(t *testing.T) {
	now := time.Now()
	for _, isForCommit := range []bool{false, true} {
		plan := Plan{
			Options: Options{IsForCommit: isForCommit}, Time: now,
			Planner: policy.Planner{Ownership: versions.NewOwnership([]byte("a/"), [][]byte{[]byte("a/nested/")})},
		}
		entry := Entry{Key: "a/nested/key", ExpiresAt: now.Add(time.Second).UnixNano()}
		err := plan.planKey(entry.Key, nil, &entry)
		if (err == nil) != isForCommit || len(plan.undecidedEntries) != 1 {
			t.Errorf("IsForCommit=%t: error %v and %d undecided entries, expected an error only without it, and 1",
				isForCommit, err, len(plan.undecidedEntries))
		}
	}
}
