package node

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/sequencer"
)

func TestSmallestVoterIsKeptWhileSilentAndForgottenWhenRemoved(t *testing.T) {
	encode := func(limit uint64) *[]byte { return new(binary.BigEndian.AppendUint64(nil, limit)) }
	silence, digest := new([]byte), new(make([]byte, 67))
	var limits voterLimits
	for _, step := range []struct {
		name      string
		responses map[string]*[]byte
		expected  sequencer.VoterMemory
	}{
		{"unknown", map[string]*[]byte{"a": silence, "b": digest, "c": encode(0)}, sequencer.VoterMemory{}},
		{"known", map[string]*[]byte{"a": encode(1), "b": encode(2)}, sequencer.VoterMemory{Name: "a", Limit: 1}},
		{"silent", map[string]*[]byte{"a": silence, "b": encode(2)}, sequencer.VoterMemory{Name: "a", Limit: 1}},
		{"enlarged", map[string]*[]byte{"a": encode(3), "b": silence}, sequencer.VoterMemory{Name: "b", Limit: 2}},
		{"removed", map[string]*[]byte{"a": silence}, sequencer.VoterMemory{Name: "a", Limit: 3}},
	} {
		if limits.recordResponses(step.responses); limits.getSmallest() != step.expected {
			t.Errorf("%s: smallest voter = %v, expected %v", step.name, limits.getSmallest(), step.expected)
		}
	}
}

func TestLimitOfASilentVoterOutlastsARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), voterLimitsFileName)
	testutil.RequireNoError(t, os.WriteFile(path, []byte(`{"a": 1, "b": "damaged"}`), 0o600))
	for _, step := range []struct {
		name             string
		responses        map[string]*[]byte
		loaded, expected int64
	}{
		{"damaged file", map[string]*[]byte{"a": new(binary.BigEndian.AppendUint64(nil, 7))}, 0, 7},
		{"silent", map[string]*[]byte{"a": new([]byte)}, 7, 7},
		{"removed", nil, 7, 0},
		{"added again", map[string]*[]byte{"a": new([]byte)}, 0, 0},
	} {
		var limits voterLimits
		limits.loadLimits(path)
		loaded := limits.getSmallest().Limit
		limits.recordResponses(step.responses)
		testutil.RequireNoError(t, limits.storeLimits())
		if polled := limits.getSmallest().Limit; loaded != step.loaded || polled != step.expected {
			t.Errorf("%s: limit = %d at the start and %d after a poll, expected %d and %d",
				step.name, loaded, polled, step.loaded, step.expected)
		}
	}
}
