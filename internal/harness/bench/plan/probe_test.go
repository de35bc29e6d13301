package plan

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/probe"
)

func TestProbeSendersAreSpreadAndAgreeWithTheirReceivers(t *testing.T) {
	site := Host{ReplicaCount: 4, FollowerCount: 4}
	for name, test := range map[string]struct {
		hosts          []Host
		maxTargetCount int
	}{
		"large":       {BuildReferenceHosts(5, 200, strconv.Itoa), 3},
		"small":       {BuildReferenceHosts(5, 6, strconv.Itoa), 3},
		"two sites":   {BuildReferenceHosts(3, 2, strconv.Itoa), 2},
		"shared, NAT": {BuildSiteHosts(5, site, 18, 6, strconv.Itoa), 3},
	} {
		p, err := PlaceNodes(Settings{Dataset: dataset.Dataset{KeyCount: 1000, MeanItemSize: 200}, BasePort: 7000},
			test.hosts)
		if err != nil {
			t.Fatal(err)
		}
		pathsByAddress := map[string][]int{}
		for i, host := range p.Hosts {
			config, _ := p.BuildProbeConfig(i, time.Time{})
			isExempt := host.RemoteFollowerCount > 0 || host.VoterCount > 0 && name != "two sites"
			if count := len(config.Targets); count > test.maxTargetCount || isExempt && count > 0 {
				t.Errorf("%s: host %d (%+v) has %d targets", name, i, host, count)
			}
			for _, target := range config.Targets {
				pathsByAddress[target.Address] = append(pathsByAddress[target.Address], target.PathIndex)
			}
		}
		for i, host := range p.Hosts {
			paths := slices.Sorted(slices.Values(pathsByAddress[p.GetHostNodes(i)[0].GetPeerAddress(probePortOffset)]))
			senders := p.ListProbeSenders(i)
			isComplete := slices.Equal(paths, []int{0, probe.PathCount - 1}) && !slices.Contains(senders, i)
			if isComplete != (host.ReplicaCount > 0) {
				t.Errorf("%s: host %d (%+v) has paths %v from hosts %v", name, i, host, paths, senders)
			}
		}
	}
}
