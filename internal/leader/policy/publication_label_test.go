package policy

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestOnlyARequestLikeTheEarlierCommandsMayShiftDeadlines(t *testing.T) {
	wholeTTL, computedTTL, deadline := kv.Op{TTL: time.Hour}, kv.Op{TTL: time.Hour - 1234}, kv.Op{ExpiresAt: 1e18}
	complete, partial := txn.Publication{IsComplete: true, NotPublishedSince: 1}, txn.Publication{NotPublishedSince: 1}
	for name, test := range map[string]struct {
		publication txn.Publication
		ops         []kv.Op
		expected    bool
	}{
		"deadline as a ttl": {complete, []kv.Op{wholeTTL, computedTTL}, true},
		"omitted deadline":  {partial, []kv.Op{wholeTTL}, true},
		"no deadline":       {complete, []kv.Op{wholeTTL}, false},
		"named deadline":    {partial, []kv.Op{computedTTL, deadline}, false},
		"complete rollback": {txn.Publication{IsComplete: true, RestoredIndex: 1}, []kv.Op{computedTTL}, true},
		"no condition":      {txn.Publication{}, []kv.Op{computedTTL}, false},
		"intent":            {txn.Publication{NotPublishedSince: 1, Intent: &txn.Intent{}}, nil, false},
	} {
		var version versions.Version
		(&Resolution{publication: &test.publication}).LabelVersion(nil, test.ops, &version)
		if version.MayShiftDeadlines != test.expected {
			t.Errorf("%s: MayShiftDeadlines = %v, expected %v", name, version.MayShiftDeadlines, test.expected)
		}
	}
}
