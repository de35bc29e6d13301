package node

import (
	"encoding/binary"
	"testing"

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
