package plan

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

const (
	randomKillInterval = 10 * time.Second
	randomKillDuration = 20 * time.Second
	// faultSpacing lets a node recover before a random kill or after one.
	faultSpacing = 30 * time.Second
	// maxReadBatchSize distinct keys can be drawn from the smallest data set.
	maxReadBatchSize = 128
)

// PlaceNodes returns a plan with nodes, but without windows or faults.
func PlaceNodes(settings Settings, hosts []Host) (*Plan, error) {
	p := &Plan{
		ID: cryptorand.Text()[:10], CreatedAt: time.Now().UTC(), Settings: settings, Hosts: hosts,
		WriterHostIndex: findWriterHost(hosts),
	}
	if p.WriterHostIndex < 0 {
		return nil, errors.New("no host has a voter")
	}
	p.addNodes(Voter, func(host Host) int { return host.VoterCount })
	p.addNodes(Replica, func(host Host) int { return host.ReplicaCount })
	if err := p.addFollowers(); err != nil {
		return nil, err
	}
	return p, p.validate()
}

func findWriterHost(hosts []Host) int {
	return slices.IndexFunc(hosts, func(host Host) bool { return host.VoterCount > 0 })
}

// New places nodes on hosts and schedules the windows' faults. Equal arguments
// give equal plans, apart from ID and CreatedAt.
func New(settings Settings, hosts []Host, windows []Window) (*Plan, error) {
	if settings.ChangesPerSecond <= 0 || settings.StartupTime <= 0 {
		return nil, fmt.Errorf("the change rate is %d and the startup time is %v, expected both to be positive",
			settings.ChangesPerSecond, settings.StartupTime)
	}
	// Client listeners are on loopback, so the writer can fail over only within its host.
	hosts = slices.Clone(hosts)
	if i := findWriterHost(hosts); i >= 0 && hosts[i].VoterCount+hosts[i].ReplicaCount == 1 {
		hosts[i].ReplicaCount = 1
	}
	p, err := PlaceNodes(settings, hosts)
	if err != nil {
		return nil, err
	}

	random := rand.New(rand.NewPCG(settings.Dataset.Seed, 2))
	p.Windows = []Window{{Name: "startup", Duration: settings.StartupTime, WarmUp: true}}
	for _, window := range append([]Window{{Name: "warm-up", Duration: settings.WarmUpTime, WarmUp: true}},
		windows...) {
		if err := p.addWindow(window, random); err != nil {
			return nil, fmt.Errorf("window %q: %w", window.Name, err)
		}
	}
	for _, fault := range p.Faults {
		if fault.End() > p.End() {
			return nil, fmt.Errorf("the %s fault at %v ends at %v, after the last window at %v", fault.Action, fault.At,
				fault.End(), p.End())
		}
	}
	for _, window := range p.Windows {
		p.addRandomKills(window, random)
	}
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return p, nil
}

func (p *Plan) validate() error {
	lastPort := p.BasePort
	for _, node := range p.Nodes {
		lastPort = max(lastPort, node.FirstPort+PortsPerNode-1)
	}
	switch {
	case p.HotKeyCount > p.Dataset.KeyCount:
		return fmt.Errorf("the hot key count is %d, expected at most the %d keys", p.HotKeyCount, p.Dataset.KeyCount)
	case p.BasePort < 1 || lastPort > math.MaxUint16:
		return fmt.Errorf("%d nodes need ports %d to %d, expected ports in [1, 65535]", len(p.Nodes), p.BasePort,
			lastPort)
	case p.ReadsPerSecond > 0 && (p.ReadBatchSize < 1 || p.ReadBatchSize > maxReadBatchSize):
		return fmt.Errorf("the read batch size is %d, expected 1 to %d", p.ReadBatchSize, maxReadBatchSize)
	case p.Loss < 0 || p.Loss >= 1:
		return fmt.Errorf("loss is %v, expected a fraction in [0, 1)", p.Loss)
	}
	return p.Dataset.Validate()
}

func (p *Plan) addNodes(role Role, getCount func(Host) int) {
	number := 0
	for hostIndex, host := range p.Hosts {
		for range getCount(host) {
			number++
			p.Nodes = append(p.Nodes, Node{
				Name: fmt.Sprintf("%s-%d", role, number), Role: role, Region: host.Region,
				HostIndex: hostIndex, Address: host.Address, FirstPort: p.BasePort + 1 + len(p.Nodes)*PortsPerNode,
				HasReadLoad: role == Replica && p.hasReadLoad(number),
			})
		}
	}
}

