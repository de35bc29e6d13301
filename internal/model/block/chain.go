package block

// SelectChain returns the blocks that continue position, each of which follows the one before. It skips the others.
func SelectChain(position Position, blocks []*Block) (chain []*Block) {
	for _, candidate := range blocks {
		if candidate.Follows(position) {
			chain, position = append(chain, candidate), candidate.Position()
		}
	}
	return chain
}
