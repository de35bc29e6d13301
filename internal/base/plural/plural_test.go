package plural

import "testing"

func TestFormatCount(t *testing.T) {
	for count, expected := range map[int]string{0: "0 keys", 1: "1 key", 12001: "12001 keys"} {
		if actual := FormatCount(count, "key"); actual != expected {
			t.Errorf("FormatCount(%d) = %q, expected %q", count, actual, expected)
		}
	}
}
