package store

// MeasureLayerMemory returns the bytes of the layers since the base, which only a checkpoint frees.
func (s *Store) MeasureLayerMemory() int64 {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	return g.measureLayerMemory()
}
