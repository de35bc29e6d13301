package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

// memberChangeTimeout covers an election and a few commits.
const memberChangeTimeout = 15 * time.Second

// ChangeMembers implements forward.Leader.
func (v *voter) ChangeMembers(ctx context.Context, change peer.MemberChange) ([]peer.Member, error) {
	if change.Action != peer.MemberList {
		ctx, cancel := context.WithTimeout(ctx, memberChangeTimeout)
		defer cancel()
		if err := v.applyMemberChangeOnce(ctx, change); err != nil {
			return nil, v.classifyError(err)
		}
		if change.Action != peer.MemberTransfer && !v.waitForVoterRecord(ctx) {
			return nil, errcode.New(errcode.OutcomeUnknown,
				"the voters have changed, and the sites learn of it as soon as writes commit again")
		}
	}
	status := v.consensus.Status()
	members := make([]peer.Member, len(status.Members))
	for i, member := range status.Members {
		members[i] = peer.Member{
			Name: member.Name, ID: member.ID, Address: member.Address, Region: member.Region,
			Learner: member.Learner, IsLeader: member.Name == status.Leader.Name,
		}
	}
	return members, nil
}

// applyMemberChangeOnce skips a change whose RequestID is recorded, and otherwise records it after the change.
func (v *voter) applyMemberChangeOnce(ctx context.Context, change peer.MemberChange) error {
	if change.RequestID == "" {
		return v.applyMemberChange(ctx, change)
	}
	view := v.store.Acquire()
	token, _ := system.Authenticate(view, change.Token) // Both Write and applyMemberChange refuse an invalid token.
	view.Release()
	record := &txn.Request{Token: change.Token, ID: change.RequestID, ChangeDigest: change.ChangeDigest}
	if _, isRecorded := v.store.FindRequest(block.BuildRequestKey(token.Name, change.RequestID)); isRecorded {
		_, err := v.Write(ctx, record) // It fails if the ID is that of a different request.
		return err
	}
	if err := v.applyMemberChange(ctx, change); err != nil || change.Action == peer.MemberTransfer {
		return err
	}
	if _, err := v.Write(ctx, record); err != nil {
		return errcode.New(errcode.OutcomeUnknown,
			"the voters have changed, but the request ID is not recorded (%v); repeat the request", err)
	}
	return nil
}

func (v *voter) applyMemberChange(ctx context.Context, change peer.MemberChange) error {
	view := v.store.Acquire()
	isFormerVoter, err := v.isFormerVoter(view, change.Name), checkMemberChange(view, change)
	err = cmp.Or(err, change.Deadline.Check(view.Position().History, view.Elapsed()))
	view.Release()
	if err != nil {
		return err
	}
	member := consensus.Member{Name: change.Member.Name, Address: change.Member.Address, Region: change.Member.Region}
	switch {
	case change.Action == peer.MemberRemove && isFormerVoter:
		// A repetition. Only a confirmed leader knows that the name has not been added again.
		_, err := v.consensus.ReadPosition(ctx)
		return err
	case change.Action == peer.MemberRemove:
		return v.consensus.RemoveMember(ctx, change.Name)
	case change.Action == peer.MemberAdd,
		change.Action == peer.MemberReplace && isFormerVoter && v.getVoterSet().Contains(member.Name):
		return v.consensus.AddMember(ctx, member)
	case change.Action == peer.MemberReplace && !change.RevokeBefore.IsZero():
		return v.revokeAndReplace(ctx, change, member)
	case change.Action == peer.MemberReplace:
		return v.consensus.ReplaceMember(ctx, change.Name, member)
	case change.Action == peer.MemberTransfer:
		return v.consensus.TransferLeadership(ctx, change.Name)
	default:
		return errcode.New(errcode.InvalidRequest, "unknown member action %q", change.Action)
	}
}

// revokeAndReplace replaces a voter under its own name. The revocation comes after the check, because it can
// cost the majority. It comes before the change, so that no failure leaves a replaced voter trusted.
func (v *voter) revokeAndReplace(ctx context.Context, change peer.MemberChange, member consensus.Member) error {
	if err := v.consensus.CheckReplacement(ctx, change.Name, member); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), memberChangeTimeout)
	defer cancel()
	view := v.store.Acquire()
	revocation, _, err := system.Revocations.Get(view, change.Name)
	view.Release()
	if err != nil {
		return err
	}
	replaced := system.Site{Name: change.Name}
	for _, voter := range v.getVoterSet().Voters {
		if voter.Name == change.Name && voter.Address != member.Address {
			replaced = voter
		}
	}
	result, err := v.Write(ctx, &txn.Request{
		Token: change.Token, Message: "revoke certificates of " + change.Name,
		Ops: []kv.Op{revocation.Extend(replaced, change.RevokeBefore)},
	})
	if err != nil {
		return err
	}
	// The replaced process asks to rejoin as soon as the members change; see isRevokedInStore.
	if err = v.store.WaitIndex(ctx, result.Index); err == nil {
		err = v.consensus.ReplaceMember(ctx, change.Name, member)
	}
	if err != nil {
		return errcode.New(errcode.OutcomeUnknown,
			"the old certificates of %s are revoked, but it may not be replaced yet (%v); repeat the request",
			change.Name, err)
	}
	return nil
}

// checkMemberChange checks the caller's rights, and that peers would accept an added voter.
func checkMemberChange(state *store.View, change peer.MemberChange) error {
	token, err := system.Authenticate(state, change.Token)
	if err != nil {
		return err
	}
	if err := token.CheckExpiry(state.GetTime().GetWallTime()); err != nil {
		return err
	}
	if !token.Admin {
		return errcode.New(errcode.Forbidden, "token %q may not change the voters", token.Name)
	}
	if _, isSite, err := system.Sites.Get(state, change.Member.Name); err != nil || !isSite {
		return err
	}
	return errcode.New(errcode.InvalidRequest, "%q is or was the name of a site; a voter needs another name",
		change.Member.Name)
}

// isFormerVoter reports whether Raft has removed the voter called name.
func (v *voter) isFormerVoter(state kv.Reader, name string) bool {
	recorded, _, _ := system.VoterSets.Get(state, "")
	_, isRevoked := state.GetItem(kv.System, system.Revocations.Key(name))
	return (isRevoked || recorded.Contains(name)) && !v.getVoterSet().Contains(name)
}

// waitForVoterRecord waits until the log lists Raft's members, and so has revoked the former ones.
func (v *voter) waitForVoterRecord(ctx context.Context) bool {
	for {
		changed, view := v.store.Changed(), v.store.Acquire()
		recorded, _, _ := system.VoterSets.Get(view, "")
		view.Release()
		if slices.EqualFunc(recorded.Voters, v.getVoterSet().Voters, system.Site.Equal) {
			return true
		} else if !syncutil.Wait(ctx, changed) {
			return false
		}
	}
}
