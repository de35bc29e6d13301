package etcd

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func renewOnce(ctx context.Context, client pb.LeaseClient, id int64) (pb.Lease_LeaseKeepAliveClient, error) {
	stream, err := client.LeaseKeepAlive(ctx)
	if err == nil {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: id}) // Recv returns the cause of a failure.
		_, err = stream.Recv()
	}
	return stream, err
}

func TestLeasesNeedALinearizableListener(t *testing.T) {
	t.Parallel()
	f := startServer(t, servicetest.Start(t, servicetest.Options{}), Config{Mode: Cache})
	client := pb.NewLeaseClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	for _, err := range []error{
		getError(client.LeaseGrant(f.ctx, &pb.LeaseGrantRequest{TTL: 5})),
		getError(client.LeaseRevoke(f.ctx, &pb.LeaseRevokeRequest{ID: 1})),
		getError(renewOnce(f.ctx, client, 1)),
		getError(client.LeaseTimeToLive(f.ctx, &pb.LeaseTimeToLiveRequest{ID: 1})),
		getError(client.LeaseLeases(f.ctx, &pb.LeaseLeasesRequest{})),
	} {
		requireStatus(t, err, codes.FailedPrecondition, "--etcd-mode=linearizable")
	}
}

func TestKeepAliveAnswersInOrderUntilShutdown(t *testing.T) {
	t.Parallel()
	const requestCount = 3 * maxPipelinedRenewals
	f := startLoopbackServer(t)
	client := pb.NewLeaseClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	requireError(t, getError(client.LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 600})), nil)
	index := f.Store.Head().Index
	stream, err := renewOnce(f.ctx, client, 1)
	requireError(t, err, nil)
	go func() {
		for i := range int64(requestCount) {
			_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: i % 3}) // Recv returns the cause of a failure.
		}
	}()
	for i := range int64(requestCount) {
		response, err := stream.Recv()
		if err != nil || response.ID != i%3 || (response.TTL == 600) != (response.ID == 1) {
			t.Fatalf("response %d = %v, %v, expected ID %d, and a TTL only for lease 1", i, response, err, i%3)
		}
	}
	if actual := f.Store.Head().Index; actual != index {
		t.Errorf("renewals moved the index from %d to %d", index, actual)
	}
	requireError(t, f.server.Shutdown(f.ctx), nil)
	requireError(t, rpctypes.Error(getError(stream.Recv())), rpctypes.ErrStopped)
}

func TestRenewalNeedsAConfirmationInTheSameTerm(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	_, err := node.Service.Write(t.Context(), node.Admin, &txn.Request{Lease: &txn.LeaseChange{ID: 1, TTL: time.Hour}})
	requireError(t, err, nil)
	for _, confirmLeadership := range []func(context.Context) error{
		func(context.Context) error { return errors.New("no majority answers") },
		func(context.Context) error { node.SetLeadership(3, true); return nil },
	} {
		queries := []txn.LeaseQuery{{Kind: txn.RenewLease, ID: 1, Token: servicetest.AdminToken}}
		_, err := node.Runner.QueryLeases(t.Context(), queries, confirmLeadership)
		requireError(t, err, sequencer.ErrNotLeader)
	}
}

func TestShutdownFinishesARenewalAtTheGateway(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	f.server.startStop()
	body := strings.Repeat(`{"ID":1}`, 2)
	response := f.callGateway(f.ctx, "POST", "http://localhost/v3/lease/keepalive", servicetest.AdminToken, body)
	if text := response.Body.String(); strings.Count(text, `"result"`) != 2 || strings.Contains(text, `"error"`) {
		t.Errorf("response = %d %s, expected two results", response.Code, text)
	}
}

func TestForbiddenRenewalDoesNotEndTheStreamOfOtherLeases(t *testing.T) {
	t.Parallel()
	f := startLoopbackServer(t)
	admin := pb.NewLeaseClient(f.newClient(servicetest.AdminToken).ActiveConnection())
	secret := f.CreateToken(apitypes.Token{Name: "web", WritePrefixes: []string{"web/"}})
	client := pb.NewLeaseClient(f.newClient(secret).ActiveConnection())
	requireError(t, getError(client.LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 600})), nil)
	requireError(t, getError(admin.LeaseGrant(f.ctx, &pb.LeaseGrantRequest{ID: 2, TTL: 600})), nil)
	stream, err := renewOnce(f.ctx, client, 1)
	requireError(t, err, nil)
	for _, expected := range []*pb.LeaseKeepAliveResponse{{ID: 2}, {ID: 1, TTL: 600}} {
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: expected.ID}) // Recv returns the cause of a failure.
		if response, err := stream.Recv(); err != nil || response.ID != expected.ID || response.TTL != expected.TTL {
			t.Fatalf("response = %v, %v, expected %v", response, err, expected)
		}
	}
}
