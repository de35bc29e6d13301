package plan

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

//go:embed scenarios.yaml
var builtInScenarios []byte

// Window is a period of a run that the report shows by itself.
type Window struct {
	Name string `json:"name" yaml:"name"`
	// Start is set by New.
	Start    time.Duration `json:"start" yaml:"-"`
	Duration time.Duration `json:"duration" yaml:"duration"`
	// WarmUp excludes the window from the run's totals.
	WarmUp bool `json:"warm_up,omitempty" yaml:"warm_up"`
	// Load has the plan's rate unless it names its own.
	Load workload.Load `json:"load" yaml:"load"`
	// RandomKills kills one random replica every 10 s and restarts it 20 s later.
	RandomKills bool `json:"random_kills,omitempty" yaml:"random_kills"`
	// Loss, if set, replaces the plan's packet loss during the window.
	Loss *float64 `json:"loss,omitempty" yaml:"loss"`
	// MinAcceptedShare is the share of the scheduled transactions that must commit for the run to pass.
	// New raises it to the share that the rated load makes up.
	MinAcceptedShare float64 `json:"min_accepted_share" yaml:"min_accepted_share"`
	// Faults have times relative to the window. New moves them to Plan.Faults.
	Faults []Fault `json:"-" yaml:"faults"`
	// Operations have times relative to the window. New moves them to Plan.Operations.
	Operations []Operation `json:"-" yaml:"operations"`
}

// End returns when the window ends.
func (w Window) End() time.Duration { return w.Start + w.Duration }

// Action is what a Fault does to its nodes.
type Action string

// Hosts apply Kill, Starve and Steal. The emulator or the operator applies Isolate and Cut.
const (
	// Kill sends SIGKILL and restarts the node when the fault ends.
	Kill Action = "kill"
	// Starve lets the node run for only Fault.RunShare of the time.
	Starve Action = "starve"
	// Steal takes Fault.StolenShare of the only core of the node's host from all its processes.
	Steal Action = "steal"
	// Isolate partitions Regions from all other regions.
	Isolate Action = "isolate"
	// Cut partitions Regions from FromRegions only. Their replicas stay eligible.
	Cut Action = "cut"
)

// DefaultRunShare applies to a Starve fault without a RunShare.
const DefaultRunShare = 0.05

// MaxStolenShare is below the 95% of a core at which Linux throttles real-time threads.
const MaxStolenShare = 0.9

// SuspendsEligibility reports whether the action stops or isolates its nodes.
func (a Action) SuspendsEligibility() bool { return a == Kill || a == Isolate }

// Condition restricts a fault to the nodes that meet it when the fault starts.
type Condition string

// A host evaluates each condition alone, from its own nodes' status.
const (
	// IsLeader selects the leader.
	IsLeader Condition = "leader"
	// IsEntry selects the nodes with a parent in another region.
	IsEntry Condition = "entry"
	// IsSource selects the nodes that have served catch-up data in this window at
	// a tenth of a replica's link rate or more.
	IsSource Condition = "source"
)

// Fault disturbs some nodes for a period.
type Fault struct {
	Action   Action        `json:"action" yaml:"action"`
	At       time.Duration `json:"at" yaml:"at"`
	Duration time.Duration `json:"duration" yaml:"duration"`
	// Empty deletes a killed node's data.
	Empty       bool      `json:"empty,omitempty" yaml:"empty"`
	OnlyIf      Condition `json:"only_if,omitempty" yaml:"only_if"`
	RunShare    float64   `json:"run_share,omitempty" yaml:"run_share"`
	StolenShare float64   `json:"stolen_share,omitempty" yaml:"stolen_share"`
	// RepeatInterval, if set, starts the fault again on the same nodes until the window ends.
	RepeatInterval time.Duration `json:"-" yaml:"repeat_interval"`
	// Role (Replica by default), Regions and Nodes filter the nodes, and Count or
	// Fraction picks among them at random. New stores the result in Nodes.
	Role        Role     `json:"-" yaml:"role"`
	Regions     []string `json:"regions,omitempty" yaml:"regions"`
	Nodes       []string `json:"nodes" yaml:"nodes"`
	Count       int      `json:"-" yaml:"count"`
	Fraction    float64  `json:"-" yaml:"fraction"`
	FromRegions []string `json:"from_regions,omitempty" yaml:"from_regions"`
	// IncludesFallback also selects the replicas on the writer's host.
	IncludesFallback bool `json:"includes_fallback,omitempty" yaml:"includes_fallback"`
}

