package node

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/service/registry"
)

func TestFollowerReportsTheLastStartsOnItsDirectory(t *testing.T) {
	directory, now := t.TempDir(), time.Unix(1e9, 0)
	var expected []registry.EarlierStart
	for instance := range uint64(12) {
		// The second load is that of a reload, which keeps the instance.
		for range 2 {
			identity := loadServerIdentity(directory, instance, now)
			if actual := identity.listEarlierStarts(now); !slices.Equal(actual, expected) {
				t.Fatalf("starts before process %d = %v, expected %v", instance, actual, expected)
			} else if late := identity.listEarlierStarts(now.Add(2 * earlierStartRetention)); late != nil {
				t.Fatalf("starts after the retention = %v, expected none", late)
			}
		}
		expected = append(expected, registry.EarlierStart{Instance: instance})
		expected, now = expected[max(len(expected)-maxEarlierStartCount, 0):], now.Add(time.Second)
		for i := range expected {
			expected[i].Lead += time.Second
		}
	}
}
