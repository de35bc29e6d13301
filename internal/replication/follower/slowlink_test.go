package follower

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
)

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestLogOutlastsAScopedSnapshotThatIsSlowerThanTheRetention(t *testing.T) {
	t.Parallel()
	chain, upstream, receiver := blocktest.NewChain(), newScopedNode(t), newScopedNode(t)
	upstream.close()
	upstream.retention = time.Millisecond
	upstream.open()
	applyPut := func(key string) {
		chain.Time += int64(time.Minute)
		testutil.RequireNoError(t, upstream.Store.Apply(chain.SealOps(blocktest.Put(key, "1"))))
	}
	applyPut("a/first")
	applyPut("a/snapshot")
	isInSnapshot, isTrimmed := make(chan struct{}), make(chan struct{})
	pauseOnce := sync.OnceFunc(func() {
		close(isInSnapshot)
		<-isTrimmed
	})
	receiver.bulkObserver = writerFunc(func(data []byte) (int, error) {
		pauseOnce()
		return len(data), nil
	})
	scope := system.NewScope("shop", []string{"a/"})
	disconnect := receiver.connect(upstream, scope)
	defer disconnect()

	<-isInSnapshot
	applyPut("a/meanwhile")
	testutil.RequireNoError(t, upstream.Store.Apply(chain.SealBody(&block.Body{Checkpoint: true})))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if blocks, _ := upstream.Store.ReadBlocks(1, 1); len(blocks) == 0 {
			break
		}
		applyPut("a/later")
	}
	blocks, _ := upstream.Store.ReadBlocks(1, 1)
	close(isTrimmed)
	receiver.waitForHead(chain.Head, scope)
	disconnect() // A snapshot is counted after it is published.
	if count := receiver.CountSnapshots(); count != 1 || len(blocks) > 0 {
		t.Errorf("%d snapshots, and %d blocks from before the first, expected 1 and 0", count, len(blocks))
	}
}

func TestSessionIsUnresumableOnlyWithinALargeFilteredBlock(t *testing.T) {
	t.Parallel()
	for size, expected := range map[int]bool{blocksFrameSize / 2: false, 4 * blocksFrameSize: true} {
		var stream bytes.Buffer
		output, payload := newCompressedWriter(&stream), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // It never fails.
		testutil.RequireNoError(t, output.writeFrame(FrameFilteredBlock, payload))
		testutil.RequireNoError(t, output.flush())
		session, wasUnresumable := &Session{}, false
		readOuter := func() (Frame, error) {
			frame, err := ReadFrame(&stream)
			if stream.Len() == 0 { // The connection breaks before the last part.
				wasUnresumable = session.isUnresumable.Load()
				return Frame{}, io.ErrUnexpectedEOF
			}
			return frame, err
		}
		err := newScopedNode(t).readScopedStream(t.Context(), session, readOuter, nil, false)
		if err == nil || wasUnresumable != expected || session.isUnresumable.Load() {
			t.Errorf("within a block of %d bytes isUnresumable = %t, expected %t; error = %v", size, wasUnresumable,
				expected, err)
		}
	}
}

func TestUnresumableTransferTriesEachUpstreamOnce(t *testing.T) {
	const recoveredAt, silentAt = simulationStart + time.Second, simulationStart + 5*time.Minute
	for isInSnapshot, expected := range map[bool][]string{
		false: {reasonNoStream, reasonSlow, reasonSlow, reasonSilent},
		true:  {reasonNoStream, reasonSilent},
	} {
		core := NewCore(func(block.Position) bool { return true })
		core.SetCandidates([]Candidate{{ID: "preferred"}, {ID: "second", Rank: 1}, {ID: "third", Rank: 2}})
		var reasons []string
		for now := simulationStart; len(reasons) < len(expected) && now < silentAt+time.Minute; now += simulationStep {
			actions := core.Tick(now, Observation{
				Head: buildPosition(1), IsUnresumable: true, IsInSnapshot: isInSnapshot, Silence: max(0, now-silentAt),
			})
			for _, poll := range actions.Polls {
				var err error
				if poll.ID == "preferred" && now < recoveredAt {
					err = errSimulated
				}
				fresh := Status{Name: poll.ID, Head: buildPosition(100), Staleness: new(100 * time.Millisecond)}
				core.HandlePoll(now+time.Millisecond, poll.ID, now, fresh, err)
			}
			if actions.Connect != "" {
				reasons = append(reasons, actions.Reason)
			}
		}
		if !slices.Equal(reasons, expected) {
			t.Errorf("with IsInSnapshot = %t the sessions have the reasons %q, expected %q", isInSnapshot, reasons,
				expected)
		}
	}
}

func TestUnresumableTransferEndsAtTheFastestUpstream(t *testing.T) {
	const slow, fast = 150 << 10, 4 << 20
	for name, row := range map[string]struct {
		bytesPerSecond map[string]float64
		expected       []string
	}{
		"degraded fallbacks": {map[string]float64{"a": fast, "b": slow, "c": slow}, []string{"a", "b", "c", "a"}},
		"degraded preferred": {map[string]float64{"a": slow, "b": fast, "c": slow}, []string{"a", "b", "c", "b"}},
		"healthy last":       {map[string]float64{"a": slow, "b": slow, "c": fast}, []string{"a", "b", "c"}},
		"narrow own link":    {map[string]float64{"a": 1.5 * slow, "b": slow, "c": slow}, []string{"a", "b", "c"}},
	} {
		core := NewCore(func(block.Position) bool { return true })
		core.SetCandidates([]Candidate{{ID: "a"}, {ID: "b", Rank: 1}, {ID: "c", Rank: 2}})
		var sessions []string
		observed := Observation{Head: buildPosition(1), IsUnresumable: true}
		for now := simulationStart; now < simulationStart+5*time.Minute; now += simulationStep {
			if len(sessions) > 0 {
				rate := row.bytesPerSecond[sessions[len(sessions)-1]]
				observed.ReceivedBytes += uint64(rate * simulationStep.Seconds())
			}
			actions := core.Tick(now, observed)
			for _, poll := range actions.Polls {
				fresh := Status{Name: poll.ID, Head: buildPosition(100), Staleness: new(100 * time.Millisecond)}
				core.HandlePoll(now+time.Millisecond, poll.ID, now, fresh, nil)
			}
			if actions.Connect != "" {
				sessions = append(sessions, actions.Connect)
			}
		}
		if !slices.Equal(sessions, row.expected) {
			t.Errorf("%s: the sessions have the upstreams %q, expected %q", name, sessions, row.expected)
		}
	}
}
