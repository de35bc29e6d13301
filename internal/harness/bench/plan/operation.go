package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
)

// OperationKind is what an operator does.
type OperationKind string

// The kinds of Operation.
const (
	// Publish replaces the keys under dataset.PublicationPrefix.
	Publish OperationKind = "publish"
	// Rollout replaces the keys under dataset.RolloutPrefix in two stages, and finishes.
	Rollout OperationKind = "rollout"
	// Abort shows other keys under dataset.RolloutPrefix to over half of the sites, and withdraws them.
	Abort OperationKind = "abort"
	// Status asks for the status of every server.
	Status OperationKind = "status"
)

// Operation is a task that the writer's host runs and times beside the load. It starts at At, or when
// the previous one has ended.
type Operation struct {
	Kind     OperationKind `json:"kind" yaml:"kind"`
	At       time.Duration `json:"at" yaml:"at"`
	KeyCount int           `json:"key_count,omitempty" yaml:"keys"`
	// Version is set by New. It is the version of the values, and differs for each operation.
	Version uint64 `json:"version" yaml:"-"`
}

// GetPrefix returns the prefix that the operation writes, or "" if it writes nothing.
func (o Operation) GetPrefix() string {
	return map[OperationKind]string{
		Publish: dataset.PublicationPrefix, Rollout: dataset.RolloutPrefix, Abort: dataset.RolloutPrefix,
	}[o.Kind]
}

// ListRolloutSelectors returns the stages of a Rollout, which an Abort reaches at once. The first is a region,
// because a percentage of a few sites may select none.
func (p *Plan) ListRolloutSelectors() []string {
	return []string{"region=" + p.Nodes[len(p.Nodes)-1].Region, "percent=50"}
}

// GetSite returns the node that gives the site of node its name and its region.
func (p *Plan) GetSite(node Node) Node {
	if node.Role == Follower || node.Role == ScopedFollower {
		return p.Nodes[node.Upstreams[0]]
	}
	return node
}

// addOperations requires that window.Start is set.
func (p *Plan) addOperations(window Window) error {
	for _, operation := range window.Operations {
		writesKeys := operation.GetPrefix() != ""
		switch {
		case !writesKeys && operation.Kind != Status:
			return fmt.Errorf("kind is %q, expected publish, rollout, abort or status", operation.Kind)
		case writesKeys && operation.KeyCount < 1:
			return fmt.Errorf("keys of the %s is %d, expected at least 1", operation.Kind, operation.KeyCount)
		case operation.At < 0 || operation.At >= window.Duration:
			return fmt.Errorf("at of the %s is %v, expected [0, %v)", operation.Kind, operation.At, window.Duration)
		}
		operation.At, operation.Version = window.Start+operation.At, uint64(len(p.Operations)+1)
		p.Operations = append(p.Operations, operation)
	}
	slices.SortStableFunc(p.Operations, func(a, b Operation) int { return cmp.Compare(a.At, b.At) })
	return nil
}
