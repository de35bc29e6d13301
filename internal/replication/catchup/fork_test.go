package catchup

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

func TestForkedStoreIsReplacedByTheLongerLog(t *testing.T) {
	for _, checkpoint := range []string{"none", "before the fork", "before the forked head", "after the forked head"} {
		t.Run(checkpoint, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
				site, forked, otherVoter := cluster.addNode(peer.Replica), cluster.addNode(peer.Voter),
					cluster.addNode(peer.Voter)
				commitWrites := func(count int, nextPhase string) {
					if cluster.commitWrites(count); checkpoint == nextPhase {
						cluster.commitCheckpoint(site)
					}
				}
				commitWrites(100, "before the fork")
				common := *cluster.chain
				cluster.nodes = []*testNode{forked, otherVoter}
				cluster.commitWrites(100)
				cluster.nodes, cluster.chain = []*testNode{site}, &common
				commitWrites(50, "before the forked head")
				commitWrites(200, "after the forked head")
				forked.useSources(site, otherVoter)
				forked.Receiver.AcceptOutdatedSources(true)
				forked.Applier.SetForkedHead(new(forked.store.Head()))
				time.Sleep(30 * time.Second)
				head := forked.store.Head()
				if head != common.Head || digestState(forked.store) != digestState(site.store) {
					t.Errorf("head = %v with progress %+v, expected %v", head, forked.Progress(), common.Head)
				}
			})
		})
	}
}

func TestOnlyASearchFetchesTheStateOfAnEarlierHistory(t *testing.T) {
	for name, isCompacted := range map[string]bool{"log": false, "snapshot": true} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, cluster *testCluster) {
				site := cluster.addNode(peer.Replica)
				if cluster.commitWrites(300); isCompacted {
					cluster.compactLog(site)
				}
				cluster.commitWrites(300)
				expected, voter := cluster.chain.Head, cluster.addNode(peer.Voter)
				cluster.chain.Head = block.Position{History: 2, Sequence: 1, Index: 10_000}
				cluster.commitWrites(500)
				voter.useSources(site)
				for _, expected := range []block.Position{block.Origin, expected} {
					time.Sleep(30 * time.Second)
					if head := voter.store.Head(); head != expected {
						t.Fatalf("head = %v with progress %+v, expected %v", head, voter.Progress(), expected)
					}
					voter.Receiver.AcceptOutdatedSources(true)
				}
			})
		})
	}
}
