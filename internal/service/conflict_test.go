package service_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// distantLeader lets a nearer node commit between each plan and its write.
type distantLeader struct {
	*servicetest.Node
	beforeWrite func()
}

func (l distantLeader) Write(ctx context.Context, request *txn.Request) (txn.Result, error) {
	l.beforeWrite()
	return l.Node.Write(ctx, request)
}

func newDistantService(node *servicetest.Node, beforeWrite func()) *service.Service {
	return service.New(service.Config{Store: node.Store, Node: node, Leader: distantLeader{node, beforeWrite}})
}

func addReplica(ctx context.Context, at *service.Service, admin *service.Caller, name, siteName, ring string) error {
	labels := map[string]string{system.SiteLabel: siteName, "ring": ring}
	_, err := at.AddSites(ctx, admin, []system.Site{{Name: name, Address: name + ".invalid:7000", Labels: labels}})
	return err
}

func TestUnrelatedChangesDoNotExhaustTheAttemptsOfADistantNode(t *testing.T) {
	t.Parallel()
	node, ctx, changeCount := servicetest.Start(t, servicetest.Options{}), t.Context(), 0
	distant := newDistantService(node, func() {
		changeCount++
		name := fmt.Sprint("other-", changeCount)
		testutil.RequireNoError(t, addReplica(ctx, node.Service, node.Admin, name+"-1", name, "main"))
		node.CreateToken(apitypes.Token{Name: name + "-servers", Join: name})
		node.CreateToken(apitypes.Token{Name: name + "-reader", Site: name, ReadPrefixes: []string{"a/"}})
	})
	requireSuccess := func(_ any, err error) {
		t.Helper()
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, addReplica(ctx, distant, node.Admin, "fra-1", "fra", "main"))
	requireSuccess(distant.LabelSite(ctx, node.Admin, "fra-1", map[string]string{system.SiteLabel: "frankfurt"}))
	for _, name := range []string{"revoked", "servers"} {
		request := apitypes.TokenRequest{Token: apitypes.Token{Name: name, Join: "frankfurt"}}
		requireSuccess(distant.CreateToken(ctx, node.Admin, request))
	}
	requireSuccess(distant.RotateToken(ctx, node.Admin, "revoked", apitypes.Rotation{}))
	requireSuccess(distant.RevokeToken(ctx, node.Admin, "revoked"))
	requireSuccess(distant.RetireSite(ctx, node.Admin, "fra-1"))
}

func TestSecretThatIsCreatedDuringARevocationIsRevoked(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isRetirement, isRotation bool }{{true, false}, {true, true}, {false, true}} {
		node, ctx := servicetest.Start(t, servicetest.Options{}), t.Context()
		testutil.RequireNoError(t, addReplica(ctx, node.Service, node.Admin, "fra-1", "fra", "main"))
		node.CreateToken(apitypes.Token{Name: "servers", Join: "fra"})
		var created apitypes.CreatedToken
		var createErr, revokeErr error
		distant := newDistantService(node, sync.OnceFunc(func() {
			if test.isRotation {
				created, createErr = node.Service.RotateToken(ctx, node.Admin, "servers", apitypes.Rotation{})
			} else {
				created.Secret = node.CreateToken(apitypes.Token{Name: "late", Join: "fra"})
			}
		}))
		if test.isRetirement {
			_, revokeErr = distant.RetireSite(ctx, node.Admin, "fra-1")
		} else {
			_, revokeErr = distant.RevokeToken(ctx, node.Admin, "servers")
		}
		testutil.RequireNoError(t, errors.Join(createErr, revokeErr))
		if _, err := node.Service.AuthenticateFollower(ctx, created.Secret); err == nil {
			t.Errorf("%+v: the new secret is valid", test)
		}
	}
}

func TestTokenThatIsCreatedDuringARenamePreventsIt(t *testing.T) {
	t.Parallel()
	node, ctx := servicetest.Start(t, servicetest.Options{}), t.Context()
	testutil.RequireNoError(t, addReplica(ctx, node.Service, node.Admin, "fra-1", "fra", "main"))
	distant := newDistantService(node, sync.OnceFunc(func() {
		node.CreateToken(apitypes.Token{Name: "reader", Site: "fra", ReadPrefixes: []string{"a/"}})
	}))
	if _, err := distant.LabelSite(ctx, node.Admin, "fra-1", map[string]string{system.SiteLabel: "ams"}); err == nil {
		t.Error("the site was renamed, although a token names it")
	}
}

func TestConcurrentFoundingsOfOneSiteAgreeOnItsLabels(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"fra-1", "fra-2"}, {"fra", "fra-2"}, {"fra-1", "fra"}} {
		node, ctx := servicetest.Start(t, servicetest.Options{}), t.Context()
		distant := newDistantService(node, sync.OnceFunc(func() {
			testutil.RequireNoError(t, addReplica(ctx, node.Service, node.Admin, names[0], "fra", "main"))
		}))
		testutil.RequireNoError(t, addReplica(ctx, distant, node.Admin, names[1], "fra", "canary"))
		if entries := listSites(t, node); !maps.Equal(entries[0].ListLabels(), entries[1].ListLabels()) {
			t.Errorf("the entries have different labels: %+v", entries)
		}
	}
}
