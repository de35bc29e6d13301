package service_test

import (
	"context"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

type mixedFleet struct {
	service.Fleet
	oldVoters, unreachableVoters []string
}

func (f *mixedFleet) ListSecondReleaseVoters(context.Context) (running, unreachable []string, err error) {
	return slices.Clone(f.oldVoters), slices.Clone(f.unreachableVoters), nil
}

func TestGuardRuleIsRefusedWhileAVoterWouldIgnoreIt(t *testing.T) {
	fleet := &mixedFleet{}
	node := servicetest.Start(t, servicetest.Options{Fleet: fleet})
	for _, guard := range []system.Guard{
		{HostKeys: true}, {MinPrefixLength: [2]int{8, 16}}, {Protect: []string{"192.0.2.1"}}, {NetworkKeys: true},
	} {
		expected := errcode.InvalidRequest
		if guard.NetworkKeys {
			expected = ""
		}
		fleet.oldVoters = []string{"voter-2"}
		_, err := node.Service.SetGuard(t.Context(), node.Admin, guard, 0)
		expectCode(t, "set the guard beside an old voter", err, expected)
		fleet.oldVoters, fleet.unreachableVoters = nil, []string{"voter-2"}
		_, err = node.Service.SetGuard(t.Context(), node.Admin, guard, 0)
		expectCode(t, "set the guard beside a voter of unknown release", err, expected)
		fleet.unreachableVoters = nil
		_, err = node.Service.SetGuard(t.Context(), node.Admin, guard, 0)
		expectCode(t, "set the guard after the upgrade", err, "")
	}
}

func TestMemberChangeIsRefusedBesideAVoterOfTheSecondRelease(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{Fleet: &mixedFleet{oldVoters: []string{"voter-2"}}})
	for name, expected := range map[string]errcode.Code{"voter-1": errcode.InvalidRequest, "voter-2": ""} {
		change := peer.MemberChange{Action: peer.MemberRemove, Name: name}
		_, err := node.Service.ChangeMembers(t.Context(), node.Admin, change)
		expectCode(t, "remove "+name, err, expected)
	}
}

func TestOnlyVotersOfUnknownReleaseCanLeaveWhileOneIsUnreachable(t *testing.T) {
	fleet := &mixedFleet{unreachableVoters: []string{"voter-2", "voter-3"}}
	node := servicetest.Start(t, servicetest.Options{Fleet: fleet})
	changeMembers := func(action peer.MemberAction, name string) error {
		_, err := node.Service.ChangeMembers(t.Context(), node.Admin, peer.MemberChange{
			Action: action, Name: name, Member: peer.Member{Name: "voter-6", Address: "voter-6.invalid:7000"},
		})
		return err
	}
	expectCode(t, "add", changeMembers(peer.MemberAdd, "voter-2"), errcode.InvalidRequest)
	expectCode(t, "remove an upgraded voter", changeMembers(peer.MemberRemove, "voter-1"), errcode.InvalidRequest)
	expectCode(t, "replace an unreachable voter", changeMembers(peer.MemberReplace, "voter-2"), "")
	fleet.oldVoters = []string{"voter-4"}
	expectCode(t, "replace it beside an old one", changeMembers(peer.MemberReplace, "voter-2"), errcode.InvalidRequest)
}
