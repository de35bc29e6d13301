package node

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/wire"
)

// clockTolerance is how far two voters' wall clocks may differ and still agree. It
// also bounds the wait for them, and so the error that a slow response adds.
const clockTolerance = time.Second

func serveWallTime(context.Context, transport.Identity, []byte) ([]byte, error) {
	return binary.LittleEndian.AppendUint64(nil, uint64(time.Now().UnixNano())), nil
}

// fetchMajorityTime returns the local wall time, or an earlier one if a majority of
// the voters' clocks has not reached it. It errs toward the past, because block time
// never decreases and an expiry cannot be undone.
func (v *voter) fetchMajorityTime() time.Time {
	ctx, cancel := context.WithTimeout(context.Background(), clockTolerance)
	defer cancel()
	members := slices.DeleteFunc(v.consensus.Status().Members, func(member consensus.Member) bool { return member.Learner })
	offsets := make(chan time.Duration, len(members))
	for _, member := range members {
		if member.Name == v.name {
			continue
		}
		go func() {
			response, err := v.endpoint.Call(ctx, v.directory.getRoute(member.Address).Address, transport.ChannelClock, nil)
			reader := wire.NewReader(response)
			if unixTime := int64(reader.Uint64()); err == nil && reader.Finish() == nil {
				offsets <- time.Until(time.Unix(0, unixTime))
			}
		}()
	}
	offset := selectClockOffset(ctx, offsets, len(members)/2+1)
	if offset != 0 {
		v.logger.Warn("this voter's wall clock is ahead of other voters', so block time starts from theirs", "offset", -offset)
	}
	return time.Now().Add(offset)
}

// selectClockOffset receives the peers' offsets from the local clock. It returns 0
// once quorumSize clocks agree or are ahead. When ctx ends, it returns the highest
// offset that quorumSize clocks, or else all known ones, have reached.
func selectClockOffset(ctx context.Context, offsets <-chan time.Duration, quorumSize int) time.Duration {
	known := []time.Duration{0}
	for {
		selected := known[max(0, len(known)-quorumSize)]
		if selected > -clockTolerance {
			selected = 0
		}
		if selected == 0 && len(known) >= quorumSize {
			return 0
		}
		select {
		case offset := <-offsets:
			known = append(known, offset)
			slices.Sort(known)
		case <-ctx.Done():
			return selected
		}
	}
}
