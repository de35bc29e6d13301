package service_test

import (
	"context"
	"testing"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

type mixedFleet struct {
	service.Fleet
	oldVoters []string
}

func (f *mixedFleet) ListSecondReleaseVoters(context.Context) ([]string, error) {
	return f.oldVoters, nil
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
		fleet.oldVoters = nil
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
