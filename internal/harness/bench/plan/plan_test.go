package plan

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

func buildPlan(references ...string) (*Plan, error) {
	return buildPlanOnHosts(BuildReferenceHosts(5, 60, strconv.Itoa), references...)
}

func buildPlanOnHosts(hosts []Host, references ...string) (*Plan, error) {
	var windows []Window
	for _, reference := range references {
		scenario, err := LoadScenario(reference)
		if err != nil {
			return nil, err
		}
		windows = append(windows, scenario...)
	}
	return New(Settings{
		Dataset: dataset.Dataset{Seed: 1, KeyCount: 1000, MeanItemSize: 750}, ChangesPerSecond: 3000, Loss: 0.05,
		StartupTime: 5 * time.Second, WarmUpTime: 5 * time.Second, BasePort: 7000,
	}, hosts, windows)
}

func TestEveryBuiltInScenarioIsValidAndRepeatable(t *testing.T) {
	var scenarios map[string][]Window
	if err := decodeYAML(builtInScenarios, &scenarios); err != nil {
		t.Fatal(err)
	}
	for name := range scenarios {
		hosts := BuildReferenceHosts(5, 60, strconv.Itoa)
		if name == "sites" || name == "dense" {
			hosts = buildTestSiteHosts()
		}
		first, err := buildPlanOnHosts(hosts, name)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if slices.ContainsFunc(first.Faults, func(fault Fault) bool {
			return slices.Contains(fault.Nodes, "replica-1") != fault.IncludesFallback
		}) {
			t.Errorf("%s: a fault's selection of the writer's fallback contradicts its includes_fallback", name)
		}
		if second, _ := buildPlanOnHosts(hosts, name); !reflect.DeepEqual(first.Faults, second.Faults) {
			t.Errorf("%s: two plans from one seed have different faults", name)
		}
	}
}

func TestSteadyKillsOneRecoveredReplicaEveryTenSeconds(t *testing.T) {
	built, err := buildPlan("steady", "fault-free:20s")
	if err != nil {
		t.Fatal(err)
	}
	directory := t.TempDir()
	if err := built.Save(directory); err != nil {
		t.Fatal(err)
	}
	p, err := Load(directory)
	if err != nil || len(p.Faults) != 60 || len(p.Nodes) != 65 {
		t.Fatalf("plan = %+v with error %v, expected 60 faults and 65 nodes", p, err)
	}
	restartedAt := map[string]time.Duration{}
	for i, fault := range p.Faults {
		name := fault.Nodes[0]
		if fault.At != time.Duration(15+10*i)*time.Second || fault.At <= restartedAt[name] || name == "replica-1" ||
			!strings.HasPrefix(name, "replica") {
			t.Errorf("fault %d = %+v", i, fault)
		}
		restartedAt[name] = fault.End()
	}
}

func TestNetworkSchedule(t *testing.T) {
	p, err := buildPlan("loss-20:10s", "detour")
	if err != nil {
		t.Fatal(err)
	}
	states := p.GetNetworkSchedule()
	var seconds, losses []float64
	for _, state := range states {
		seconds, losses = append(seconds, state.At.Seconds()), append(losses, state.Loss)
	}
	if !slices.Equal(seconds, []float64{0, 10, 20, 25, 55}) ||
		!slices.Equal(losses, []float64{0.05, 0.2, 0.05, 0.05, 0.05}) {
		t.Fatalf("states = %+v", states)
	}
	cut := states[3].Partitions[0]
	if !cut.Separates("europe", "singapore") || cut.Separates("singapore", "japan") ||
		cut.Separates("singapore", "singapore") || len(states[4].Partitions) > 0 {
		t.Errorf("states = %+v, expected singapore cut from the voters only, then healed", states)
	}
}

