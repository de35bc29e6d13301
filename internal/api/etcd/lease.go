package etcd

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
)

// maxPipelinedRenewals is how many requests of one stream may wait for the leader. etcd's Go client sends the renewals
// of all its leases on one stream, so this allows it 2,048 for each round trip.
const maxPipelinedRenewals = 2048

func convertToSeconds(duration time.Duration) int64 { return int64(duration / time.Second) }

// serveLeaseGrant follows etcd: it raises a TTL to the minimum, and chooses a positive ID if the request has none.
func (c *call) serveLeaseGrant(request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	if request.TTL > convertToSeconds(txn.MaxLeaseTTL) {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	seconds := max(request.TTL, convertToSeconds(txn.MinLeaseTTL))
	change := &txn.LeaseChange{ID: request.ID, TTL: time.Duration(seconds) * time.Second}
	if change.ID == 0 {
		change.ID = 1 + rand.Int64N(math.MaxInt64)
	}
	header, err := c.commitLeaseChange(change)
	return &pb.LeaseGrantResponse{Header: header, ID: change.ID, TTL: seconds}, err
}

func (c *call) serveLeaseRevoke(request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	header, err := c.commitLeaseChange(&txn.LeaseChange{ID: request.ID})
	return &pb.LeaseRevokeResponse{Header: header}, err
}

// commitLeaseChange waits for the local apply like any write, so that a read here then misses the revoked keys.
func (c *call) commitLeaseChange(change *txn.LeaseChange) (*pb.ResponseHeader, error) {
	if err := c.checkWrite(&txnSummary{}); err != nil {
		return nil, err
	}
	result, err := c.commitRequest(&txn.Request{Lease: change})
	if err != nil {
		return nil, err
	} else if result.ConditionFailed {
		return nil, rpctypes.ErrGRPCLeaseExist
	}
	if err := c.service.CheckRead(c.ctx, c.caller, &service.ReadOptions{MinIndex: result.Index}); err != nil {
		return nil, newLostResponseError(result, err)
	}
	return c.server.newHeader(result.Index), nil
}

func (c *call) queryLease(kind txn.LeaseQueryKind, id int64) (txn.LeaseAnswer, error) {
	if err := c.checkLeaderAccess(); err != nil {
		return txn.LeaseAnswer{}, err
	}
	return c.service.QueryLease(c.ctx, c.caller, kind, id)
}

func (c *call) serveLeaseTimeToLive(request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	kind := txn.DescribeLease
	if request.Keys {
		kind = txn.DescribeLeaseKeys
	}
	response := &pb.LeaseTimeToLiveResponse{Header: c.server.newCurrentHeader(), ID: request.ID, TTL: -1}
	answer, err := c.queryLease(kind, request.ID)
	if answer.TTL != 0 {
		response.TTL, response.GrantedTTL = convertToSeconds(answer.Remaining), convertToSeconds(answer.TTL)
		response.Keys = answer.Keys
	}
	return response, err
}

func (c *call) serveLeaseLeases(*pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	response := &pb.LeaseLeasesResponse{Header: c.server.newCurrentHeader()}
	answer, err := c.queryLease(txn.ListLeases, 0)
	for _, id := range answer.IDs {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: id})
	}
	return response, err
}

// pendingRenewal is a request of a LeaseKeepAlive stream, or the error with which the requests end.
type pendingRenewal struct {
	service.Renewal
	// response lacks its TTL. Its header is from before the renewal, so it never has a revision after the lease's end.
	response *pb.LeaseKeepAliveResponse
	err      error
}

// serveLeaseKeepAlive answers in the order of the requests. As in etcd, a lease that has ended gets a TTL of 0,
// and an error ends the stream. So a lease that the token may not renew gets a TTL of 0 if it shares its stream with
// other requests. Its client would otherwise repeat it on each new stream, and lose the answers behind it.
func (c *call) serveLeaseKeepAlive() error {
	if err := c.checkLeaderAccess(); err != nil {
		return err
	}
	ctx, abort := context.WithCancelCause(c.ctx)
	defer abort(nil)
	// The gateway has read all requests of the call, so that ends by itself, and its client would not repeat it.
	_, isGateway := c.stream.(*gatewayStream)
	if !isGateway {
		defer context.AfterFunc(c.server.stopping, func() { abort(rpctypes.ErrGRPCStopped) })()
	}
	renewals := make(chan *pendingRenewal, maxPipelinedRenewals)
	var requestCount atomic.Int64
	go c.receiveRenewals(ctx, renewals, &requestCount)
	for {
		var next *pendingRenewal
		select {
		case next = <-renewals:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if errors.Is(next.err, io.EOF) {
			return nil
		} else if next.err != nil {
			return next.err
		}
		ttl, err := next.Wait(ctx)
		if errcode.Of(err) == errcode.Forbidden && requestCount.Load() > 1 && !isGateway {
			err = nil
		}
		if next.response.TTL = convertToSeconds(ttl); err == nil {
			err = c.sendMessage(next.response)
		}
		if err != nil {
			return err
		}
	}
}

func (c *call) receiveRenewals(ctx context.Context, renewals chan<- *pendingRenewal, requestCount *atomic.Int64) {
	var request pb.LeaseKeepAliveRequest
	for hasEnded := false; !hasEnded; {
		request.Reset()
		held := budget.Reservation{Share: c.getReadShare()}
		next := &pendingRenewal{err: c.stream.receiveRequest(&request, &held)}
		if held.Release(); next.err == nil {
			requestCount.Add(1)
			next.response = &pb.LeaseKeepAliveResponse{Header: c.server.newCurrentHeader(), ID: request.ID}
			next.Renewal, next.err = c.service.StartRenewal(c.caller, request.ID)
		}
		select {
		case renewals <- next:
			hasEnded = next.err != nil
		case <-ctx.Done():
			return
		}
	}
}
