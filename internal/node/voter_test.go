package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

// voterCluster is voters in the test's process.
type voterCluster struct {
	t       *testing.T
	configs []node.Config
	// directory is the deployment, with the authority.
	directory  string
	adminToken string
	nodes      []*node.Node
	stopNodes  func()
}

func startVoters(t *testing.T) *voterCluster { return startVoterCount(t, 3) }

func startVoterCount(t *testing.T, count int) *voterCluster { return startVotersAndSites(t, count, 0) }

func startVotersAndSites(t *testing.T, voterCount, siteCount int) *voterCluster {
	c := createVotersAndSites(t, voterCount, siteCount)
	c.startNodes(func(*node.Node) {})
	return c
}

// createVotersAndSites lists the sites after the voters in configs and nodes.
func createVotersAndSites(t *testing.T, voterCount, siteCount int) *voterCluster {
	t.Parallel()
	c, directory, basePort := &voterCluster{t: t}, t.TempDir(), testcluster.ReservePorts(t)
	c.directory = directory
	var sites []system.Site
	for i := range voterCount + siteCount {
		role, name := peer.Voter, fmt.Sprint("voter-", i)
		if i >= voterCount {
			role, name = peer.Replica, fmt.Sprint("site-", i)
		}
		sites = append(sites, system.Site{Name: name, Address: testcluster.FormatAddress(basePort + 2*i)})
		c.configs = append(c.configs, node.Config{
			Role: role, Address: sites[i].Address, BundleDirectory: bundle.BuildPath(directory, name),
			DataDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
	}
	layout := bundle.Layout{Voters: sites[:voterCount], Sites: sites[voterCount:]}
	testutil.RequireNoError(t, bundle.Init(directory, layout))
	for _, config := range c.configs[:voterCount] {
		testutil.RequireNoError(t, node.Found(config))
	}
	secret, err := os.ReadFile(filepath.Join(directory, bundle.AdminTokenFile))
	testutil.RequireNoError(t, err)
	c.adminToken = strings.TrimSpace(string(secret))
	return c
}

func (c *voterCluster) startNodes(prepareNode func(*node.Node)) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	c.nodes, c.stopNodes = nil, func() { cancel(); group.Wait() }
	c.t.Cleanup(c.stopNodes)
	for _, config := range c.configs {
		opened, err := node.Open(config)
		testutil.RequireNoError(c.t, err)
		prepareNode(opened)
		c.nodes = append(c.nodes, opened)
		group.Go(func() {
			if err := opened.Run(ctx); err != nil {
				c.t.Error(err)
			}
		})
	}
}

// commitOp retries until op commits, and returns the leader.
func (c *voterCluster) commitOp(op kv.Op) (leader *node.Node) {
	c.t.Helper()
	testutil.WaitUntil(c.t, "a write commits", func() bool {
		index := slices.IndexFunc(c.nodes, (*node.Node).IsSequencing)
		if index < 0 {
			return false
		}
		leader = c.nodes[index]
		_, err := leader.GetLeaderInterface().Write(c.t.Context(), &txn.Request{Token: c.adminToken, Ops: []kv.Op{op}})
		return err == nil
	})
	return leader
}

// A forwarding node may have an outdated token table, so the leader must check again.
func TestLeaderRefusesMemberChangesOfOtherTokens(t *testing.T) {
	c, writerSecret := startVoters(t), system.GenerateSecret()
	writer := system.Token{Name: "writer", SecretHash: system.HashSecret(writerSecret)}
	leader := c.commitOp(system.Tokens.Put(writer.SecretHash, writer)).GetLeaderInterface()
	expectedCodes := map[string]errcode.Code{writerSecret: errcode.Forbidden, "unknown": errcode.Unauthenticated}
	for secret, expected := range expectedCodes {
		for _, change := range []peer.MemberChange{
			{Action: peer.MemberTransfer},
			{Action: peer.MemberAdd, Member: peer.Member{Name: "voter-3", Address: c.configs[0].Address}},
			{Action: peer.MemberReplace, Name: "voter-1", Member: peer.Member{Name: "voter-3"}},
			{Action: peer.MemberRemove, Name: "voter-1"},
		} {
			change.Token = secret
			if _, err := leader.ChangeMembers(t.Context(), change); errcode.Of(err) != expected {
				t.Fatalf("member %s: error = %v, expected %v", change.Action, err, expected)
			}
		}
	}
}

func TestLeaderRefusesAForwardedChangeAfterItsDeadline(t *testing.T) {
	c := startVotersAndSites(t, 1, 1)
	c.commitOp(blocktest.Put("key", "value"))
	leader, current := c.nodes[1].GetRouter(), requestid.Deadline{}
	testutil.WaitUntil(t, "the site gets a deadline", func() bool {
		current, _ = leader.IssueDeadline(t.Context())
		return current != requestid.Deadline{}
	})
	passed := requestid.Deadline{History: current.History, Elapsed: current.Elapsed - int64(time.Hour)}
	added := peer.Member{Name: "added", Address: testcluster.FormatAddress(testcluster.ReservePorts(t))}
	// The last attempt finds the recorded result of the one before.
	for i, deadline := range []requestid.Deadline{passed, current, passed} {
		_, writeErr := leader.Write(t.Context(), &txn.Request{
			Token: c.adminToken, ID: "write", Deadline: deadline, Ops: []kv.Op{blocktest.Put("key", "changed")},
		})
		_, memberErr := leader.ChangeMembers(t.Context(), peer.MemberChange{
			Action: peer.MemberAdd, Member: added, Token: c.adminToken, RequestID: "add", Deadline: deadline,
		})
		expected := []errcode.Code{errcode.NotReady, "", ""}[i]
		if errcode.Of(writeErr) != expected || errcode.Of(memberErr) != expected {
			t.Errorf("attempt %d: errors = %v and %v, expected the code %q", i, writeErr, memberErr, expected)
		}
	}
}

func TestWritesResumeAfterSequencerStops(t *testing.T) {
	c := startVoters(t)
	leader := c.commitOp(blocktest.Put("key", "before"))
	term := leader.GetTerm()
	_ = leader.ProposeForeignBlock() // It fails if a heartbeat is in flight, and Raft then steps down by itself.
	testutil.WaitUntil(t, "another term begins", func() bool { return leader.GetTerm() > term })
	c.commitOp(blocktest.Put("key", "after"))
}

func TestBlockTimeResumesFromMajorityTime(t *testing.T) {
	const downtime = 3 * time.Second
	c := startVoters(t)
	c.commitOp(blocktest.Put("key", "before"))
	c.stopNodes()
	stopTime := time.Now()
	time.Sleep(downtime)
	// Whichever voter leads, its clock is ahead of both peers'.
	c.startNodes(func(n *node.Node) { n.ReportWallTime(stopTime) })
	view := c.commitOp(blocktest.Put("key", "after")).GetStore().Acquire()
	defer view.Release()
	if lag := time.Since(time.Unix(0, view.Time())); lag < downtime/3 {
		t.Errorf("block time is %v behind the leader's clock, expected about %v", lag, downtime)
	}
}

func TestFirstBlockHasTheTimeOfAMajority(t *testing.T) {
	for _, offset := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			c, peerTime := createVotersAndSites(t, 3, 0), time.Now().Add(offset)
			// Whichever voter leads, its clock differs from both peers'.
			c.startNodes(func(n *node.Node) { n.ReportWallTime(peerTime) })
			view := c.commitOp(blocktest.Put("key", "value")).GetStore().Acquire()
			defer view.Release()
			if blockTime := time.Unix(0, view.Time()); blockTime.Sub(peerTime).Abs() > time.Hour {
				t.Errorf("block time = %v, expected about %v", blockTime, peerTime)
			}
		})
	}
}

