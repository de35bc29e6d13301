package codec

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// SampleSize is how many bytes of samples Train should get. More gain under 1%.
	SampleSize = 2 << 20
	// MaxSampleSize is how much of one long value is worth sampling.
	MaxSampleSize = 16 << 10

	trainingRoundCount = 14
	maxPieceSize       = 1024
	// minPairCount keeps out tokens that occur by chance.
	minPairCount = 4
)

// candidate is a token and the number of codes that it saves in the samples.
type candidate struct {
	token []byte
	gain  int
}

// Train returns a table for strings like samples. The result depends only on samples.
//
// Each round encodes the samples, adds the most frequent pairs of adjacent tokens as new tokens,
// and drops the tokens that save the least.
func Train(samples [][]byte) *Table {
	table, encoder, random := newTable(nil), new(Encoder), rand.NewPCG(0, 0)
	for round := range trainingRoundCount {
		useCounts, pairs := countCodes(table, encoder, cutSamples(samples, random))
		candidates := rateTokens(table, useCounts)
		// Pairs overlap, so their counts overstate their gains. Few at a time limit that error.
		candidates = append(candidates, selectPairs(table, pairs, min(64<<round, 100*(trainingRoundCount-round)))...)
		table = newTable(selectTokens(candidates))
	}
	return internTable(table)
}

// cutSamples splits samples at random. Otherwise a phrase that never varies in them is learned only
// as one token, and a later value that changes one of its bytes is spelled out byte by byte.
func cutSamples(samples [][]byte, random *rand.PCG) (pieces [][]byte) {
	for _, rest := range samples {
		for len(rest) > 0 {
			size := min(len(rest), 1+int(random.Uint64()%maxPieceSize))
			pieces, rest = append(pieces, rest[:size]), rest[size:]
		}
	}
	return pieces
}

// countCodes returns how often encoding samples uses each token, and every pair of adjacent tokens.
func countCodes(table *Table, encoder *Encoder, samples [][]byte) (useCounts []int, pairs []uint32) {
	useCounts = make([]int, codeCount)
	for _, sample := range samples {
		encoder.parseCodes(table.getTrie(), sample)
		previous := -1
		for i := 0; i < len(encoder.codes); i++ {
			code := int(encoder.codes[i])
			if code >= firstNearCopyCode {
				i, previous = i+1+code/firstFarCopyCode, -1
				continue
			}
			useCounts[code]++
			if previous >= 0 {
				pairs = append(pairs, uint32(previous*codeCount+code))
			}
			previous = code
		}
	}
	return useCounts, pairs
}

// rateTokens returns the tokens of table. Each use saves the extra codes of its shorter tokens.
func rateTokens(table *Table, useCounts []int) (candidates []candidate) {
	for code := uint32(byteCodeCount); code < firstNearCopyCode; code++ {
		token, extraCodeCount := table.getToken(code), 0
		if useCounts[code] == 0 {
			continue
		}
		for _, offset := table.getTrie().findLongestToken(token[:len(token)-1]); offset < len(token); extraCodeCount++ {
			_, size := table.getTrie().findLongestToken(token[offset:])
			offset += size
		}
		candidates = append(candidates, candidate{token, useCounts[code] * extraCodeCount})
	}
	return candidates
}

// selectPairs returns the concatenations of the count most frequent pairs.
func selectPairs(table *Table, pairs []uint32, count int) (candidates []candidate) {
	slices.Sort(pairs)
	for start, end := 0, 0; start < len(pairs); start = end {
		for end < len(pairs) && pairs[end] == pairs[start] {
			end++
		}
		first, second := table.getToken(pairs[start]/codeCount), table.getToken(pairs[start]%codeCount)
		if end-start >= minPairCount && len(first)+len(second) <= maxTokenSize {
			candidates = append(candidates, candidate{slices.Concat(first, second), end - start})
		}
	}
	slices.SortFunc(candidates, compareCandidates)
	return candidates[:min(count, len(candidates))]
}

func compareCandidates(a, b candidate) int {
	return cmp.Or(cmp.Compare(b.gain, a.gain), bytes.Compare(a.token, b.token))
}

// selectTokens returns, sorted, the best candidates that fit in a table.
func selectTokens(candidates []candidate) (tokens [][]byte) {
	slices.SortFunc(candidates, compareCandidates)
	poolSize := 0
	for _, next := range candidates {
		if len(tokens) < maxTokenCount && poolSize+len(next.token) <= maxPoolSize {
			tokens, poolSize = append(tokens, bytes.Clone(next.token)), poolSize+len(next.token)
		}
	}
	slices.SortFunc(tokens, bytes.Compare)
	return slices.CompactFunc(tokens, bytes.Equal)
}
