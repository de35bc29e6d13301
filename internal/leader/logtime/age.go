package logtime

import (
	"context"
	"encoding/binary"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// proofVersion rejects the proofs of format 2, which a suspend could make wrong.
	proofVersion = 3
	// maxProofSpan is how much later than its own block a Proof still covers one.
	maxProofSpan = 10 * time.Second
	// rateMarginDivisor allows for a leader's clock that runs 10% slow, as that of format 2 did while it was slewed.
	rateMarginDivisor = 9
)

// Proof states that a term's block with the Elapsed time elapsed was sealed by the host time sealedBy.
//
// The last block before a crash is often one that no voter has recorded. A leader's elapsed time
// has the rate of real time, so a Proof also covers later blocks of its term: one that is 200 ms
// later was sealed about 200 ms later. A pause that a hypervisor hides from the leader breaks that
// assumption, so it is used for maxProofSpan only.
type Proof struct {
	history, term uint64
	elapsed       int64
	sealedBy      time.Duration
}

// ComputeSealTime returns a host time by which the block of header, which exists at now, was sealed.
func (p Proof) ComputeSealTime(header block.Header, now time.Duration) time.Duration {
	span := time.Duration(max(header.Elapsed-p.elapsed, 0))
	if p.history != header.History || p.term != header.Term || span > maxProofSpan {
		return now
	}
	return min(now, p.sealedBy+span+span/rateMarginDivisor)
}

// AddBlock returns the better of p and the Proof that the block of header exists at now.
func (p Proof) AddBlock(header block.Header, now time.Duration) Proof {
	if p.ComputeSealTime(header, now) < now {
		return p
	}
	return Proof{history: header.History, term: header.Term, elapsed: header.Elapsed, sealedBy: now}
}

// Shift converts p for a host whose time is later by offset.
func (p Proof) Shift(offset time.Duration) Proof {
	p.sealedBy += offset
	return p
}

func (p Proof) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, proofVersion, p.history, p.term, uint64(p.elapsed), uint64(p.sealedBy))
}

// readProof returns the zero Proof, which covers no block, unless the rest of reader is a valid one.
func readProof(reader *wire.Reader) Proof {
	version := reader.Uvarint()
	p := Proof{reader.Uvarint(), reader.Uvarint(), int64(reader.Uvarint()), time.Duration(reader.Uvarint())}
	if version != proofVersion || reader.Finish() != nil {
		return Proof{}
	}
	return p
}

// AgeTracker keeps a voter's Proof in a file, which is valid until the next boot. It is safe for concurrent use.
// Host time ends with the process, so the file has the hardware's time, which a slew during an outage does not affect.
type AgeTracker struct {
	path, bootID                   string
	readHostTime, readHardwareTime func() time.Duration
	proof                          atomic.Pointer[Proof]
}

// OpenAgeTracker ignores a file at path that is missing, damaged or from an earlier boot.
func OpenAgeTracker(path string) *AgeTracker {
	return openAgeTracker(path, bootclock.ReadBootID(), ReadHostTime, bootclock.ReadUnslewedBootTime)
}

func openAgeTracker(path, bootID string, readHostTime, readHardwareTime func() time.Duration) *AgeTracker {
	t := &AgeTracker{path: path, bootID: bootID, readHostTime: readHostTime, readHardwareTime: readHardwareTime}
	content, _ := os.ReadFile(path)
	reader := wire.NewReader(content)
	checksum, savedID, proof := reader.Uint32(), reader.Text(), readProof(reader)
	if reader.Err() != nil || checksum != wire.Checksum(content[4:]) || savedID != bootID || bootID == "" {
		proof = Proof{}
	}
	age := bootclock.SubtractDriftMargin(readHardwareTime() - proof.sealedBy)
	proof.sealedBy = readHostTime() - age
	t.proof.Store(&proof)
	return t
}

// RecordBlock notes that the block of header exists. Only one goroutine may call it. The
// file needs no sync, because a power loss makes it invalid anyway.
func (t *AgeTracker) RecordBlock(header block.Header) error {
	proof := t.proof.Load().AddBlock(header, t.readHostTime())
	if *t.proof.Swap(&proof) == proof {
		return nil
	}
	saved := proof.Shift(t.readHardwareTime() - proof.sealedBy) // A new Proof is one of the current time.
	content := saved.appendTo(wire.AppendBytes(make([]byte, 4), t.bootID))
	binary.LittleEndian.PutUint32(content, wire.Checksum(content[4:]))
	if err := os.WriteFile(t.path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(t.path+".tmp", t.path)
}

// EncodeAge returns the response to a Peer call of FetchSealTime, in which the current host time is 0.
func (t *AgeTracker) EncodeAge() []byte { return t.proof.Load().Shift(-t.readHostTime()).appendTo(nil) }

// FetchSealTime returns a host time by which the block of last was sealed. It asks peers, which are all other
// voters and whose hosts may have kept running, until a confirmed age explains the gap between last and bounds.
func (t *AgeTracker) FetchSealTime(last block.Header, bounds Bounds, peers []Peer) time.Duration {
	start := t.readHostTime()
	claims := []time.Duration{t.proof.Load().ComputeSealTime(last, start)}
	chooseSealTime := func() (sealedBy time.Duration, isFinal bool) {
		sealedBy = ChooseSealTime(last, bounds, claims, len(peers)+1, start)
		return sealedBy, sealedBy == slices.Min(claims) && bounds.AgreesWith(last.Time, sealedBy)
	}
	sealedBy, isFinal := chooseSealTime()
	if isFinal {
		return sealedBy
	}
	ctx, cancel := context.WithTimeout(context.Background(), clockTolerance)
	defer cancel()
	answers := make(chan time.Duration, len(peers))
	for _, fetchAge := range peers {
		go func() {
			response, _ := fetchAge(ctx) // A failure has no response, which proves nothing.
			now := t.readHostTime()
			answers <- readProof(wire.NewReader(response)).Shift(now).ComputeSealTime(last, now)
		}()
	}
	for len(claims) <= len(peers) && !isFinal {
		claims = append(claims, <-answers)
		sealedBy, isFinal = chooseSealTime()
	}
	return sealedBy
}

// ChooseSealTime returns the earliest host time by which two independent sources show that the block of last was
// sealed, or else now. claims holds the results of ComputeSealTime for some of voterCount voters.
//
// One Proof is not enough, because a boot clock can jump: in a time namespace, or after a suspend that the kernel has
// measured with a wrong hardware clock. Its false age would end every ttl. So a claim counts only as far as a
// majority's wall clocks have advanced since last, or as far as a majority claims the same. The second rule counts an
// outage during which the wall clocks were set back.
func ChooseSealTime(
	last block.Header, bounds Bounds, claims []time.Duration, voterCount int, now time.Duration,
) time.Duration {
	claims = slices.Sorted(slices.Values(claims))
	byWallClocks, byMajority := time.Duration(last.Time-bounds.Lower), now
	if claims[0] >= byWallClocks-clockTolerance {
		return min(claims[0], now)
	}
	if quorumSize := voterCount/2 + 1; len(claims) >= quorumSize {
		byMajority = claims[quorumSize-1]
	}
	return min(byWallClocks, byMajority, now)
}
