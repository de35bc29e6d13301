package service

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/versions"
)

// IsDroppedByRollout is overlay.Catalog.IsDroppedByRollout. It must be called inside Guard.
func (r *Read) IsDroppedByRollout(key []byte) (bool, error) {
	catalog, err := r.view.LoadOverlays()
	isDropped := err == nil && catalog.IsDroppedByRollout(r.view, key)
	return isDropped, cmp.Or(r.Err(), err)
}

// HasDroppedMember reports whether, in the local state of any age, a rollout drops one of names under prefix.
func (s *Service) HasDroppedMember(prefix []byte, names [][]byte) (isDropped bool) {
	read := Read{view: s.store.Acquire()}
	defer read.Release()
	if catalog, err := read.view.LoadOverlays(); err != nil || catalog.IsEmpty() {
		return false
	}
	_ = read.Guard(func() (err error) { // A write does not need an intact local state.
		for i := 0; i < len(names) && !isDropped && err == nil; i++ {
			isDropped, err = read.IsDroppedByRollout(slices.Concat(prefix, names[i]))
		}
		return err
	})
	return isDropped
}

// IsUnderRollout is overlay.Catalog.IsUnderRollout in the local state of any age.
func (s *Service) IsUnderRollout(key []byte) bool {
	view := s.store.Acquire()
	defer view.Release()
	catalog, err := view.LoadOverlays()
	return err == nil && catalog.IsUnderRollout(key)
}

// MeasureHiddenLifetime is MeasureLifetime for the temporary value that the entry of key hides, or 0 without one.
// The caller must be allowed to read key. It must be called inside Guard.
func (r *Read) MeasureHiddenLifetime(key []byte) (time.Duration, error) {
	hidden, err := r.MatchHiddenValues(key)(key)
	if err = cmp.Or(r.Err(), err); err != nil || hidden == nil || !versions.IsTemporary(hidden) {
		return 0, err
	}
	return r.view.GetTime().MeasureLifetime(migration.FindDeadline(r.view, *hidden)), nil
}

// IsDroppedAtSite reports whether, in the local state of any age, a rollout drops name under prefix, and the site
// whose state caller reads therefore lacks that key.
func (s *Service) IsDroppedAtSite(ctx context.Context, caller *Caller, prefix, name []byte) (isDropped bool) {
	if !s.HasDroppedMember(prefix, [][]byte{name}) {
		return false
	}
	read, err := s.OpenRead(ctx, caller, &ReadOptions{})
	if err != nil {
		return false // The caller cannot have seen the key absent here either.
	}
	defer read.Release()
	_ = read.Guard(func() error {
		_, _, found, err := read.Get(slices.Concat(prefix, name))
		isDropped = !found && err == nil
		return err
	})
	return isDropped
}
