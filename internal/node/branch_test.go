package node_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestVouchedEmptyVoterCatchesUpFromAnOutdatedSite(t *testing.T) {
	c := startVotersAndSites(t, 1, 1)
	c.commitOp(blocktest.Put("key", "earlier"))
	// After a first vouch, an empty node needs a snapshot, because no log starts at the origin.
	c.stopNodes()
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(*node.Node) {})
	leader := c.commitOp(blocktest.Put("key", "value"))
	expected := leader.GetStore().Head()
	hasWrite := func(index int) func() bool {
		return func() bool { return c.nodes[index].GetStore().Head().Compare(expected) >= 0 }
	}
	testutil.WaitUntil(t, "the site has the write", hasWrite(1))
	// No node holds the blocks between the site's head and lost.
	previous := block.Position{History: expected.History, Sequence: 1 << 20, Index: 1 << 20}
	lost := block.Seal(previous, leader.GetTerm(), 0, &block.Body{}, leader.GetSigner())
	c.stopNodes()
	c.configs[0].DataDirectory = t.TempDir()
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(opened *node.Node) {
		if len(c.nodes) == 0 {
			testutil.RequireNoError(t, opened.DeliverBlock(lost))
		}
	})
	testutil.WaitUntil(t, "the voter has the write", hasWrite(0))
}

func TestStatusNamesTheSiteForWhichAVouchWaits(t *testing.T) {
	c := startVotersAndSites(t, 1, 1)
	c.commitOp(blocktest.Put("key", "earlier"))
	c.stopNodes()
	// After a first vouch, an empty node needs the chunks of a checkpoint.
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(*node.Node) {})
	expected := c.commitOp(blocktest.Put("key", "value")).GetStore().Head()
	testutil.WaitUntil(t, "the site has the write", func() bool {
		return c.nodes[1].GetStore().Head().Compare(expected) >= 0
	})
	c.stopNodes()
	c.configs[0].DataDirectory = t.TempDir()
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(*node.Node) {
		if len(c.nodes) == 1 {
			chunkPaths, err := filepath.Glob(filepath.Join(c.configs[1].DataDirectory, "store", "*", "chunks", "*"))
			testutil.RequireNoError(t, err)
			for _, path := range chunkPaths {
				testutil.RequireNoError(t, os.Remove(path))
			}
		}
	})
	testutil.WaitUntil(t, "the voter's status names the site", func() bool {
		return slices.ContainsFunc(c.nodes[0].Status().Alarms, func(alarm string) bool {
			return strings.HasPrefix(alarm, "the vouch waits for the state of site-1 ")
		})
	})
}

func TestConnectedLearnerIsRecordedAsALearner(t *testing.T) {
	c := startVoterCount(t, 1)
	leader := c.commitOp(blocktest.Put("key", "value"))
	added := peer.Member{Name: "voter-1", Address: testcluster.FormatAddress(testcluster.ReservePorts(t))}
	_, err := leader.GetLeaderInterface().ChangeMembers(t.Context(), peer.MemberChange{
		Action: peer.MemberAdd, Member: added, Token: c.adminToken,
	})
	testutil.RequireNoError(t, err)
	blocks, err := leader.GetStore().ReadBlocks(leader.GetStore().Head().Sequence, 1)
	testutil.RequireNoError(t, err)
	c.gossipBlockAs(added.Name, peer.Voter, blocks[0], 0)
	testutil.WaitUntil(t, "the learner's key is recorded", func() bool {
		view := leader.GetStore().Acquire()
		defer view.Release()
		keys, err := system.VoterKeys.List(view)
		return err == nil && len(keys) == 2
	})
	members, err := leader.ListRecordedMembers()
	if err != nil || len(members) != 2 || members[0].Learner || !members[1].Learner {
		t.Errorf("members = %+v, error = %v, expected a voter and a learner", members, err)
	}
}