// End returns when the fault ends.
func (f Fault) End() time.Duration { return f.At + f.Duration }

// Separates reports whether the fault blocks the traffic between two regions.
func (f Fault) Separates(region, otherRegion string) bool {
	if !slices.Contains(f.Regions, region) {
		region, otherRegion = otherRegion, region
	}
	return slices.Contains(f.Regions, region) && !slices.Contains(f.Regions, otherRegion) &&
		(f.Action == Isolate || f.Action == Cut && slices.Contains(f.FromRegions, otherRegion))
}

func (f Fault) validate(window Window) error {
	switch {
	case !slices.Contains([]Action{Kill, Starve, Steal, Isolate, Cut}, f.Action):
		return fmt.Errorf("action is %q, expected kill, starve, steal, isolate or cut", f.Action)
	case !slices.Contains([]Condition{"", IsLeader, IsEntry, IsSource}, f.OnlyIf):
		return fmt.Errorf("only_if is %q, expected leader, entry or source", f.OnlyIf)
	case f.RunShare < 0 || f.RunShare >= 1:
		return fmt.Errorf("run_share is %v, expected a fraction between 0 and 1", f.RunShare)
	case f.Action == Steal && (!(f.StolenShare > 0 && f.StolenShare <= MaxStolenShare) || f.OnlyIf != ""):
		return fmt.Errorf("stolen_share is %v and only_if is %q, expected a fraction in (0, %v] and no condition",
			f.StolenShare, f.OnlyIf, MaxStolenShare)
	case f.RepeatInterval != 0 && f.RepeatInterval <= f.Duration:
		return fmt.Errorf("repeat_interval is %v, expected more than the duration of %v", f.RepeatInterval, f.Duration)
	case f.At < 0 || f.At >= window.Duration || f.Duration <= 0:
		return fmt.Errorf("at is %v and duration is %v, expected at in [0, %v) and a positive duration", f.At,
			f.Duration, window.Duration)
	case (f.Action == Isolate || f.Action == Cut) &&
		(len(f.Regions) == 0 || len(f.Nodes) > 0 || f.Role != "" || f.Count != 0 || f.Fraction != 0 || f.OnlyIf != ""):
		return errors.New("isolate and cut select by regions only")
	}
	return nil
}

// LoadScenario returns the windows of a built-in scenario or of a YAML file.
// The reference may end in ":DURATION", which sets the last window's duration.
func LoadScenario(reference string) ([]Window, error) {
	var scenarios map[string][]Window
	if err := decodeYAML(builtInScenarios, &scenarios); err != nil {
		return nil, err
	}
	name, duration, hasDuration := strings.Cut(reference, ":")
	windows, isBuiltIn := scenarios[name]
	if !isBuiltIn {
		data, err := os.ReadFile(name)
		if err != nil {
			return nil, fmt.Errorf("scenario %q is none of %s: %w", name,
				strings.Join(slices.Sorted(maps.Keys(scenarios)), ", "), err)
		}
		if err := decodeYAML(data, &windows); err != nil {
			return nil, fmt.Errorf("parse scenario %s: %w", name, err)
		}
	}
	if len(windows) == 0 {
		return nil, fmt.Errorf("scenario %s has no windows", name)
	}
	if hasDuration {
		var err error
		if windows[len(windows)-1].Duration, err = time.ParseDuration(duration); err != nil {
			return nil, fmt.Errorf("scenario %s: %w", name, err)
		}
	}
	return windows, nil
}

func decodeYAML(data []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	return decoder.Decode(target)
}
