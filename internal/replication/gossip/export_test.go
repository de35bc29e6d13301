package gossip

import (
	"bytes"
	"math/rand/v2"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Rewriter replaces a datagram that a faulty peer sends.
type Rewriter = func(payload []byte) []byte

func rewriteShards(edit func(*shard)) Rewriter {
	return func(payload []byte) []byte {
		kind := messageKind(payload[0])
		if kind != kindPushedShard && kind != kindPulledShard {
			return payload
		}
		s := readShard(wire.NewReader(payload[1:]), kind)
		edit(&s)
		return append(appendShardHeader(nil, &s), s.data...)
	}
}

func rewriteReplies(edit func(*reply)) Rewriter {
	return func(payload []byte) []byte {
		if messageKind(payload[0]) != kindReply {
			return payload
		}
		r := readReply(wire.NewReader(payload[1:]))
		edit(&r)
		return appendReply(nil, &r)
	}
}

// OmitLogRate is the Rewriter of a peer of the previous release, whose summaries have no logRate.
func OmitLogRate(payload []byte) []byte {
	if messageKind(payload[0]) != kindProbe {
		return rewriteReplies(func(r *reply) { r.summary.logRate = 0 })(payload)
	}
	p := readProbe(wire.NewReader(payload[1:]))
	p.summary.logRate = 0
	return appendProbe(nil, &p)
}

func (s *shard) setBlockSize(blockSize int) {
	s.blockSize, s.data = blockSize, make([]byte, locateSegment(blockSize, 0).getShardSize())
}

// BuildFaults returns the behaviors of a faulty peer by name. Each has its own state.
func BuildFaults() map[string]Rewriter {
	var sent [][]byte
	flipRandom, replayRandom := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	return map[string]Rewriter{
		"wrong data":      rewriteShards(func(s *shard) { s.data[0]++ }),
		"wrong padding":   rewriteShards(func(s *shard) { s.data[len(s.data)-1]++ }),
		"wrong index":     rewriteShards(func(s *shard) { s.index++ }),
		"wrong size":      rewriteShards(func(s *shard) { s.setBlockSize(s.blockSize + 1) }),
		"next sequence":   rewriteShards(func(s *shard) { s.id.sequence++ }),
		"higher history":  rewriteShards(func(s *shard) { s.id.history++ }),
		"truncated":       rewriteShards(func(s *shard) { s.data = s.data[1:] }),
		"large and early": rewriteShards(func(s *shard) { s.id.sequence += 3; s.setBlockSize(block.MaxSize) }),
		"false head":      rewriteReplies(func(r *reply) { r.summary.head.Sequence += 1 << 40 }),
		"false history":   rewriteReplies(func(r *reply) { r.summary.head.History++ }),
		"false window": rewriteReplies(func(r *reply) {
			r.summary.head.Sequence += 20
			r.summary.first = r.summary.head.Sequence
		}),
		"false confirmation":        rewriteReplies(func(r *reply) { r.confirmed.Sequence, r.confirmedAge = 1<<40, 0 }),
		"false age":                 rewriteReplies(func(r *reply) { r.confirmedAge = 0 }),
		"false age without a proof": rewriteReplies(func(r *reply) { r.confirmedAge, r.proof = 0, nil }),
		"false proof": rewriteReplies(func(r *reply) {
			if r.proof != nil {
				r.proof.signedAt += r.confirmedAge
				r.confirmedAge = 0
			}
		}),
		"no proof": rewriteReplies(func(r *reply) { r.proof = nil }),
		"dropped challenges": func(payload []byte) []byte {
			if kind := messageKind(payload[0]); kind == kindChallenge || kind == kindChallengeResponse {
				return nil
			}
			return payload
		},
		"false offer": rewriteReplies(func(r *reply) {
			r.summary.depths, r.offered, r.granted = fillDepths(0), allStripes, allStripes
		}),
		"flipped shard bits": func(payload []byte) []byte {
			if messageKind(payload[0]) == kindPushedShard {
				payload[flipRandom.IntN(16)] ^= 1 << flipRandom.IntN(8)
			}
			return payload
		},
		"replayed": func(payload []byte) []byte {
			sent = append(sent, bytes.Clone(payload))
			if replayRandom.IntN(3) == 0 {
				return sent[replayRandom.IntN(len(sent))]
			}
			return payload
		},
	}
}