func TestBlockTimeStepsToTheMajoritysClock(t *testing.T) {
	c := startVoters(t)
	c.commitOp(blocktest.Put("key", "value"))
	for _, voter := range c.nodes { // Whichever voter leads, its clock is behind both peers'.
		voter.ReportWallTime(time.Now().Add(time.Hour))
	}
	testutil.WaitUntil(t, "block time is ahead of the leader's clock", func() bool {
		view := c.nodes[0].GetStore().Acquire()
		defer view.Release()
		return time.Until(time.Unix(0, view.Time())) > 59*time.Minute
	})
}

func TestLeaderWithASlowClockRefusesAnExpiredTokenForAMemberChange(t *testing.T) {
	c, hash := startVoters(t), system.HashSecret("brief")
	leader := c.commitOp(system.Tokens.Put(hash, system.Token{
		Name: "brief", SecretHash: hash, Admin: true, ExpiresAt: time.Now().Add(30 * time.Minute),
	}))
	for _, voter := range c.nodes {
		voter.ReportWallTime(time.Now().Add(time.Hour))
	}
	change := peer.MemberChange{Action: peer.MemberRemove, Name: "absent", Token: "brief"}
	testutil.WaitUntil(t, "the token is refused", func() bool {
		_, err := leader.GetLeaderInterface().ChangeMembers(t.Context(), change)
		return errcode.Of(err) == errcode.Unauthenticated
	})
}

