package store

// retainPrecedingView keeps previous if one block has taken it to the index of view. It drops the kept view as soon as
// that would pin a base or a layer which the current one no longer uses.
func (g *generation) retainPrecedingView(previous, view *View) {
	sharesState := previous.base == view.base && len(previous.layers) == len(view.layers)
	switch {
	case sharesState && previous.position.Index == view.position.Index:
	case sharesState && previous.position.Sequence+1 == view.position.Sequence:
		g.precedingView.Store(previous)
	default:
		g.precedingView.Store(nil)
	}
}

// AcquirePrecedingView returns the view just before the block that took the newest index, or nil if that is no longer
// in memory. Unlike a result of AcquireAt, it has its whole position. The caller must Release it.
func (s *Store) AcquirePrecedingView() *View {
	view := s.generation.Load().precedingView.Load()
	if view == nil || view.health.damage.Load() != nil {
		return nil
	}
	return view
}
