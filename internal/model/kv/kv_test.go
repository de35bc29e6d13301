package kv_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestExtendCoversBothRanges(t *testing.T) {
	newRange := func(start, end string) kv.Range { return kv.Range{Start: []byte(start), End: []byte(end)} }
	for _, test := range []struct{ first, second, expected kv.Range }{
		{newRange("b", "c"), newRange("d", "e"), newRange("b", "e")},
		{newRange("b", "e"), newRange("c", "d"), newRange("b", "e")},
		{newRange("b", "d"), newRange("c", ""), newRange("b", "")},
		{newRange("", "b"), newRange("c", "d"), newRange("", "d")},
	} {
		for _, actual := range []kv.Range{test.first.Extend(test.second), test.second.Extend(test.first)} {
			if !actual.Covers(test.expected) || !test.expected.Covers(actual) {
				t.Errorf("%q extended by %q is %q, expected %q", test.first, test.second, actual, test.expected)
			}
		}
	}
}
