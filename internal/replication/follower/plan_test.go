package follower

import (
	"math/rand/v2"
	"testing"

	"github.com/hulvane/epilog/internal/model/block"
)

func TestPlanSendsOnlyWhatAdvancesTheFollower(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawPosition := func() block.Position {
		return block.Position{History: 1 + random.Uint64N(2), Sequence: random.Uint64N(4)}
	}
	drawBool := func() bool { return random.IntN(2) == 0 }
	for range 20_000 {
		request := StreamRequest{Position: drawPosition(), IsDamaged: drawBool(), PrefersSnapshot: drawBool()}
		held := holdings{head: drawPosition(), hasNextBlock: drawBool(), skippedLogBytes: random.Uint64N(2) << 30}
		if drawBool() {
			held.checkpoint.Position = block.Position{History: held.head.History, Sequence: held.head.Sequence / 2}
		}
		isLater := held.checkpoint.Position.Compare(request.Position) > 0
		isSameHistory := held.checkpoint.Position.History == request.Position.History
		isCheckpointUsable := isLater || request.IsDamaged && isSameHistory
		canCatchUp := held.head.History >= request.Position.History
		isLogUsable := held.hasNextBlock && !request.IsDamaged && held.head.History == request.Position.History
		isSnapshotNeedless := isLogUsable && !request.PrefersSnapshot && held.skippedLogBytes == 0
		next, needsCheckpoint := planStream(&request, held)
		isValid := map[step]bool{
			sendLog: isLogUsable && (!isLater || isSnapshotNeedless) &&
				needsCheckpoint == request.PrefersSnapshot,
			sendCheckpoint: isCheckpointUsable && !isSnapshotNeedless && !needsCheckpoint,
			refuse:         !isLogUsable && !isCheckpointUsable && needsCheckpoint == canCatchUp,
		}[next]
		if !isValid {
			t.Fatalf("step %d, needsCheckpoint %t for %+v from %+v", next, needsCheckpoint, request, held)
		}
	}
}
