package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/forward"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/transport"
)

var (
	// ErrClusterRuns reports that the history which a restore would replace still commits.
	ErrClusterRuns = errors.New("the cluster still accepts writes")
	// ErrClusterMayRun reports that nothing shows whether it does.
	ErrClusterMayRun = errors.New("the cluster may still accept writes")
)

// CheckClusterStopped asks the nodes that accept the certificate of config. It fails if a site has
// passed the plan. It returns ErrClusterRuns if an earlier history has a leader, whose data a restore
// would replace. Silence does not show that there is none, so the rest is checkFormerMajority.
func (p *Plan) CheckClusterStopped(ctx context.Context, config node.Config) error {
	credentials, err := p.loadVoterCredentials(config)
	if err != nil {
		return err
	}
	endpoint, err := transport.Listen(transport.Config{Address: ":0", Credentials: credentials})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	var reports []*apitypes.Status
	var currentSite *apitypes.Status
	var polls sync.WaitGroup
	polls.Go(func() {
		reports, currentSite = p.pollSites(ctx, func() []*apitypes.Status {
			return fleet.FetchReports(ctx, endpoint, p.SampledSites)
		})
	})

	former, planned := p.FormerVoters, listAddresses(p.Voters)
	own, ownErr := ReadDirectoryAccess(config.DataDirectory)
	if ownErr == nil && own.History < p.History && own.Index > p.getNewestIndex() {
		former = listAddresses(own.voters)
	}
	asked := slices.Concat(former, planned)
	// A host without the voter's data or address may only have a copy of its bundle.
	if ownErr == nil || errors.Is(ownErr, node.ErrInUse) || hasAddress(ctx, config.Address) {
		asked = removeAddress(asked, config.Address) // Apply checks that this voter has stopped.
	} else {
		planned = removeAddress(planned, config.Address)
	}
	voters, unresolved := resolveVoters(ctx, asked)
	position, leaderErr := readLeaderPosition(ctx, endpoint, voters)
	polls.Wait()
	for _, report := range reports {
		if leaderErr == nil && position.History == p.History {
			break // The other voters have formed the cluster, and this one will join it.
		}
		if err := p.checkStartsBeyond(max(report.History, report.KnownHistory), report.AppliedIndex,
			report.Name); err != nil {
			return err
		}
	}
	if leaderErr == nil && position.History < p.History {
		return fmt.Errorf("%w: its voters %q have a leader, at index %d", ErrClusterRuns, former, position.Index)
	}
	if currentSite != nil && !errors.Is(ownErr, node.ErrInUse) { // Apply refuses a running voter, which may lead.
		return fmt.Errorf("%w: site %s follows leader %s, at index %d", ErrClusterRuns, currentSite.Name,
			currentSite.Leader, currentSite.AppliedIndex)
	}
	if leaderErr == nil {
		unresolved = nil // The leader is of the planned history.
	}
	return cmp.Or(ctx.Err(), checkFormerMajority(former, planned, len(p.Voters)), checkUnresolved(former, unresolved))
}

// pollSites returns the first result of fetchReports. current is not nil if a leader of an earlier
// history has confirmed that site during the call. That leader's voters may be unknown to p.
func (p *Plan) pollSites(
	ctx context.Context, fetchReports func() []*apitypes.Status,
) (reports []*apitypes.Status, current *apitypes.Status) {
	// maxStaleness is what a connected site keeps to. confirmationMargin spans several confirmations.
	const maxStaleness, confirmationMargin = 3 * time.Second, 500 * time.Millisecond
	startTime := time.Now()
	reports = fetchReports()
	freshest, staleness := p.findFreshestReport(reports, maxStaleness)
	if freshest == nil || !syncutil.Sleep(ctx, time.Until(startTime.Add(staleness+confirmationMargin))) {
		return reports, nil
	}
	elapsed := time.Since(startTime)
	current, _ = p.findFreshestReport(fetchReports(), elapsed)
	return reports, current
}

// findFreshestReport returns the report of an earlier history with the least staleness below limit, or nil.
func (p *Plan) findFreshestReport(
	reports []*apitypes.Status, limit time.Duration,
) (freshest *apitypes.Status, staleness time.Duration) {
	staleness = limit
	for _, report := range reports {
		if report.History < p.History && report.StalenessMs != nil && *report.StalenessMs < staleness.Milliseconds() {
			freshest, staleness = report, time.Duration(*report.StalenessMs)*time.Millisecond
		}
	}
	return freshest, staleness
}

func (p *Plan) getNewestIndex() uint64 {
	if p.LaterState != nil {
		return p.LaterState.Index
	}
	return p.Backup.Index
}

func listAddresses(sites []system.Site) (addresses []string) {
	for _, site := range sites {
		addresses = append(addresses, site.Address)
	}
	return addresses
}

func removeAddress(addresses []string, removed string) []string {
	return slices.DeleteFunc(addresses, func(address string) bool { return address == removed })
}

// isLocalAddress is a variable for tests, which have only loopback.
var isLocalAddress = peer.IsLocalAddress

func hasAddress(ctx context.Context, address string) bool {
	resolved, err := peer.Resolve(ctx, address)
	return err == nil && isLocalAddress(resolved.Addr())
}

// resolveVoters returns the consensus addresses, and the addresses whose lookup failed. A lost voter may
// have lost its name too.
func resolveVoters(ctx context.Context, addresses []string) (voters []netip.AddrPort, unresolved []string) {
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if resolved, err := peer.Resolve(ctx, address); err == nil {
			voters = append(voters, peer.ConsensusAddress(resolved))
		} else {
			unresolved = append(unresolved, address)
		}
	}
	return voters, unresolved
}

// checkUnresolved returns ErrClusterMayRun if a majority of the former voters was not asked. Any other
// majority includes a voter that was, and that relays to its leader.
func checkUnresolved(former, unresolved []string) error {
	unresolved = slices.DeleteFunc(unresolved, func(address string) bool { return !slices.Contains(former, address) })
	if len(unresolved) <= len(former)/2 {
		return nil
	}
	return fmt.Errorf("%w: a majority of its voters cannot be asked, since the names of %q do not resolve",
		ErrClusterMayRun, unresolved)
}

func readLeaderPosition(
	ctx context.Context, endpoint *transport.Endpoint, voters []netip.AddrPort,
) (block.Position, error) {
	if len(voters) == 0 {
		return block.Position{}, errors.New("there is no other voter")
	}
	return forward.NewRouter(forward.Config{
		Endpoint: endpoint, GetRoute: func() forward.Route { return forward.Route{} },
		ListVoters: func() []netip.AddrPort { return voters },
	}).ReadPosition(ctx)
}

// checkFormerMajority returns ErrClusterMayRun if a new cluster of voterCount can form while a
// majority of the former voters runs. A restored voter stops the former one at a replaced address.
func checkFormerMajority(former, replaced []string, voterCount int) error {
	others := slices.DeleteFunc(slices.Clone(former), func(address string) bool {
		return slices.Contains(replaced, address)
	})
	replacedCount, unneededCount := len(former)-len(others), (voterCount-1)/2
	if len(others)+min(replacedCount, unneededCount) <= len(former)/2 {
		return nil
	}
	return fmt.Errorf("%w: the new cluster can form while a majority of its voters runs, since nothing shows "+
		"that those at %q are replaced", ErrClusterMayRun, others)
}
