package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestEarlyInstallationRestartsOnceAtNewestCheckpoint(t *testing.T) {
	const liveSequence = 100_000
	summarize := func(number uint64) CheckpointSummary {
		return CheckpointSummary{
			Position: block.Position{History: 1, Sequence: 1000 * number}, ManifestHash: block.Hash{byte(number)},
		}
	}
	core := newReceiverCore(Span{liveSequence, liveSequence},
		peer.Info{Name: "early", Role: peer.Replica}, peer.Info{Name: "late", Role: peer.Replica},
		peer.Info{Name: "later", Role: peer.Replica})
	var now time.Duration
	// Each step gives the checkpoint of one source, that of the majority, and the resulting actions.
	for _, step := range []struct {
		early, majority uint64
		expected        []string
	}{{1, 1, []string{"fetch 1"}}, {2, 1, []string{"drop", "fetch 2"}}, {3, 3, []string{"fetch 3"}}} {
		var actual []string
		for end := now + 2*time.Second; now < end; now += TickInterval {
			for _, action := range core.Advance(now) {
				result := Result{ID: action.ID}
				switch action.Kind {
				case Poll:
					result.Offer = Offer{
						Head: block.Position{History: 1, Sequence: liveSequence}, Log: Spans{{1001, liveSequence}},
					}
					result.Offer.Checkpoint = summarize(step.majority)
					if action.Peer.Name == "early" {
						result.Offer.Checkpoint = summarize(step.early)
					}
				case FetchCheckpoint:
					actual = append(actual, fmt.Sprint("fetch ", action.Hash[0]))
					result.Installation = &Installation{
						Target: action.Checkpoint, Chunks: []Chunk{{Missing: true}},
						OldestSequence: action.Checkpoint.Position.Sequence,
					}
				case DropCheckpoints:
					actual = append(actual, "drop")
				default:
					continue
				}
				core.HandleResult(now, result)
			}
		}
		if !slices.Equal(actual, step.expected) {
			t.Fatalf("actions for checkpoint %d = %v, expected %v", step.early, actual, step.expected)
		}
	}
}
