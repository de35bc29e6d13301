package service_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// cutOffNode gets no block after startTime, and its leader answers answerCount times.
type cutOffNode struct {
	*servicetest.Node
	startTime   time.Time
	answerCount atomic.Int64
}

func (n *cutOffNode) Staleness() (time.Duration, bool) {
	return time.Since(n.startTime) + time.Millisecond, true
}

func (n *cutOffNode) ReadPosition(ctx context.Context) (block.Position, error) {
	if n.answerCount.Add(-1) < 0 {
		<-ctx.Done()
	}
	position := n.Store.Head()
	position.Index++
	return position, ctx.Err()
}

func TestCacheWaitsForABlockOnlyWhileTheLeaderAnswers(t *testing.T) {
	for answerCount, expected := range map[int64]time.Duration{1: time.Second, 1000: 3 * time.Second} {
		virtualtime.RunTest(t, func(t *testing.T) {
			node := &cutOffNode{Node: servicetest.Start(t, servicetest.Options{})}
			node.startTime = time.Now()
			node.answerCount.Store(answerCount)
			service.New(service.Config{Store: node.Store, Node: node, Leader: node}).WaitUntilCurrent(t.Context())
			if waited := time.Since(node.startTime); waited.Round(time.Second/4) != expected {
				t.Errorf("with %d answers the read waits %v, expected %v", answerCount, waited, expected)
			}
			time.Sleep(service.DefaultReadTimeout) // The round trip ends.
		})
	}
}
