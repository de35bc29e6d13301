package bootclock

import "testing"

func TestBootIDDiffersForEachTimeOffset(t *testing.T) {
	const kernelID = "5e0c\n"
	if id := buildBootID(kernelID, "monotonic 0 0\nboottime 0 0\n"); id != kernelID {
		t.Errorf("ID without an offset = %q, expected %q", id, kernelID)
	}
	ahead, behind := buildBootID(kernelID, "boottime 7200 0\n"), buildBootID(kernelID, "boottime -7200 0\n")
	if ahead == kernelID || behind == kernelID || ahead == behind {
		t.Errorf("IDs with offsets = %q and %q, expected them to differ, also from %q", ahead, behind, kernelID)
	}
}
