package service

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestOnlyTheLastRunningOldVoterCannotBeRemoved(t *testing.T) {
	const stopped, old, upgraded = 0, block.Format2, block.FormatVersion
	for _, test := range []struct {
		formats  [3]int
		expected bool
	}{
		{[3]int{upgraded, old, upgraded}, true},
		{[3]int{stopped, old, upgraded}, true},
		{[3]int{old, old, upgraded}, false},
		{[3]int{upgraded, old, old}, false},
		{[3]int{old, upgraded, upgraded}, false},
		{[3]int{upgraded, stopped, upgraded}, false},
	} {
		voters := make([]apitypes.SiteStatus, len(test.formats))
		for i, format := range test.formats {
			if voters[i].Name = string(rune('a' + i)); format != stopped {
				voters[i].State, voters[i].Report = apitypes.SiteCurrent, &apitypes.Status{LogFormat: format}
			}
		}
		if actual := isLastOldVoter(voters, "b"); actual != test.expected {
			t.Errorf("isLastOldVoter with the formats %v = %t, expected %t", test.formats, actual, test.expected)
		}
	}
}
