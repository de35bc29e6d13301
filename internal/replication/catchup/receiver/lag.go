package receiver

import "slices"

// minLagScale keeps the transfers in flight, which no offer shows, from counting as much of a small checkpoint.
const minLagScale = 16 * maxWindowSize

// measureLag returns how much more of the checkpoint this node lacks than the median source that downloads it
// too, as a share of the checkpoint. It is negative if this node is ahead, and zero without such a source.
//
// Other regions count only if no neighbor downloads. A region behind a narrow link lags as a whole, and that is where
// its replicas must serve each other.
func (c *Core) measureLag() float64 {
	if len(c.missing.chunks) == 0 {
		return 0
	}
	target, chunkCount := c.installation.Target, c.installation.ChunkCount
	var missingCounts []int
	for _, compared := range [...]tier{nearTier, farTier} {
		for s := range c.sources.scan(c.sources.tierSlots[compared]) {
			isDownloading := s.offer.Checkpoint == target && s.offer.Head.Compare(target.Position) < 0
			if isDownloading && s.offerRequest.Hash == target.ManifestHash {
				missingCounts = append(missingCounts, max(chunkCount-s.offer.Chunks.Count(), 0))
			}
		}
		if len(missingCounts) > 0 {
			slices.Sort(missingCounts)
			share := float64(len(c.missing.chunks)-missingCounts[len(missingCounts)/2]) / float64(chunkCount)
			return share * min(float64(target.Size)/minLagScale, 1)
		}
	}
	return 0
}
