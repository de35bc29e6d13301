package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
)

// checkRedundancy is store.Options.CheckRedundancy. The writes that only an unreadable state has on this node
// were committed before this start. So a node that a leader has confirmed since has them, unless they are lost.
func (n *Node) checkRedundancy(ctx context.Context, minPosition block.Position) error {
	if n.divergence.coversPosition(minPosition) {
		return errors.New("the state may have diverged from the cluster's")
	}
	ctx, cancel := context.WithTimeout(ctx, service.DefaultReadTimeout)
	defer cancel()
	history, addresses := n.getKnownHistory(), n.listUpstreamAddresses(ctx)
	if minPosition.History > history {
		return fmt.Errorf("the state is of history %d, but the peers are in history %d", minPosition.History, history)
	} else if minPosition.History < history {
		later, err := n.fleet.FetchLineage(ctx, history, minPosition.Index+1, addresses)
		if err != nil {
			return err
		}
		if n.savesWritesAfter(minPosition.Index, later) {
			return fmt.Errorf("history %d may lack writes after index %d", history, minPosition.Index)
		}
	}
	holders := n.fleet.ListConfirmedNodes(ctx, block.Position{History: history, Index: minPosition.Index}, n.startTime,
		addresses)
	if len(holders) == 0 || n.voter != nil && !n.voter.includesHalfOfVoters(holders) {
		return fmt.Errorf("too few nodes have been current since this node started: %v", holders)
	}
	return nil
}

// savesWritesAfter reports whether this node may have to save a state at or beyond index, once the later
// history has replaced it. A lineage without a record of that replacement proves nothing.
func (n *Node) savesWritesAfter(index uint64, later system.Lineage) bool {
	return len(later.Restores) == 0 || slices.ContainsFunc(later.Restores, func(restore system.Restore) bool {
		return restore.FirstIndex > index && n.savesWritesLostBy(restore)
	})
}

// includesHalfOfVoters reports whether names intersects every majority, so that the loss of a minority leaves one.
func (v *voter) includesHalfOfVoters(names []string) bool {
	var voterCount, includedCount int
	for _, member := range v.consensus.Status().Members {
		if !member.Learner || member.RetiredID != 0 {
			voterCount++
			if slices.Contains(names, member.Name) {
				includedCount++
			}
		}
	}
	return 2*includedCount >= voterCount
}
