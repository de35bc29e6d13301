package follower

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A follower learns of a restore or a vouch from its stream. If that has lost its token or its site, it gets no stream,
// and the refusal looks like a revocation, after which it keeps serving. So each poll names the follower's head in a
// header, which an upstream can read without accepting the token. A refusal repeats that header if the head is lost.

// HeadHeader has the ID of the follower's cluster, a space, and its position in base64.
const HeadHeader = "Epilog-Follower-Head"

// LostRangeHeader accompanies HeadHeader in a refusal, if the upstream knows the LostRange around that head.
const LostRangeHeader = "Epilog-Lost-Range"

// LostRange is the indexes between two that a restore or a vouch has kept. A follower that is refused applies it to
// the followers below it, which can no longer reach its head.
type LostRange struct{ BackupIndex, FirstIndex uint64 }

// Contains reports whether index is lost.
func (l LostRange) Contains(index uint64) bool { return l.BackupIndex < index && index < l.FirstIndex }

// String returns the value of LostRangeHeader.
func (l LostRange) String() string { return fmt.Sprintf("%d %d", l.BackupIndex, l.FirstIndex) }

// GetLostRange returns the range of the last refusal that had one, or an empty range. Each poll repeats it.
func (r *Runner) GetLostRange() (lost LostRange) {
	if stored := r.lostRange.Load(); stored != nil {
		lost = *stored
	}
	return lost
}

// lostHeadObserver is a Receiver that must stop serving a state which the cluster has lost.
type lostHeadObserver interface {
	noteLostHead(head block.Position)
}

func (f *StoreReceiver) noteLostHead(head block.Position) {
	if f.OnLostHead != nil {
		f.OnLostHead(head)
	}
}

// ParseHeadHeader returns the head in header, if that has one of the cluster with clusterID.
func ParseHeadHeader(header http.Header, clusterID string) (head block.Position, isValid bool) {
	encoded, isOwnCluster := strings.CutPrefix(header.Get(HeadHeader), clusterID+" ")
	decoded, err := base64.StdEncoding.DecodeString(encoded)
	reader := wire.NewReader(decoded)
	head = block.ReadPosition(reader)
	return head, isOwnCluster && err == nil && reader.Finish() == nil
}

func (r *Runner) addHead(request *http.Request) {
	head, _ := r.config.Receiver.GetHead()
	encoded := base64.StdEncoding.EncodeToString(block.AppendPosition(nil, head))
	request.Header.Set(HeadHeader, r.config.GetClusterID()+" "+encoded)
}

func (r *Runner) checkLostHead(refusal *http.Response) {
	observer, isObserver := r.config.Receiver.(lostHeadObserver)
	if head, isLost := ParseHeadHeader(refusal.Header, r.config.GetClusterID()); isLost && isObserver {
		var lost LostRange
		if _, err := fmt.Sscan(refusal.Header.Get(LostRangeHeader), &lost.BackupIndex, &lost.FirstIndex); err == nil {
			r.lostRange.Store(&lost)
		}
		observer.noteLostHead(head)
	}
}
