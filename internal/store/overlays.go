package store

import (
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// This file connects a View to package overlay. Every other method of View reads the base.

// LoadOverlays returns the overlays of v. It decodes them only after a change, and otherwise does not allocate.
func (v *View) LoadOverlays() (*overlay.Catalog, error) {
	return v.overlays.LoadCatalog(v.withoutAdmission())
}

// LoadStack returns the overlays that site sees in v.
func (v *View) LoadStack(site overlay.Site) (*overlay.Stack, error) {
	catalog, err := v.LoadOverlays()
	if err != nil {
		return nil, err
	}
	return catalog.LoadStack(v.withoutAdmission(), site)
}

// withoutAdmission is for reads whose result is cached. A refused copy would look like an absent record to everyone.
func (v *View) withoutAdmission() *View {
	if v.admitCopy == nil {
		return v
	}
	return v.WithCopyAdmission(nil)
}

// ScanRecordsReverse is ScanRecords in descending key order.
func (v *View) ScanRecordsReverse(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record] {
	return scanner{view: v, space: space, reverse: true}.scan(keys)
}

// MayHaveJustChanged implements overlay.View. A large transaction has a layer of its own, which makes it exact.
func (v *View) MayHaveJustChanged(space kv.Space, keys kv.Range) bool {
	index := v.position.Index
	return !v.canRewind(index-1) || slices.ContainsFunc(v.layers, func(layer viewLayer) bool {
		return layer.HasIndex(index) && layer.MayChange(space, keys)
	})
}

// DecodeUserRecords turns the records of an overlay.State of v into items, as Scan does with its own.
func (v *View) DecodeUserRecords(records iter.Seq[*chunk.Record]) iter.Seq[kv.Item] {
	return v.decodeRecords(kv.User, records)
}