func TestNewSecretsAreValidJustAfterAStepOfTheClocks(t *testing.T) {
	c := createVotersAndSites(t, 3, 1)
	c.startNodes(func(n *node.Node) {
		if n.Status().Role == "voter" {
			n.ReportWallTime(time.Now().Add(-2 * time.Hour))
		}
	})
	c.commitOp(blocktest.Put("key", "value"))
	for _, voter := range c.nodes[:3] {
		voter.ReportWallTime(time.Now())
	}
	for i, asked := range c.nodes {
		api, name := asked.Service(), fmt.Sprint("token-", i)
		var created, rotated apitypes.CreatedToken
		request := apitypes.TokenRequest{
			Token: apitypes.Token{Name: name, Admin: true, ExpiresIn: "1h"}, SecretHash: system.HashSecret(name),
		}
		rotation := apitypes.Rotation{Grace: "1h", SecretHash: system.HashSecret(name + "-rotated")}
		testutil.WaitUntil(t, "the token is created and rotated", func() bool {
			admin, err := api.Authenticate(t.Context(), c.adminToken)
			if err == nil && created.Index == 0 {
				created, err = api.CreateToken(t.Context(), admin, request)
			}
			if err == nil {
				rotated, err = api.RotateToken(t.Context(), admin, name, rotation)
			}
			return err == nil
		})
		testutil.WaitUntil(t, "the rotation is applied", func() bool {
			return asked.GetStore().Head().Index >= rotated.Index
		})
		for _, secret := range []string{name, name + "-rotated"} {
			_, err := api.Authenticate(t.Context(), secret)
			testutil.RequireNoError(t, err)
		}
	}
}

func TestInterruptedRemovalRevokesAndCanBeRepeated(t *testing.T) {
	c := startVoters(t)
	var leader *node.Node
	// A founder that starts late is a learner at first, and the removal of another voter is refused meanwhile.
	testutil.WaitUntil(t, "every founder votes", func() bool {
		leader = c.commitOp(blocktest.Put("key", "value"))
		members, err := leader.ListRecordedMembers()
		return err == nil && len(members) == len(c.nodes) &&
			!slices.ContainsFunc(members, func(member consensus.Member) bool { return member.Learner })
	})
	name := fmt.Sprint("voter-", (slices.Index(c.nodes, leader)+1)%len(c.nodes))
	testutil.RequireNoError(t, leader.RemoveRaftMember(t.Context(), name))
	testutil.WaitUntil(t, "the removed voter is revoked", func() bool {
		view := leader.GetStore().Acquire()
		defer view.Release()
		_, isRevoked, _ := system.Revocations.Get(view, name)
		return isRevoked
	})
	_, err := leader.GetLeaderInterface().ChangeMembers(t.Context(),
		peer.MemberChange{Action: peer.MemberRemove, Name: name, Token: c.adminToken})
	testutil.RequireNoError(t, err)
}

func TestVoterCannotTakeTheNameOfARetiredSite(t *testing.T) {
	c := startVoters(t)
	leader := c.commitOp(system.Sites.Put("site", system.Site{Name: "site", Retired: true}))
	_, err := leader.GetLeaderInterface().ChangeMembers(t.Context(), peer.MemberChange{
		Action: peer.MemberAdd, Member: peer.Member{Name: "site", Address: c.configs[0].Address}, Token: c.adminToken,
	})
	if errcode.Of(err) != errcode.InvalidRequest {
		t.Errorf("error = %v, expected %v", err, errcode.InvalidRequest)
	}
}

func TestOnlyVoterResumesAfterItsSequencerStops(t *testing.T) {
	c := startVoterCount(t, 1)
	leader := c.commitOp(blocktest.Put("key", "before"))
	term := leader.GetTerm()
	_ = leader.ProposeForeignBlock()
	testutil.WaitUntil(t, "another term begins", func() bool { return leader.GetTerm() > term })
	c.commitOp(blocktest.Put("key", "after"))
}

func TestLeaderMarksACheckpointForAFullDisk(t *testing.T) {
	c := startVoters(t)
	leader := c.commitOp(blocktest.Put("key", "value"))
	follower := c.nodes[(slices.Index(c.nodes, leader)+1)%len(c.nodes)]
	testutil.WaitUntil(t, "a checkpoint is certified", func() bool {
		follower.RequestCheckpoint()
		_, found := leader.GetStore().CertifiedCheckpoint()
		return found
	})
}

func TestOutageOfRunningHostsDoesNotDelayExpiry(t *testing.T) {
	checkExpiryAfterOutage(t, func(node.Config) error { return nil })
}

func TestOutageThatAVouchEndsDoesNotDelayExpiry(t *testing.T) { checkExpiryAfterOutage(t, node.Vouch) }

// checkExpiryAfterOutage calls prepareVoter for each voter before it starts again.
func checkExpiryAfterOutage(t *testing.T, prepareVoter func(node.Config) error) {
	const ttl = 5 * time.Second
	c := startVoters(t)
	c.commitOp(kv.Op{Key: []byte("key"), TTL: ttl})
	time.Sleep(time.Second) // The voters record the term.
	c.stopNodes()
	time.Sleep(ttl)
	for _, config := range c.configs {
		testutil.RequireNoError(t, prepareVoter(config))
	}
	c.startNodes(func(*node.Node) {})
	state := c.commitOp(blocktest.Put("other", "value")).GetStore()
	resumedAt := state.Acquire().Time()
	testutil.WaitUntil(t, "the key expires", func() bool {
		_, _, found := state.Acquire().Get([]byte("key"))
		return !found
	})
	if delay := time.Duration(state.Acquire().Time() - resumedAt); delay > ttl/2 {
		t.Errorf("the key expired %v after writes resumed, expected no delay", delay)
	}
}
