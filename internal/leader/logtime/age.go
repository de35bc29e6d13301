package logtime

import (
	"context"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// SlewDivisor lets block time gain or lose 10% within a term, to approach the leader's wall clock.
const SlewDivisor = 10

// sealBound states that the block at logTime of a term was sealed at or before sealedBy, on the boot clock.
type sealBound struct {
	history, term uint64
	logTime       int64
	sealedBy      time.Duration
}

// deriveBound returns the bound for header, which exists at now.
func (b sealBound) deriveBound(header block.Header, now time.Duration) sealBound {
	derived := sealBound{history: header.History, term: header.Term, logTime: header.Time, sealedBy: now}
	if b.history == header.History && b.term == header.Term {
		elapsed := time.Duration(max(header.Time-b.logTime, 0))
		derived.sealedBy = min(now, b.sealedBy+elapsed+elapsed/(SlewDivisor-1))
	}
	return derived
}

// appendTo encodes sealedBy as its distance from origin.
func (b sealBound) appendTo(buffer []byte, origin time.Duration) []byte {
	return wire.AppendUvarints(buffer, b.history, b.term, uint64(b.logTime), uint64(origin-b.sealedBy))
}

func readSealBound(reader *wire.Reader, origin time.Duration) sealBound {
	return sealBound{
		history: reader.Uvarint(), term: reader.Uvarint(), logTime: int64(reader.Uvarint()),
		sealedBy: origin - time.Duration(reader.Uvarint()),
	}
}

// AgeTracker proves how old the log's last block is at least, without any wall clock. It uses the
// clock that has run since the host booted, so its file stays valid across restarts until the next boot.
// It is safe for concurrent use.
type AgeTracker struct {
	path, bootID string
	readClock    func() time.Duration

	mutex sync.Mutex
	bound sealBound
}

func readBootClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(bootClockID, &now) // A clock that stays at 0 proves nothing.
	return time.Duration(now.Nano())
}

// OpenAgeTracker ignores a file at path that is missing, damaged or from an earlier boot.
func OpenAgeTracker(path string) *AgeTracker {
	return openAgeTracker(path, readBootID(), readBootClock)
}

func openAgeTracker(path, bootID string, readClock func() time.Duration) *AgeTracker {
	t := &AgeTracker{path: path, bootID: bootID, readClock: readClock}
	content, _ := os.ReadFile(path)
	reader := wire.NewReader(content)
	checksum, savedID, bound := reader.Uint32(), reader.Text(), readSealBound(reader, 0)
	if reader.Finish() == nil && checksum == wire.Checksum(content[4:]) && savedID == bootID && bootID != "" {
		t.bound = bound
	}
	return t
}

func (t *AgeTracker) getBound() sealBound {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.bound
}

// RecordBlock notes that the block of header exists. Only one goroutine may call it. The
// file needs no sync, because a power loss makes it invalid anyway.
func (t *AgeTracker) RecordBlock(header block.Header) error {
	previous := t.getBound()
	bound := previous.deriveBound(header, t.readClock())
	if bound == previous {
		return nil
	}
	t.mutex.Lock()
	t.bound = bound
	t.mutex.Unlock()
	content := bound.appendTo(wire.AppendBytes(make([]byte, 4), t.bootID), 0)
	binary.LittleEndian.PutUint32(content, wire.Checksum(content[4:]))
	if err := os.WriteFile(t.path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(t.path+".tmp", t.path)
}

// EncodeAge returns the response to a Peer call of FetchSealTime.
func (t *AgeTracker) EncodeAge() []byte { return t.getBound().appendTo(nil, t.readClock()) }

// FetchSealTime returns a time by which the block of last was certainly sealed. It asks
// peers, whose hosts may have kept running, unless it can prove about expectedAge by itself.
func (t *AgeTracker) FetchSealTime(last block.Header, expectedAge time.Duration, peers []Peer) time.Time {
	startTime, start := time.Now(), t.readClock()
	age := start - t.getBound().deriveBound(last, start).sealedBy
	if age >= expectedAge-clockTolerance {
		return startTime.Add(-age)
	}
	ctx, cancel := context.WithTimeout(context.Background(), clockTolerance)
	defer cancel()
	ages := make(chan time.Duration, len(peers))
	for _, fetchAge := range peers {
		go func() {
			response, err := fetchAge(ctx)
			reader := wire.NewReader(response)
			bound := readSealBound(reader, t.readClock())
			if err != nil || reader.Finish() != nil {
				bound = sealBound{}
			}
			ages <- start - bound.deriveBound(last, start).sealedBy
		}()
	}
	for range peers {
		if age = max(age, <-ages); age >= expectedAge-clockTolerance {
			break
		}
	}
	return startTime.Add(-age)
}
