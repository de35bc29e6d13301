package service

import (
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// The leader refuses a retry whose digest differs, although the first attempt has committed.
func TestRetryOfAChangeWithSeveralLabelsHasTheSameDigest(t *testing.T) {
	change := apitypes.LabelChange{Labels: map[string]string{"ring": "canary", "tier": "large", "zone": ""}}
	ctx := WithArguments(WithRequestID(t.Context(), "label-1"), change)
	_, expected := identifyChange(ctx)
	for attempt := range 100 {
		if _, digest := identifyChange(ctx); digest != expected {
			t.Fatalf("digest of attempt %d = %x, expected %x", attempt, digest, expected)
		}
	}
}
