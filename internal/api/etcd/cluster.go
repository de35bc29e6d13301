package etcd

import (
	"cmp"
	"net"
	"strings"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcpeer "google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
)

const (
	// protocolVersion is the etcd release whose protocol this package implements.
	protocolVersion = "3.7.0"
	// clusterID is "epilog" in ASCII, for every cluster.
	clusterID = 0x6570696c6f67
)

func computeMemberID(name string) uint64 { return xxhash.Sum64String(name) }

func (c *call) serveStatus(*pb.StatusRequest) (*pb.StatusResponse, error) {
	node := c.service.GetStatus()
	size := max(node.Disk.UsedBytes, 1) // etcdctl divides by it.
	response := &pb.StatusResponse{
		Header: c.server.newHeader(node.AppliedIndex), Version: protocolVersion, StorageVersion: protocolVersion,
		DbSize: size, DbSizeInUse: size, Errors: node.Alarms, DowngradeInfo: &pb.DowngradeInfo{},
		RaftTerm: node.Term, RaftIndex: node.KnownCommitIndex, RaftAppliedIndex: node.AppliedIndex,
	}
	response.Header.RaftTerm = node.Term
	if node.Leader != "" {
		response.Leader = computeMemberID(node.Leader)
	}
	if !node.Ready {
		response.Errors = append([]string{"not ready: " + node.NotReadyReason}, node.Alarms...)
	}
	return response, nil
}

// serveAlarm lists no alarms: etcd's two types are cluster-wide states that Epilog
// does not have. The node's own alarms are in the response of Status.
func (c *call) serveAlarm(request *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if request.Action == pb.AlarmRequest_ACTIVATE {
		return nil, newUnsupportedError("activating an alarm")
	}
	return &pb.AlarmResponse{Header: c.server.newCurrentHeader()}, nil
}

// serveMemberList lists this node and the voters. A client with auto-sync replaces
// its endpoints with the client URLs of the members that are not learners, so only
// this node has one, and it is never called a learner.
//
// So the list would hold such a client at a node that can serve it nothing. Refused, it asks its other endpoints.
func (c *call) serveMemberList(*pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if !c.server.config.Mode.isReadOnly() && !c.service.IsConnected() {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	voters, err := c.listVoters()
	if err != nil {
		return nil, err
	}
	self := &pb.Member{ID: c.server.memberID, Name: c.service.GetStatus().Name, ClientURLs: []string{c.getClientURL()}}
	members := []*pb.Member{self}
	for _, voter := range voters {
		if peerURLs := []string{"udp://" + voter.Address}; voter.Name == self.Name {
			self.PeerURLs = peerURLs
		} else {
			members = append(members, &pb.Member{ID: computeMemberID(voter.Name), Name: voter.Name, PeerURLs: peerURLs})
		}
	}
	return &pb.MemberListResponse{Header: c.server.newCurrentHeader(), Members: members}, nil
}

// getClientURL prefers the address that the client dialed, which stays valid behind
// a port mapping and matches the TLS certificate. Old clients do not send it.
func (c *call) getClientURL() string {
	address := getMetadata(c.ctx, ":authority")
	if _, _, err := net.SplitHostPort(address); err != nil {
		if connection, found := grpcpeer.FromContext(c.ctx); found {
			address = connection.LocalAddr.String()
		}
	}
	if c.server.config.TLS != nil {
		return "https://" + address
	}
	return "http://" + address
}

// listVoters returns none to a caller that may not see them, so that its auto-sync still works.
func (c *call) listVoters() ([]system.Site, error) {
	if mayList := c.caller.CheckRosterReader() == nil; !mayList {
		return nil, nil
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &service.ReadOptions{})
	if err != nil {
		return nil, err
	}
	defer read.Release()
	return read.ListVoters()
}

func (c *call) newReadOnlyError() error {
	voters, _ := c.listVoters() // The refusal is the same on a node that is not ready.
	names := make([]string, len(voters))
	for i, voter := range voters {
		host, _, _ := net.SplitHostPort(voter.Address)
		names[i] = voter.Name + " at " + host
	}
	return status.Errorf(codes.FailedPrecondition,
		"epilog: this endpoint is a read-only cache; send writes to a voter (%s), or start this node with "+
			"--etcd-mode=linearizable",
		cmp.Or(strings.Join(names, ", "), "see `epilog member list`"))
}