func TestInvalidScenariosAreRefused(t *testing.T) {
	for expected, fault := range map[string]string{
		"field region not found": "{action: kill, duration: 1s, region: japan}",
		"selects no node":        "{action: kill, duration: 1s, regions: [mars]}",
		"after the last window":  "{action: kill, duration: 1h}",
		"by regions only":        "{action: isolate, duration: 1s, count: 3}",
		"stolen_share is 0 ":     "{action: steal, duration: 1s}",
		"stolen_share is 1 ":     "{action: steal, duration: 1s, stolen_share: 1}",
		"repeat_interval is 1s":  "{action: kill, duration: 2s, repeat_interval: 1s}",
		"expected kill":          "{action: pause, duration: 1s}",
	} {
		path := filepath.Join(t.TempDir(), "scenario.yaml")
		if err := os.WriteFile(path, []byte("- {name: a, duration: 9s, faults: ["+fault+"]}"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := buildPlan(path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("fault %s: error = %v, expected %q", fault, err, expected)
		}
	}
}

func TestSlowHostsStealsThreeTimesFromSixteenHosts(t *testing.T) {
	p, err := buildPlan("slow-hosts")
	if err != nil {
		t.Fatal(err)
	}
	hostCount := 0
	for hostIndex := range p.Hosts {
		faults := p.ListStealFaults(hostIndex)
		if len(faults) == 0 {
			continue
		}
		hostCount++
		if len(faults) != 3 || faults[2].At-faults[0].At != 100*time.Second || faults[2].StolenShare != 0.6 ||
			faults[2].Duration != 8*time.Second || faults[2].End() > p.Windows[2].End() {
			t.Errorf("faults of host %d = %+v", hostIndex, faults)
		}
	}
	if hostCount != 16 {
		t.Errorf("%d hosts have a steal fault, expected 16", hostCount)
	}
}

func TestEveryWindowMustAcceptTheRatedLoad(t *testing.T) {
	p, err := buildPlan("fault-free", "overload", "burst")
	if err != nil {
		t.Fatal(err)
	}
	for i, expected := range []float64{1, 0.1, 0.5} {
		if window := p.Windows[2+i]; window.MinAcceptedShare != expected {
			t.Errorf("%s must accept %v, expected %v", window.Name, window.MinAcceptedShare, expected)
		}
	}
}

func TestMinLatency(t *testing.T) {
	p, err := buildPlan("fault-free")
	if err != nil {
		t.Fatal(err)
	}
	// A voter in us-west knows of a commit after 40 ms, and the leader after 60 ms.
	for region, expected := range map[string]time.Duration{"singapore": 125, "us-west": 50, "south-america": 120} {
		replica := Node{Region: region, HostIndex: len(p.Hosts)}
		if actual := ComputeMinLatency(p.GetVoters(), replica); actual != expected*time.Millisecond {
			t.Errorf("floor in %s = %v, expected %d ms", region, actual, expected)
		}
	}
}

func TestParseHosts(t *testing.T) {
	const header = "address,region,voters,replicas\n"
	for _, input := range []string{
		header + "a, east, 1, 0\n# A comment\nb,west,0,4\n",
		"\ufeffRegion;Address;Note;Voters;Replicas\r\neast;a;x;1;0\r\n;;;;\r\nwest ;b;;0;4\r\n",
	} {
		hosts, err := ParseHosts(strings.NewReader(input))
		expected := []Host{
			{Address: "a", Region: "east", VoterCount: 1}, {Address: "b", Region: "west", ReplicaCount: 4},
		}
		if err != nil || !slices.Equal(hosts, expected) {
			t.Errorf("%q: hosts = %v with error %v, expected %v", input, hosts, err, expected)
		}
	}
	for _, input := range []string{
		"", "a,east,1,0\n", header + "a,east,0,0\n", header + "a,east,-1,2\n", header + "a,east\n",
	} {
		if _, err := ParseHosts(strings.NewReader(input)); err == nil {
			t.Errorf("%q was accepted", input)
		}
	}
}