// loseAddition returns a leader whose vouch has lost the addition of a voter, and that voter's credentials. No node
// that has applied the addition returns.
func loseAddition(t *testing.T) (leader *node.Node, authority *auth.Authority, credentials *auth.Credentials) {
	c := startVoterCount(t, 1)
	c.commitOp(blocktest.Put("key", "before"))
	c.stopNodes()
	imageDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(imageDirectory, os.DirFS(c.configs[0].DataDirectory)))
	c.startNodes(func(*node.Node) {})
	added := peer.Member{Name: "voter-1", Address: testcluster.FormatAddress(testcluster.ReservePorts(t))}
	_, err := c.commitOp(blocktest.Put("key", "lost")).GetLeaderInterface().ChangeMembers(t.Context(),
		peer.MemberChange{Action: peer.MemberAdd, Member: added, Token: c.adminToken})
	testutil.RequireNoError(t, err)
	authority, err = auth.LoadAuthority(c.directory)
	testutil.RequireNoError(t, err)
	credentials, err = authority.Issue(added.Name, peer.Voter)
	testutil.RequireNoError(t, err)
	c.stopNodes()
	c.configs[0].DataDirectory = imageDirectory
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(*node.Node) {})
	leader = c.commitOp(blocktest.Put("key", "after"))
	identity := transport.NewIdentity(credentials.GetSubject(), netip.AddrPort{})
	testutil.WaitUntil(t, "the certificate of voter-1 is refused", func() bool { return leader.IsRevoked(identity) })
	return leader, authority, credentials
}

func TestVouchThatLosesAnAdditionRevokesTheVoter(t *testing.T) {
	leader, _, credentials := loseAddition(t)
	next := leader.GetStore().Head()
	next.Sequence += 1000
	if err := block.Seal(next, 1000, 0, &block.Body{}, credentials).Verify(leader.GetVerifier()); err == nil {
		t.Error("voter-1 is no member, but its signature is accepted")
	}
	if leader.IsRevoked(transport.Identity{Name: "voter-2", Role: peer.Voter, IssuedAt: time.Now()}) {
		t.Error("a later certificate is refused, expected a node that is behind to accept a new voter")
	}
}

func TestRenewedCertificateOfALostVoterIsRefused(t *testing.T) {
	leader, authority, credentials := loseAddition(t)
	renewed, err := authority.Renew(credentials.GetSubject())
	testutil.RequireNoError(t, err)
	if !leader.IsRevoked(transport.NewIdentity(renewed.GetSubject(), netip.AddrPort{})) {
		t.Error("voter-1 is no member, but its renewed certificate is accepted")
	}
	next := leader.GetStore().Head()
	next.Sequence += 1000
	if err := block.Seal(next, 1000, 0, &block.Body{}, renewed).Verify(leader.GetVerifier()); err == nil {
		t.Error("voter-1 is no member, but the signature of its renewed key is accepted")
	}
}

func TestVouchWaitsForANewerSiteWithoutALog(t *testing.T) {
	c := startVotersAndSites(t, 1, 1)
	c.commitOp(blocktest.Put("key", "earlier"))
	c.stopNodes()
	imageDirectory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(imageDirectory, os.DirFS(c.configs[0].DataDirectory)))
	c.startNodes(func(*node.Node) {})
	leader := c.commitOp(blocktest.Put("newer", "value"))
	expected := leader.GetStore().Head()
	testutil.WaitUntil(t, "the site has the write in a checkpoint", func() bool {
		c.nodes[1].RequestCheckpoint()
		manifest, found := c.nodes[1].GetStore().NewestCheckpoint()
		return found && manifest.Position.Compare(expected) >= 0
	})
	c.stopNodes()
	logPaths, err := filepath.Glob(filepath.Join(c.configs[1].DataDirectory, "store", "*", "log", "*"))
	testutil.RequireNoError(t, err)
	for _, path := range logPaths {
		testutil.RequireNoError(t, os.Remove(path))
	}
	c.configs[0].DataDirectory = imageDirectory
	testutil.RequireNoError(t, node.Vouch(c.configs[0]))
	c.startNodes(func(*node.Node) {})
	isWaiting := func(alarm string) bool { return strings.HasPrefix(alarm, "the vouch waits for") }
	testutil.WaitUntil(t, "the voter leads or waits", func() bool {
		return c.nodes[0].IsSequencing() || slices.ContainsFunc(c.nodes[0].Status().Alarms, isWaiting)
	})
	isSequencing := c.nodes[0].IsSequencing()
	view := c.nodes[0].GetStore().Acquire()
	defer view.Release()
	if _, _, found := view.Get([]byte("newer")); !found && isSequencing {
		t.Error("the new history lacks a write that the site holds")
	}
}
