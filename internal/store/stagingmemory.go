package store

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// The layer of an open staging is only an index of its fragments, which are values and can be in files. No view reads
// it before the commit. So a replica drops that layer when it does not fit, and goes on applying the log. It can thus
// also start from a checkpoint or a snapshot with an open staging of any size, and an aborted one never stops it.
//
// The block that commits such a staging needs the layer. checkBlockMemory refuses that block while the layer would
// not fit, and executeBlock rebuilds the layer otherwise.

// fragmentLocation finds an item of stagingSpace in the values or in the base, which it keeps mapped.
type fragmentLocation struct {
	region       *mapped.Region
	offset, size int
	checksum     uint32
}

func locateFragment(value delta.StoredValue) fragmentLocation {
	return fragmentLocation{value.Region, value.Offset, len(value.Data), wire.Checksum(value.Data)}
}

// measureMemory returns the size of the staging's layer, whether or not it exists.
func (s *staging) measureMemory() int64 {
	if s.layer == nil {
		return s.droppedSize
	}
	return s.layer.MemorySize()
}

// limitStagingMemory drops the layers of the largest stagings until all layers fit in maxLayerMemory.
func (g *generation) limitStagingMemory() {
	for len(g.stagings) > 0 {
		var largest *staging
		size := g.measureLayerMemory()
		for _, open := range g.stagings {
			if open.layer != nil {
				if size += open.measureMemory(); largest == nil || open.measureMemory() > largest.measureMemory() {
					largest = open
				}
			}
		}
		if largest == nil || size < g.maxLayerMemory {
			return
		}
		largest.layer, largest.droppedSize = nil, largest.measureMemory()
	}
}

func (g *generation) hasDroppedStaging() bool {
	for _, open := range g.stagings {
		if open.layer == nil {
			return true
		}
	}
	return false
}

// listDroppedCommits returns the stagings that body commits, and that have no layer.
func (g *generation) listDroppedCommits(body *block.Body) (dropped []*staging) {
	for i := range body.Transactions {
		if staged := body.Transactions[i].Staged; staged != nil {
			if open := g.stagings[staged.ID]; open != nil && open.layer == nil {
				dropped = append(dropped, open)
			}
		}
	}
	return dropped
}

// measureDroppedCommits returns the memory of the layers that applying next would rebuild.
func (g *generation) measureDroppedCommits(next *block.Block) (size int64) {
	if !g.hasDroppedStaging() {
		return 0
	}
	body, err := g.getDecoder().DecodeBody(next)
	if err != nil {
		return 0 // executeBlock reports it.
	}
	for _, open := range g.listDroppedCommits(body) {
		size += open.droppedSize
	}
	return size
}

// rebuildCommittedLayers gives a layer to each staging that body commits.
func (g *generation) rebuildCommittedLayers(body *block.Body) error {
	for _, open := range g.listDroppedCommits(body) {
		rebuilt := &staging{layer: delta.NewLayer()}
		err := mapped.Guard(func() error {
			for i, location := range open.fragments {
				data := location.region.Data[location.offset:][:location.size]
				if wire.Checksum(data) != location.checksum {
					return fmt.Errorf("staged fragment %d fails its checksum: %w", i+1, ErrCorrupt)
				}
				stored := delta.StoredValue{Data: data, Region: location.region, Offset: location.offset}
				if err := rebuilt.addFragment(stored); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			g.health.reportDamage(err)
			return err
		}
		open.layer = rebuilt.layer
	}
	return nil
}
