package follower

import (
	"encoding/base64"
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
		observer.noteLostHead(head)
	}
}