// hasReadLoad takes a node's number within its role, from 1.
func (p *Plan) hasReadLoad(number int) bool {
	return p.ReadsPerSecond > 0 && p.ReadEvery > 0 && number%p.ReadEvery == 0
}

func (p *Plan) addWindow(window Window, random *rand.Rand) error {
	if window.Name == "" || window.Duration <= 0 {
		return fmt.Errorf("duration is %v, expected a name and a positive duration", window.Duration)
	}
	window.Start = p.End()
	window.Load.ChangesPerSecond = cmp.Or(window.Load.ChangesPerSecond, p.ChangesPerSecond)
	if !(window.MinAcceptedShare >= 0 && window.MinAcceptedShare <= 1) {
		return fmt.Errorf("min_accepted_share is %v, expected a fraction in [0, 1]", window.MinAcceptedShare)
	}
	ratedShare := min(1, workload.RatedChangesPerSecond/float64(window.Load.ChangesPerSecond))
	window.MinAcceptedShare = max(window.MinAcceptedShare, ratedShare)
	for _, fault := range window.Faults {
		if err := fault.validate(window); err != nil {
			return err
		}
		fault.Nodes = p.selectNodes(fault, random)
		if len(fault.Nodes) == 0 {
			return fmt.Errorf("the %s fault at %v (regions %v) selects no node", fault.Action, fault.At, fault.Regions)
		}
		interval := cmp.Or(fault.RepeatInterval, window.Duration)
		for fault.At += window.Start; fault.At < window.End(); fault.At += interval {
			p.Faults = append(p.Faults, fault)
		}
	}
	if err := p.addOperations(window); err != nil {
		return err
	}
	window.Faults, window.Operations = nil, nil
	p.Windows = append(p.Windows, window)
	return nil
}

func (p *Plan) selectNodes(fault Fault, random *rand.Rand) []string {
	isRandom := fault.Count > 0 || fault.Fraction > 0
	skipsFallback := fault.Action != Isolate && len(fault.Nodes) == 0 && !fault.IncludesFallback
	var names []string
	for _, node := range p.Nodes {
		if node.Role == cmp.Or(fault.Role, Replica) && (!skipsFallback || !p.isWriterFallback(node)) &&
			(len(fault.Regions) == 0 || slices.Contains(fault.Regions, node.Region)) &&
			(len(fault.Nodes) == 0 || slices.Contains(fault.Nodes, node.Name)) {
			names = append(names, node.Name)
		}
	}
	if !isRandom {
		return names
	}
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	count := max(fault.Count, int(math.Ceil(fault.Fraction*float64(len(names)))))
	partners := p.mapUpstreamPartners()
	var selected []string
	isSelected := func(name string) bool { return slices.Contains(selected, name) }
	for _, name := range names {
		if len(selected) < count && !slices.ContainsFunc(partners[name], isSelected) {
			selected = append(selected, name)
		}
	}
	return selected
}

// isWriterFallback reports whether node is a replica that the writer fails over
// to. A fault spares it unless it names it: without a node to write to, the run
// would measure the writer's host instead of the fleet.
func (p *Plan) isWriterFallback(node Node) bool {
	return node.Role == Replica && node.HostIndex == p.WriterHostIndex
}

func (p *Plan) addRandomKills(window Window, random *rand.Rand) {
	// A replica must be back before the final digests are taken.
	end := min(window.End(), p.End()-randomKillDuration)
	partners := p.mapUpstreamPartners()
	for at := window.Start + randomKillInterval/2; window.RandomKills && at < end; at += randomKillInterval {
		kill := Fault{Action: Kill, At: at, Duration: randomKillDuration}
		disturbed := map[string]bool{}
		for _, other := range p.Faults {
			if other.OnlyIf == "" && other.At < kill.End()+faultSpacing && at < other.End()+faultSpacing {
				for _, name := range other.Nodes {
					disturbed[name] = true
					for _, partner := range partners[name] {
						disturbed[partner] = true
					}
				}
			}
		}
		candidates := p.FilterNodes(func(node Node) bool {
			return node.Role == Replica && !p.isWriterFallback(node) && !disturbed[node.Name]
		})
		if len(candidates) > 0 {
			kill.Nodes = []string{candidates[random.IntN(len(candidates))].Name}
			p.Faults = append(p.Faults, kill)
		}
	}
}
