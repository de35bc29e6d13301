package etcd

import (
	"context"
	"time"

	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// ServerCommand runs etcd's own main function.
type ServerCommand struct {
	Plan      string   `required:"" type:"existingdir"`
	Node      string   `required:""`
	Arguments []string `arg:""`
}

// Run runs etcd until the process is killed.
func (c *ServerCommand) Run(ctx context.Context) error {
	p, node, err := plan.LoadNode(c.Plan, c.Node)
	if err != nil {
		return err
	}
	startupContext, cancel := context.WithTimeout(ctx, p.StartupTime)
	defer cancel()
	if first := p.GetVoters()[0]; node != first {
		go yieldLeadership(startupContext, node, first.Name)
	}
	etcdmain.Main(append([]string{"etcd"}, c.Arguments...))
	return nil
}

// yieldLeadership transfers leadership whenever node has it, until ctx ends. As
// for Epilog, the leader belongs on the writer's host.
func yieldLeadership(ctx context.Context, node plan.Node, successorName string) {
	connection, err := newVoterClient(node.GetLoopbackAddress(clientPortOffset)).connect()
	if err != nil {
		return
	}
	defer connection.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		list, err := connection.MemberList(ctx)
		if err != nil {
			continue
		}
		for _, member := range list.Members {
			if member.Name == successorName {
				_, _ = connection.MoveLeader(ctx, member.ID) // A follower refuses.
			}
		}
	}
}
