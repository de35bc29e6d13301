package restore

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/transport"
)

// ErrClusterRuns reports that the history which a restore would replace still commits.
var ErrClusterRuns = errors.New("the cluster still accepts writes")

// CheckClusterStopped returns ErrClusterRuns if a leader of an earlier history accepts
// the certificate of config. Restoring with it would replace that cluster's data.
func (p *Plan) CheckClusterStopped(ctx context.Context, config node.Config) error {
	credentials, err := p.loadVoterCredentials(config)
	if err != nil {
		return err
	}
	var voters []netip.AddrPort
	for _, address := range p.FormerVoters {
		// A lost voter may have lost its name too. Apply checks that this voter has stopped.
		if resolved, err := peer.Resolve(ctx, address); err == nil && address != config.Address {
			voters = append(voters, peer.ConsensusAddress(resolved))
		}
	}
	if len(voters) == 0 {
		return nil
	}
	endpoint, err := transport.Listen(transport.Config{Address: ":0", Credentials: credentials})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	position, err := forward.NewRouter(forward.Config{
		Endpoint: endpoint, GetRoute: func() forward.Route { return forward.Route{} },
		ListVoters: func() []netip.AddrPort { return voters },
	}).ReadPosition(ctx)
	if err == nil && position.History < p.History {
		return fmt.Errorf("%w: its voters %q have a leader, at index %d", ErrClusterRuns, p.FormerVoters,
			position.Index)
	}
	return ctx.Err()
}
