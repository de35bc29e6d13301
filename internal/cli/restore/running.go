package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/transport"
)

var (
	// ErrClusterRuns reports that the history which a restore would replace still commits.
	ErrClusterRuns = errors.New("the cluster still accepts writes")
	// ErrClusterMayRun reports that nothing shows whether it does.
	ErrClusterMayRun = errors.New("the cluster may still accept writes")
)

// CheckClusterStopped returns ErrClusterRuns if a leader of an earlier history accepts
// the certificate of config. Restoring with it would replace that cluster's data. Silence
// does not show that there is no leader, so the result is otherwise that of checkFormerMajority.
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
		return p.checkFormerMajority()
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
	return cmp.Or(ctx.Err(), p.checkFormerMajority())
}

// checkFormerMajority returns ErrClusterMayRun if the new cluster can form while a majority of the
// former voters runs. A restored voter has taken the place of the former one at its address.
func (p *Plan) checkFormerMajority() error {
	others := slices.DeleteFunc(slices.Clone(p.FormerVoters), func(address string) bool {
		return slices.ContainsFunc(p.Voters, func(voter system.Site) bool { return voter.Address == address })
	})
	plannedCount, unneededCount := len(p.FormerVoters)-len(others), (len(p.Voters)-1)/2
	if len(others)+min(plannedCount, unneededCount) <= len(p.FormerVoters)/2 {
		return nil
	}
	return fmt.Errorf("%w: the new cluster can form while a majority of its voters runs, since the plan leaves "+
		"out those at %q", ErrClusterMayRun, others)
}
